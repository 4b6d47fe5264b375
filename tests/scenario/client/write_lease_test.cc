// Which side of a partition admits writes, and their order with those of the other side.
#include <set>

#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using NodeList = std::vector<SimulatedNode*>;

/// Each tablet server is the single voter of one tablet, so that Raft alone would let all commit.
class WriteLeaseTest : public ClientTest {
 protected:
  void start_servers(uint32_t tserver_count, uint32_t master_count) {
    cluster_options_.tserver_count = tserver_count;
    cluster_options_.master_count = master_count;
    CreateTable definition = make_count_table(tserver_count);
    definition.replication_factor = 1;
    start_cluster(definition);
    for (size_t index = 0; index < tserver_count; ++index) servers_.push_back(&find_leader(index));
    ASSERT_EQ(std::set(servers_.begin(), servers_.end()).size(), tserver_count);
    for (SimulatedNode& node : cluster_->get_masters()) masters_.push_back(&node);
    get_simulation().run_for(10s);
  }

  void block_links(const NodeList& first_nodes, const NodeList& second_nodes) {
    for (SimulatedNode* first : first_nodes) {
      for (SimulatedNode* second : second_nodes) {
        get_simulation().set_link_blocked(first->get_host_name(), second->get_host_name(), true);
        get_simulation().set_link_blocked(second->get_host_name(), first->get_host_name(), true);
      }
    }
  }

  /// Writes to each server in turn, with new clients, and expects ascending commit timestamps.
  /// Returns the indexes of the servers that have acknowledged a write.
  std::set<size_t> write_in_order(Duration duration) {
    std::set<size_t> writable_indexes;
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      for (size_t index = 0; index < servers_.size(); ++index) {
        restart_client();
        const int64_t key = find_key(index);
        const WriteResult result =
            write_batches({make_increments(key, key + 1)}, {.timeout = 500ms});
        if (result.error || HasFailure()) continue;
        EXPECT_GT(result.max_commit_timestamp, last_timestamp_) << "index=" << index;
        last_timestamp_ = result.max_commit_timestamp;
        writable_indexes.insert(index);
      }
      get_simulation().run_for(20ms);
    }
    return writable_indexes;
  }

  /// Advances the first server's clock during the current partition, and then ends the partition.
  void expect_writable_servers(const std::set<size_t>& expected_indexes) {
    write_in_order(1s);
    servers_[0]->get_machine().set_wall_clock_offset(5h);
    write_in_order(10s);
    EXPECT_EQ(write_in_order(10s), expected_indexes);
    get_simulation().unblock_links();
    EXPECT_EQ(write_in_order(5s).size(), servers_.size());
  }

  void expect_latency_below(Duration max_latency, Duration duration) {
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      const MonotonicTime start_time = get_time();
      increment_rows(find_key(0), find_key(0) + 1);
      ASSERT_LT(get_time() - start_time, max_latency);
      get_simulation().run_for(50ms);
    }
  }

  /// Only the first two servers and the masters learn the returned timestamp.
  Timestamp commit_with_fast_clocks_and_stop(bool stops_last_server = true) {
    for (const size_t index : {0, 1}) servers_[index]->get_machine().kill_process();
    if (stops_last_server) servers_[2]->get_machine().kill_process();
    for (const size_t index : {0, 1}) {
      servers_[index]->get_machine().set_wall_clock_offset(20s);
      check_ok(servers_[index]->start_server());
    }
    const Timestamp timestamp = increment_rows(find_key(0), find_key(0) + 1);
    for (const size_t index : {0, 1}) servers_[index]->get_machine().kill_process();
    return timestamp;
  }

  void decommission_server(size_t index, bool is_lost) {
    set_server_mode(*servers_[index], pb::SERVER_MODE_DECOMMISSIONING, is_lost);
  }

  void set_server_mode(const SimulatedNode& node, pb::ServerMode mode, bool is_lost = false) {
    pb::SetServerModeRequest request;
    request.set_address(node.get_address());
    request.set_mode(mode);
    request.set_is_unreachable(is_lost);
    check_ok(client_->get_master_client().run_call(kSetServerModeMethod, request, 1min));
  }

  /// Starts one more tablet server, and gives it a replica.
  void add_witness() {
    SimulatedNode& node = cluster_->add_tserver();
    get_simulation().run_for(5s);
    CreateTable definition = make_count_table(4);
    definition.name = node.get_host_name();
    definition.replication_factor = 1;
    check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->create_table(definition, on_result); }));
    get_simulation().run_for(10s);
    ASSERT_GT(node.get_metric("nyala_tablet_replicas"), 0);
  }

  Timestamp start_last_server_and_commit() {
    check_ok(servers_[2]->start_server());
    restart_client();
    return increment_rows(find_key(2), find_key(2) + 1);
  }

  NodeList servers_;
  NodeList masters_;
  Timestamp last_timestamp_;
};

