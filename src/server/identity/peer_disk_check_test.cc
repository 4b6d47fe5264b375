#include "server/identity/peer_disk_check.h"

#include <gtest/gtest.h>

#include "common/disk_generation.h"

namespace nyala {
namespace {

using enum DiskGenerationCheckResult;

constexpr ServerId kPeerId{7};
constexpr uint64_t kGeneration = make_next_disk_generation(0, UINT64_MAX);

pb::DiskStateReport make_claim(uint64_t incarnation, uint64_t wal_position, uint64_t token = 1) {
  pb::DiskStateReport claim;
  claim.set_server_id(kPeerId.value);
  claim.set_incarnation(incarnation);
  claim.set_wal_position(wal_position);
  claim.set_token(token);
  return claim;
}

TEST(PeerDiskCheck, a_claim_is_stale_if_any_field_is_behind) {
  PeerDiskCheck check;
  EXPECT_FALSE(check.is_stale(make_claim(2, 100), true));
  check.record_claim(make_claim(2, 100));
  EXPECT_FALSE(check.is_stale(make_claim(2, 100), true));
  EXPECT_TRUE(check.is_stale(make_claim(1, 200), true));
  EXPECT_TRUE(check.is_stale(make_claim(3, 99), true));
  check.admit_disk_generation(kPeerId, kGeneration);
  EXPECT_TRUE(check.is_stale(make_claim(3, 200), true));
}

TEST(PeerDiskCheck, tokens_distinguish_only_the_claims_of_one_incarnation) {
  PeerDiskCheck check;
  check.record_claim(make_claim(2, 100));
  EXPECT_TRUE(check.is_stale(make_claim(2, 100, 9), true));
  EXPECT_FALSE(check.is_stale(make_claim(2, 100, 9), false));
  EXPECT_FALSE(check.is_stale(make_claim(3, 100, 9), true));
}

TEST(PeerDiskCheck, a_wal_position_never_decreases_and_survives_a_restart) {
  PeerDiskCheck check;
  EXPECT_TRUE(check.record_wal_position(kPeerId, 100));
  EXPECT_FALSE(check.record_wal_position(kPeerId, 50));
  EXPECT_TRUE(PeerDiskCheck(check.get_state()).is_stale(make_claim(1, 99), true));
}

TEST(PeerDiskCheck, a_disk_generation_excludes_its_predecessors_and_their_other_successors) {
  PeerDiskCheck check;
  EXPECT_EQ(check.admit_disk_generation(kPeerId, 0), kDurable);
  EXPECT_EQ(check.admit_disk_generation(kPeerId, kGeneration), kNotDurable);
  EXPECT_EQ(check.admit_disk_generation(kPeerId, 0), kStale);
  EXPECT_EQ(check.admit_disk_generation(kPeerId, make_next_disk_generation(0, 0)), kStale);
}

TEST(PeerDiskCheck, a_save_does_not_cover_a_disk_generation_that_arrived_during_it) {
  constexpr uint64_t kLaterGeneration = make_next_disk_generation(kGeneration, 0);
  PeerDiskCheck check;
  check.admit_disk_generation(kPeerId, kGeneration);
  const ClaimList state = check.get_state();
  check.admit_disk_generation(kPeerId, kLaterGeneration);
  check.handle_saved_state(state);
  EXPECT_TRUE(check.has_unsaved_disk_generation());
  EXPECT_EQ(check.admit_disk_generation(kPeerId, kLaterGeneration), kNotDurable);
  check.handle_saved_state(check.get_state());
  EXPECT_FALSE(check.has_unsaved_disk_generation());
  EXPECT_EQ(check.admit_disk_generation(kPeerId, kLaterGeneration), kDurable);
}

}  // namespace
}  // namespace nyala
