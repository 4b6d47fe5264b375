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

TEST(LeaderBalancer, the_successor_of_two_slow_neighbors_passes_groups_along_the_ring) {
  constexpr size_t kHostCount = 9;
  constexpr size_t kShare = 20;
  SimulatedHosts hosts(kHostCount, {});
  for (size_t index = 0; index < kHostCount * kShare; ++index) {
    hosts.create_group({index + 1},
                       {index % kHostCount, (index + 1) % kHostCount, (index + 2) % kHostCount});
  }
  const auto count_leaders = [&] {
    std::vector<size_t> counts;
    for (const SimulatedHost& host : hosts.get_hosts()) {
      counts.push_back(
          std::ranges::count_if(host.host->get_replica_statuses(), &ReplicaStatus::is_leader));
    }
    return counts;
  };
  const auto set_delay = [&](Duration delay) {
    for (const size_t index : {0, 1}) {
      hosts.get_simulation().set_send_delay(hosts.get_host(index).name, delay, 1);
      hosts.get_simulation().run_for(10s);
    }
  };
  hosts.get_simulation().run_for(5s);
  set_delay(20ms);
  const std::vector<size_t> counts = count_leaders();
  EXPECT_EQ(counts[0] + counts[1], 0);
  // Host 2 would otherwise lead 2.5 shares.
  EXPECT_LT(std::ranges::max(counts), 2 * kShare);
  for (size_t step = 0; step < 100; ++step) {
    hosts.get_simulation().run_for(200ms);
    ASSERT_EQ(count_leaders(), counts);
  }
  set_delay(0ms);
  hosts.get_simulation().run_for(10s);
  EXPECT_EQ(count_leaders(), std::vector(kHostCount, kShare));
}

TEST(LeaderBalancer, a_slow_leader_keeps_no_group_whose_only_other_voter_is_at_its_capacity) {
  constexpr uint64_t kGroupCount = 40;
  SimulatedHosts hosts(6, {});
  for (uint64_t index = 0; index < kGroupCount; ++index) {
    hosts.create_group({index + 1}, {index % 2, 2, 3});
    if (index < kGroupCount * 3 / 4) hosts.create_group({index + 101}, {2, 4, 5});
  }
  // A verdict needs two links.
  for (const uint64_t index : {0, 1}) hosts.create_group({index + 201}, {4, 5, index});
  hosts.get_simulation().run_for(5s);
  hosts.get_host(3).machine->kill_process();
  for (const size_t index : {0, 1})
    hosts.get_simulation().set_send_delay(hosts.get_host(index).name, 20ms, 1);
  hosts.get_simulation().run_for(10s);
  for (const size_t index : {0, 1}) {
    EXPECT_FALSE(std::ranges::any_of(hosts.get_host(index).host->get_replica_statuses(),
                                     &ReplicaStatus::is_leader));
  }
}

}  // namespace
}  // namespace nyala