TEST_F(WriteLeaseTest, an_isolated_server_with_the_lower_clock_admits_no_write) {
  start_servers(2, 1);
  block_links({servers_[1]}, {servers_[0], masters_[0]});
  expect_writable_servers({0});
}

TEST_F(WriteLeaseTest, an_isolated_server_with_the_higher_clock_admits_no_write) {
  start_servers(2, 1);
  block_links({servers_[0]}, {servers_[1], masters_[0]});
  expect_writable_servers({1});
}

TEST_F(WriteLeaseTest, a_server_behind_rejecting_links_is_awaited_until_its_lease_ends) {
  start_servers(3, 1);
  for (const SimulatedNode* node : {servers_[0], servers_[2], masters_[0]}) {
    get_simulation().reject_connections(node->get_host_name(), servers_[1]->get_host_name());
  }
  get_simulation().reset_connections(servers_[1]->get_host_name());
  expect_writable_servers({0, 2});
}

TEST_F(WriteLeaseTest, servers_that_reach_only_the_masters_are_ordered_through_them) {
  start_servers(6, 3);
  block_links(servers_, servers_);
  expect_writable_servers({0, 1, 2, 3, 4, 5});
}

TEST_F(WriteLeaseTest, the_half_with_a_minority_of_the_masters_admits_no_write) {
  start_servers(4, 3);
  block_links({servers_[0], servers_[1], masters_[0]},
              {servers_[2], servers_[3], masters_[1], masters_[2]});
  expect_writable_servers({2, 3});
}

TEST_F(WriteLeaseTest, the_masters_grant_no_lease_against_a_majority_of_the_tablet_servers) {
  start_servers(3, 1);
  block_links({servers_[0], masters_[0]}, {servers_[1], servers_[2]});
  expect_writable_servers({1, 2});
}

TEST_F(WriteLeaseTest, the_last_server_admits_writes_once_an_unresponsive_one_is_declared_lost) {
  start_servers(3, 1);
  for (const size_t index : {1, 2}) servers_[index]->get_machine().cut_power();
  get_simulation().run_for(5s);
  EXPECT_TRUE(write_in_order(1s).empty());
  decommission_server(1, /*is_lost=*/true);
  EXPECT_EQ(write_in_order(5s), std::set<size_t>{0});
}

TEST_F(WriteLeaseTest, witnesses_that_are_added_in_a_partition_do_not_outvote_the_other_side) {
  start_servers(3, 1);
  block_links({servers_[0], masters_[0]}, {servers_[1], servers_[2]});
  for (const std::string host_name : {"tserver3", "tserver4"}) {
    for (const size_t index : {1, 2}) {
      get_simulation().set_link_blocked(host_name, servers_[index]->get_host_name(), true);
    }
    add_witness();
  }
  expect_writable_servers({1, 2});
}

TEST_F(WriteLeaseTest, added_witnesses_count_once_an_unresponsive_one_is_declared_lost) {
  start_servers(3, 1);
  for (const size_t index : {1, 2}) servers_[index]->get_machine().cut_power();
  add_witness();
  EXPECT_TRUE(write_in_order(1s).empty());
  decommission_server(1, /*is_lost=*/true);
  EXPECT_EQ(write_in_order(5s), std::set<size_t>{0});
}

