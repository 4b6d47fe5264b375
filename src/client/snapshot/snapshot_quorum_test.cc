#include "client/snapshot/snapshot_quorum.h"

#include <gtest/gtest.h>

namespace nyala::client_internal {
namespace {

using enum VoterRole;

TabletVoter make_voter(VoterRole role, uint64_t term = 1, uint64_t configuration_index = 0,
                       uint32_t voter_count = 3) {
  return {role, voter_count, LogIndex{configuration_index}, Term{term}};
}

bool has_quorum(std::initializer_list<TabletVoter> voters) {
  VoterTally tally;
  for (const TabletVoter& voter : voters) tally.add_voter(voter);
  return tally.has_quorum();
}

TEST(VoterTallyTest, needs_a_majority_but_no_leader) {
  EXPECT_FALSE(has_quorum({}));
  EXPECT_FALSE(has_quorum({make_voter(kLeader), {}}));
  EXPECT_TRUE(has_quorum({make_voter(kLeader, 1, 0, 1)}));
  EXPECT_TRUE(has_quorum({make_voter(kFollower), make_voter(kFollower, 2)}));
  EXPECT_FALSE(has_quorum({make_voter(kLeader, 1, 5, 4), make_voter(kFollower, 1, 5, 4)}));
}

TEST(VoterTallyTest, counts_the_voters_of_one_configuration) {
  EXPECT_FALSE(has_quorum({make_voter(kFollower), make_voter(kFollower, 1, 9)}));
  EXPECT_FALSE(has_quorum({make_voter(kFollower, 1, 9), make_voter(kFollower)}));
  EXPECT_TRUE(
      has_quorum({make_voter(kFollower), make_voter(kLeader, 1, 9), make_voter(kFollower, 1, 9)}));
}

TEST(VoterTallyTest, needs_the_current_leader_for_an_undecided_prepare) {
  EXPECT_FALSE(has_quorum({make_voter(kFollower), make_voter(kUndecidedFollower)}));
  EXPECT_TRUE(has_quorum({make_voter(kLeader), make_voter(kUndecidedFollower)}));
  EXPECT_FALSE(has_quorum({make_voter(kLeader), make_voter(kUndecidedFollower, 2)}));
  EXPECT_FALSE(has_quorum({make_voter(kLeader), make_voter(kFollower, 2)}));
}

}  // namespace
}  // namespace nyala::client_internal
