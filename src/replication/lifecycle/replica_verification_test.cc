// The disk check of rebooted replicas, through the real transport.
#include <gtest/gtest.h>

#include "common/check.h"
#include "replication/testing/simulated_hosts.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using enum ConfigurationChange::Kind;

constexpr TabletId kTabletId{2};

/// The voters are hosts 0, 2 and 3, but only host 0 knows that: host 2 has the configuration from
/// before the move, and host 3 has none.
class UnknownVoterTest : public testing::Test, public SimulatedHosts {
 protected:
  UnknownVoterTest() : SimulatedHosts(4, {}) {}

  void SetUp() override {
    create_group(kTabletId, {0, 1, 2});
    ASSERT_TRUE(write_value(kTabletId));
    get_host(2).machine->cut_power();
    ASSERT_TRUE(change_configuration(kTabletId, kAddLearner, get_host(3)));
    ASSERT_TRUE(change_configuration(kTabletId, kPromoteLearner, get_host(3)));
    ASSERT_TRUE(change_configuration(kTabletId, kRemoveMember, get_host(1)));
    ASSERT_TRUE(write_value(kTabletId));
    for (const size_t index : {0, 1}) get_host(index).machine->cut_power();
    bool is_discarded = false;
    get_host(3).host->discard_replica(
        kTabletId, [&](const Result<void>& result) { is_discarded = result.has_value(); });
    ASSERT_TRUE(wait_until([&] { return is_discarded; }));
    get_host(3).machine->cut_power();
  }

  void start_unverified(size_t index) {
    check_ok(start_host(get_host(index)));
    get_host(index).host->begin_verification(/*has_lost_writes=*/false, [] {});
  }

  bool is_waiting(size_t index) {
    return get_host(index).host->get_replica_status(kTabletId).value().is_waiting;
  }
};

TEST_F(UnknownVoterTest, voters_connect_after_a_state_response_has_named_them) {
  for (const size_t index : {0, 2, 3}) start_unverified(index);
  EXPECT_TRUE(write_value(kTabletId));
  EXPECT_TRUE(wait_until([&] { return has_converged(kTabletId); }));
}

TEST_F(UnknownVoterTest, a_voter_waits_for_the_unknown_voter_until_it_starts) {
  for (const size_t index : {0, 2}) start_unverified(index);
  // The transport purges a peer that it does not monitor within this time.
  get_simulation().run_for(15min);
  ASSERT_TRUE(is_waiting(2));
  start_unverified(3);
  EXPECT_TRUE(wait_until([&] { return has_converged(kTabletId); }));
}

}  // namespace
}  // namespace nyala