TEST_F(WriteLeaseTest, a_server_that_is_decommissioned_in_a_partition_still_counts_on_its_side) {
  start_servers(4, 1);
  SimulatedNode& leaving_node = cluster_->add_tserver();
  get_simulation().run_for(5s);
  for (const size_t index : {2, 3}) set_server_mode(*servers_[index], pb::SERVER_MODE_MAINTENANCE);
  CreateTable definition = make_count_table(1);
  definition.name = "replicated";
  definition.replication_factor = 3;
  check_ok(run_operation<TableHandle>(
      [&](auto on_result) { client_->create_table(definition, on_result); }));
  for (const size_t index : {2, 3}) set_server_mode(*servers_[index], pb::SERVER_MODE_ACTIVE);
  get_simulation().run_for(5s);

  const NodeList separated_nodes{servers_[2], servers_[3], &leaving_node};
  block_links({servers_[0], servers_[1], masters_[0]}, separated_nodes);
  get_simulation().run_for(5s);
  block_links({&cluster_->add_tserver()}, separated_nodes);
  set_server_mode(leaving_node, pb::SERVER_MODE_DECOMMISSIONING);
  get_simulation().run_for(60s);
  expect_writable_servers({2, 3});
}

TEST_F(WriteLeaseTest, decommissioned_servers_that_lose_power_stop_no_write) {
  start_servers(5, 1);
  NodeList remaining_nodes(servers_.begin() + 1, servers_.end());
  for (const size_t index : {1, 2, 3, 4}) decommission_server(index, /*is_lost=*/false);
  const auto find_empty_node = [&] {
    return std::ranges::find_if(remaining_nodes, [](const SimulatedNode* node) {
      return node->get_metric("nyala_tablet_replicas") == 0;
    });
  };
  while (!remaining_nodes.empty()) {
    wait_until([&] { return find_empty_node() != remaining_nodes.end(); });
    const auto node = find_empty_node();
    (*node)->get_machine().cut_power();
    remaining_nodes.erase(node);
  }
  get_simulation().run_for(10s);
  increment_rows(0, 100);
}

TEST_F(WriteLeaseTest, witnesses_that_are_replaced_one_at_a_time_stop_no_write) {
  start_servers(3, 1);
  for (const size_t index : {1, 2}) {
    servers_[index]->get_machine().cut_power();
    add_witness();
    EXPECT_TRUE(write_in_order(1s).contains(0));
  }
}

TEST_F(WriteLeaseTest, a_majority_of_the_tablet_servers_needs_no_master) {
  start_servers(3, 1);
  block_links(masters_, servers_);
  block_links({servers_[2]}, servers_);
  expect_writable_servers({0, 1});
}

TEST_F(WriteLeaseTest, majorities_with_one_common_server_are_ordered_through_it) {
  start_servers(7, 1);
  block_links(masters_, servers_);
  block_links({servers_[0], servers_[1], servers_[2]}, {servers_[3], servers_[4], servers_[5]});
  expect_writable_servers({0, 1, 2, 3, 4, 5, 6});
}

TEST_F(WriteLeaseTest, servers_that_reach_nobody_serve_only_reads) {
  start_servers(2, 1);
  block_links(masters_, servers_);
  block_links(servers_, servers_);
  get_simulation().run_for(5s);
  EXPECT_EQ(read_counts(), Counts{});
  expect_writable_servers({});
}

TEST_F(WriteLeaseTest, a_write_that_commits_after_the_lease_has_ended_is_not_acknowledged) {
  start_servers(2, 1);
  const int64_t key = find_key(0);
  increment_rows(key, key + 1);
  servers_[0]->get_machine().set_disk_delay(2500ms);
  block_links({servers_[0]}, {servers_[1], masters_[0]});
  EXPECT_TRUE(write_batches({make_increments(key, key + 1)}, {.timeout = 20s}).error);
  servers_[0]->get_machine().set_disk_delay({});
  get_simulation().unblock_links();
  increment_rows(key, key + 1);
  EXPECT_EQ(read_counts(), make_counts(key, key + 1, 3));
}

