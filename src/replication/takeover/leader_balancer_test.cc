#include <gtest/gtest.h>

#include <algorithm>

#include "replication/testing/simulated_hosts.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

class LeaderBalancerTest : public testing::Test {
 protected:
  static constexpr uint64_t kShare = 40;

  /// Host 0 follows hosts 1 and 2, whose other followers have no groups of their own.
  LeaderBalancerTest() {
    for (uint64_t index = 0; index < kShare; ++index) {
      hosts_.create_group({3 * index + 1}, {0, 3, 4});
      hosts_.create_group({3 * index + 2}, {1, 0, 3});
      hosts_.create_group({3 * index + 3}, {2, 0, 4});
    }
    hosts_.get_simulation().run_for(5s);
  }

  size_t count_leaders(size_t host_index) {
    return std::ranges::count_if(hosts_.get_host(host_index).host->get_replica_statuses(),
                                 &ReplicaStatus::is_leader);
  }

  double count_elections() {
    double count = 0;
    for (const SimulatedHost& host : hosts_.get_hosts()) {
      if (host.host) count += host.get_counter_value("nyala_raft_elections_won_total");
    }
    return count;
  }

  SimulatedHosts hosts_{5, {}};
};

TEST_F(LeaderBalancerTest, a_successor_keeps_no_more_than_its_capacity) {
  for (const size_t index : {1, 2}) hosts_.get_host(index).machine->kill_process();
  hosts_.get_simulation().run_for(15s);
  // Half of the groups of both lost hosts would double its share.
  EXPECT_EQ(count_leaders(0), kShare * 3 / 2 + 1);
  EXPECT_EQ(count_leaders(0) + count_leaders(3) + count_leaders(4), 3 * kShare);
  const double election_count = count_elections();
  hosts_.get_simulation().run_for(30s);
  EXPECT_EQ(count_elections(), election_count);
}

}  // namespace
}  // namespace nyala