TEST_F(WriteLeaseTest, the_last_running_server_keeps_its_lease_from_the_masters) {
  start_servers(3, 3);
  for (SimulatedNode* node : {servers_[1], masters_[0]}) node->get_machine().kill_process();
  servers_[2]->get_machine().set_paused(true);
  expect_latency_below(10ms, 10s);
}

TEST_F(WriteLeaseTest, the_only_server_with_a_replica_has_no_lease_in_isolation) {
  start_servers(1, 1);
  const NodeList others{masters_[0], &cluster_->add_tserver()};
  get_simulation().run_for(3s);
  block_links(servers_, others);
  expect_writable_servers({});
}

TEST_F(WriteLeaseTest, the_masters_order_servers_that_never_run_together) {
  start_servers(2, 3);
  for (SimulatedNode* node : servers_) node->get_machine().kill_process();
  get_simulation().run_for(5s);
  servers_[0]->get_machine().set_wall_clock_offset(20s);
  for (const size_t index : {0, 1}) {
    check_ok(servers_[index]->start_server());
    restart_client();
    for (int count = 0; count < 3; ++count) {
      get_simulation().run_for(70ms);
      const Timestamp timestamp = increment_rows(find_key(index), find_key(index) + 1);
      EXPECT_GT(timestamp, std::exchange(last_timestamp_, timestamp));
    }
    servers_[index]->get_machine().kill_process();
  }
}

TEST_F(WriteLeaseTest, restarted_masters_remember_the_clock_of_stopped_servers) {
  start_servers(3, 3);
  const Timestamp timestamp = commit_with_fast_clocks_and_stop();
  for (SimulatedNode* node : masters_) node->get_machine().kill_process();
  for (SimulatedNode* node : masters_) check_ok(node->start_server());
  EXPECT_GT(start_last_server_and_commit(), timestamp);
}

class ClockStepTest : public WriteLeaseTest, public testing::WithParamInterface<int> {};

// The seed varies the order of the step, the commit and the periodic call to the masters.
TEST_P(ClockStepTest, the_masters_save_a_step_before_its_first_write_is_acknowledged) {
  cluster_options_.simulation.seed = GetParam();
  start_servers(3, 3);
  for (SimulatedNode* node : masters_) node->get_machine().set_executor_delay(100ms);
  const Timestamp timestamp = commit_with_fast_clocks_and_stop();
  for (SimulatedNode* node : masters_) node->get_machine().kill_process();
  for (SimulatedNode* node : masters_) check_ok(node->start_server());
  EXPECT_GT(start_last_server_and_commit(), timestamp);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClockStepTest, testing::Range(1, 31));

TEST_F(WriteLeaseTest, rebuilt_masters_learn_the_clock_of_stopped_servers) {
  start_servers(3, 3);
  const Timestamp timestamp = commit_with_fast_clocks_and_stop();
  for (SimulatedNode* node : masters_) {
    node->get_machine().kill_process();
    node->get_machine().restore_disk(nullptr);
    check_ok(node->start_server());
    ASSERT_TRUE(get_simulation().run_until([&] { return node->get_server()->is_ready(); }, 1min));
  }
  EXPECT_GT(start_last_server_and_commit(), timestamp);
}

class LostBoundTest : public WriteLeaseTest, public testing::WithParamInterface<bool> {};

// The parameter selects an old image instead of an empty disk.
TEST_P(LostBoundTest, a_rebuilt_master_grants_no_lease_with_one_that_missed_a_clock) {
  start_servers(3, 3);
  const auto image = GetParam() ? masters_[0]->get_machine().save_disk() : nullptr;
  block_links({masters_[1]}, {servers_[0], servers_[1]});
  servers_[2]->get_machine().set_paused(true);
  const Timestamp timestamp = commit_with_fast_clocks_and_stop(/*stops_last_server=*/false);
  for (const size_t index : {0, 2}) masters_[index]->get_machine().kill_process();
  masters_[0]->get_machine().cut_power();
  masters_[0]->get_machine().restore_disk(image);
  check_ok(masters_[0]->start_server());
  get_simulation().reset_connections(servers_[2]->get_host_name());
  servers_[2]->get_machine().set_paused(false);
  restart_client();
  const int64_t key = find_key(2);
  EXPECT_TRUE(write_batches({make_increments(key, key + 1)}, {.timeout = 8s}).error);
  check_ok(masters_[2]->start_server());
  EXPECT_GT(increment_rows(key, key + 1), timestamp);
}

INSTANTIATE_TEST_SUITE_P(Disks, LostBoundTest, testing::Bool());

TEST_F(WriteLeaseTest, masters_with_slow_disks_grant_leases) {
  start_servers(2, 3);
  increment_rows(find_key(0), find_key(0) + 1);
  for (SimulatedNode* node : masters_) node->get_machine().set_executor_delay(2s);
  servers_[1]->get_machine().set_paused(true);
  expect_latency_below(15s, 60s);
}

TEST_F(WriteLeaseTest, an_idle_server_with_a_slow_clock_keeps_the_order_after_all_have_crashed) {
  start_servers(3, 3);
  servers_[2]->get_machine().set_wall_clock_offset(-50s);
  get_simulation().run_for(30s);
  const Timestamp timestamp = increment_rows(find_key(0), find_key(0) + 1);
  for (SimulatedNode* node : servers_) node->get_machine().kill_process();
  for (SimulatedNode* node : masters_) node->get_machine().kill_process();
  for (SimulatedNode* node : masters_) check_ok(node->start_server());
  check_ok(servers_[2]->start_server());
  restart_client();
  EXPECT_GT(increment_rows(find_key(2), find_key(2) + 1), timestamp);
}

TEST_F(WriteLeaseTest, restarting_masters_do_not_revive_a_dead_server) {
  start_servers(3, 1);
  servers_[2]->get_machine().kill_process();
  for (int round = 0; round < 8; ++round) {
    masters_[0]->get_machine().kill_process();
    check_ok(masters_[0]->start_server());
    expect_latency_below(10ms, 1200ms);
  }
}

TEST_F(WriteLeaseTest, a_server_without_leaders_behind_two_relays_stops_no_write) {
  start_servers(3, 1);
  SimulatedNode& spare = cluster_->add_tserver();
  get_simulation().run_for(3s);
  block_links({&spare}, {masters_[0], servers_[0], servers_[1]});
  block_links({servers_[0]}, {servers_[2]});
  expect_latency_below(1s, 60s);
}

TEST_F(WriteLeaseTest, a_client_leaves_an_isolated_former_leader) {
  start_cluster(make_count_table(1));
  SimulatedNode& leader = find_leader(0);
  increment_rows(0, 1);
  cluster_->get_masters()[0].get_machine().kill_process();
  for (SimulatedNode& node : cluster_->get_tservers()) servers_.push_back(&node);
  block_links({&leader}, servers_);
  get_simulation().run_for(5s);
  EXPECT_FALSE(write_batches({make_increments(0, 1)}, {.timeout = 1s}).error);
}

TEST_F(WriteLeaseTest, writes_stay_ordered_while_random_links_fail_and_recover) {
  start_servers(5, 1);
  Random random(1);
  for (int round = 0; round < 100; ++round) {
    get_simulation().unblock_links();
    block_links(masters_, servers_);
    const auto draw_server = [&] { return servers_[random.draw_uint64() % servers_.size()]; };
    for (int index = 0; index < 12; ++index) block_links({draw_server()}, {draw_server()});
    draw_server()->get_machine().set_wall_clock_offset(round * 50ms);
    write_in_order(1ms * (random.draw_uint64() % 6000));
  }
  get_simulation().unblock_links();
  EXPECT_EQ(write_in_order(10s).size(), servers_.size());
}

}  // namespace
}  // namespace nyala
