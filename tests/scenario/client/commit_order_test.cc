// Which side of a partition admits writes, and their order with those of the other side.
#include <ranges>
#include <set>

#include "protocol/cluster_admin_methods.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr char kFetchMetric[] = "nyala_timestamp_fetches_total";
constexpr char kVoteMetric[] = "nyala_timestamp_votes_total";

using NodeList = std::vector<SimulatedNode*>;

/// Each tablet server is the single voter of one tablet, so that Raft alone would let all commit.
class CommitOrderTest : public ClientTest {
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

  void expect_latency_below(Duration max_latency, Duration duration, size_t index = 0) {
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      const MonotonicTime start_time = get_time();
      increment_rows(find_key(index), find_key(index) + 1);
      ASSERT_LT(get_time() - start_time, max_latency);
      get_simulation().run_for(50ms);
    }
  }

  /// Only the first two servers learn the returned timestamp.
  Timestamp commit_with_fast_clocks_and_stop() {
    for (SimulatedNode* node : servers_) node->get_machine().kill_process();
    for (const size_t index : {0, 1}) {
      servers_[index]->get_machine().set_wall_clock_offset(20s);
      check_ok(servers_[index]->start_server());
    }
    const Timestamp timestamp = increment_rows(find_key(0), find_key(0) + 1);
    for (const size_t index : {0, 1}) servers_[index]->get_machine().kill_process();
    for (SimulatedNode* node : masters_) node->get_machine().kill_process();
    for (SimulatedNode* node : masters_) check_ok(node->start_server());
    return timestamp;
  }

  double sum_metric(std::string_view name) {
    double sum = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) sum += node.get_metric(name);
    return sum;
  }

  /// Returns the indexes of the servers that vote in a fetch.
  std::vector<size_t> find_timestamp_voters() {
    const auto get_vote_count = [](const SimulatedNode* node) {
      return node->get_metric(kVoteMetric);
    };
    const std::vector vote_counts(std::from_range,
                                  servers_ | std::views::transform(get_vote_count));
    increment_rows(find_key(0), find_key(0) + 1);
    get_simulation().run_for(10ms);
    std::vector<size_t> indexes;
    for (size_t index = 0; index < servers_.size(); ++index) {
      if (get_vote_count(servers_[index]) > vote_counts[index]) indexes.push_back(index);
    }
    return indexes;
  }

  /// Cuts the servers with `indexes` off from the others and from the masters.
  void separate_servers(const std::set<size_t>& indexes) {
    NodeList separated_nodes;
    NodeList other_nodes = masters_;
    for (size_t index = 0; index < servers_.size(); ++index) {
      (indexes.contains(index) ? separated_nodes : other_nodes).push_back(servers_[index]);
    }
    block_links(separated_nodes, other_nodes);
  }

  void decommission_server(size_t index) {
    pb::SetServerModeRequest request;
    request.set_address(servers_[index]->get_address());
    request.set_mode(pb::SERVER_MODE_DECOMMISSIONING);
    check_ok(client_->get_master_client().run_call(kSetServerModeMethod, request, 1min));
  }

  /// Starts one more tablet server, and gives it a replica.
  void add_server_with_replica() {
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

  NodeList servers_;
  NodeList masters_;
  Timestamp last_timestamp_;
};

TEST_F(CommitOrderTest, an_isolated_server_with_a_lower_clock_admits_no_write) {
  start_servers(3, 1);
  separate_servers({1});
  expect_writable_servers({0, 2});
}

TEST_F(CommitOrderTest, an_isolated_server_with_the_highest_clock_admits_no_write) {
  start_servers(3, 1);
  separate_servers({0});
  expect_writable_servers({1, 2});
}

TEST_F(CommitOrderTest, only_the_side_with_most_timestamp_voters_admits_writes) {
  start_servers(9, 3);
  const std::vector<size_t> voter_indexes = find_timestamp_voters();
  ASSERT_EQ(voter_indexes.size(), 5);
  const std::set<size_t> majority(voter_indexes.begin() + 2, voter_indexes.end());
  separate_servers(majority);
  expect_writable_servers(majority);
}

TEST_F(CommitOrderTest, a_firewall_that_rejects_connections_gives_the_minority_no_timestamps) {
  start_servers(3, 1);
  for (const SimulatedNode* node : {servers_[0], masters_[0]}) {
    for (const size_t index : {1, 2}) {
      get_simulation().reject_connections(node->get_host_name(), servers_[index]->get_host_name());
    }
    get_simulation().reset_connections(node->get_host_name());
  }
  expect_writable_servers({1, 2});
}

TEST_F(CommitOrderTest, servers_that_reach_only_the_masters_are_ordered_through_them) {
  start_servers(6, 3);
  block_links(servers_, servers_);
  expect_writable_servers({0, 1, 2, 3, 4, 5});
}

TEST_F(CommitOrderTest, majorities_with_one_common_voter_are_ordered_through_it) {
  start_servers(7, 1);
  NodeList others = servers_;
  std::erase(others, servers_[find_timestamp_voters().back()]);
  block_links(masters_, servers_);
  block_links({others[0], others[1], others[2]}, {others[3], others[4], others[5]});
  expect_writable_servers({0, 1, 2, 3, 4, 5, 6});
}

TEST_F(CommitOrderTest, a_server_behind_rejecting_links_admits_no_write) {
  start_servers(3, 1);
  for (const SimulatedNode* node : {servers_[0], servers_[2], masters_[0]}) {
    get_simulation().reject_connections(node->get_host_name(), servers_[1]->get_host_name());
  }
  get_simulation().reset_connections(servers_[1]->get_host_name());
  expect_writable_servers({0, 2});
}

TEST_F(CommitOrderTest, a_minority_with_the_masters_admits_no_write) {
  start_servers(3, 1);
  block_links({servers_[0], masters_[0]}, {servers_[1], servers_[2]});
  expect_writable_servers({1, 2});
}

TEST_F(CommitOrderTest, servers_that_are_added_in_a_partition_do_not_outvote_the_other_side) {
  start_servers(3, 1);
  block_links({servers_[0], masters_[0]}, {servers_[1], servers_[2]});
  for (const std::string host_name : {"tserver3", "tserver4"}) {
    for (const size_t index : {1, 2}) {
      get_simulation().set_link_blocked(host_name, servers_[index]->get_host_name(), true);
    }
    cluster_->add_tserver();
  }
  get_simulation().run_for(1min);
  expect_writable_servers({1, 2});
}

TEST_F(CommitOrderTest, decommissioned_servers_that_lose_power_stop_no_write) {
  start_servers(5, 1);
  NodeList remaining_nodes(servers_.begin() + 1, servers_.end());
  for (const size_t index : {1, 2, 3, 4}) decommission_server(index);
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

TEST_F(CommitOrderTest, voters_that_are_replaced_one_at_a_time_stop_no_write) {
  cluster_options_.master.repair_grace_period = 5s;
  start_servers(3, 1);
  for (const size_t index : {1, 2}) {
    servers_[index]->get_machine().cut_power();
    add_server_with_replica();
    EXPECT_TRUE(write_in_order(1s).contains(0));
  }
}

TEST_F(CommitOrderTest, a_majority_of_the_tablet_servers_needs_no_master) {
  start_servers(3, 1);
  block_links(masters_, servers_);
  block_links({servers_[2]}, servers_);
  expect_writable_servers({0, 1});
}

TEST_F(CommitOrderTest, servers_that_reach_nobody_serve_only_earlier_snapshots) {
  start_servers(2, 1);
  const Snapshot snapshot = get_latest_snapshot();
  block_links(masters_, servers_);
  block_links(servers_, servers_);
  get_simulation().run_for(5s);
  EXPECT_EQ(read_counts({snapshot}), Counts{});
  expect_writable_servers({});
}

class ClockStepTest : public CommitOrderTest, public testing::WithParamInterface<int> {};

// The seed varies the order of the step, the commit and the syncs.
TEST_P(ClockStepTest, one_voter_of_the_last_majority_remembers_a_step_after_its_restart) {
  cluster_options_.simulation.seed = GetParam();
  start_servers(3, 1);
  const Timestamp timestamp = commit_with_fast_clocks_and_stop();
  check_ok(servers_[2]->start_server());
  restart_client();
  const int64_t key = find_key(2);
  EXPECT_TRUE(write_batches({make_increments(key, key + 1)}, {.timeout = 3s}).error);
  servers_[1]->get_machine().set_wall_clock_offset({});
  check_ok(servers_[1]->start_server());
  EXPECT_GT(increment_rows(key, key + 1), timestamp);
}

INSTANTIATE_TEST_SUITE_P(Seeds, ClockStepTest, testing::Range(1, 31));

TEST_F(CommitOrderTest, a_write_that_commits_after_a_partition_has_begun_is_not_acknowledged) {
  start_servers(3, 1);
  const int64_t key = find_key(0);
  increment_rows(key, key + 1);
  servers_[0]->get_machine().set_disk_delay(2500ms);
  get_simulation().schedule_task(100ms, [&] { separate_servers({0}); });
  EXPECT_TRUE(write_batches({make_increments(key, key + 1)}, {.timeout = 20s}).error);
  servers_[0]->get_machine().set_disk_delay({});
  get_simulation().unblock_links();
  increment_rows(key, key + 1);
  EXPECT_EQ(read_counts(), make_counts(key, key + 1, 3));
}

TEST_F(CommitOrderTest, a_write_follows_the_read_of_a_future_timestamp_on_another_server) {
  start_servers(9, 1);
  block_links(masters_, servers_);
  for (size_t index = 0; index < servers_.size(); ++index) {
    const Timestamp future_timestamp = add_duration(get_latest_snapshot().timestamp, 400ms);
    ScanPlan plan = make_plan();
    append_key_column(plan.keys.emplace().emplace_back(), find_key(index));
    check_ok(collect_rows(plan, {Snapshot{future_timestamp}}));
    restart_client();
    const int64_t key = find_key((index + 1) % servers_.size());
    EXPECT_GT(increment_rows(key, key + 1), future_timestamp) << "index=" << index;
    get_simulation().run_for(1s);
  }
}

TEST_F(CommitOrderTest, a_server_whose_clock_is_far_behind_accepts_an_issued_snapshot) {
  start_servers(9, 1);
  const std::vector<size_t> voter_indexes = find_timestamp_voters();
  masters_[0]->get_machine().kill_process();
  for (const size_t index : voter_indexes) servers_[index]->get_machine().set_wall_clock_offset(1h);
  get_simulation().run_for(2min);
  const Counts expected_counts{{find_key(0), 1}};
  EXPECT_EQ(read_counts(), expected_counts);
  get_simulation().run_for(2min);
  const Timestamp timestamp = get_latest_snapshot().timestamp;
  restart_client();
  EXPECT_EQ(read_counts({Snapshot{timestamp}}), expected_counts);
}

TEST_F(CommitOrderTest, one_sick_timestamp_voter_delays_no_other_tablet) {
  start_servers(3, 1);
  SimulatedMachine& machine = servers_[1]->get_machine();
  const std::vector<std::function<void(bool)>> faults{
      [&](bool is_active) { machine.set_paused(is_active); },
      [&](bool is_active) { machine.set_disk_hung(is_active); },
      [&](bool is_active) { machine.set_disk_delay(is_active ? 400ms : 0ms); },
      [&](bool is_active) { machine.set_wall_clock_offset(is_active ? 5h : 0h); },
      [&](bool is_active) {
        get_simulation().set_send_delay(servers_[1]->get_host_name(), 1s, is_active ? 0.6 : 0);
      }};
  for (const auto& set_fault : faults) {
    for (const bool is_active : {true, false}) {
      set_fault(is_active);
      expect_latency_below(15ms, 10s);
    }
  }
}

TEST_F(CommitOrderTest, a_write_waits_for_few_syncs_of_slow_timestamp_voters) {
  static constexpr Duration kSyncTime = 1200ms;
  start_servers(3, 3);
  for (SimulatedNode* server : servers_) server->get_machine().set_disk_delay(kSyncTime);
  increment_rows(0, 1);
  for (const Duration idle_duration : {0ms, 300ms, 1000ms, 2000ms, 3000ms, 5000ms, 20'000ms}) {
    get_simulation().run_for(idle_duration);
    const MonotonicTime start_time = environment_->get_loop().get_monotonic_time();
    increment_rows(0, 1);
    const Duration latency = environment_->get_loop().get_monotonic_time() - start_time;
    EXPECT_LT(latency / 1ms, (3 * kSyncTime + 100ms) / 1ms) << "idle_ms=" << idle_duration / 1ms;
  }
}

TEST_F(CommitOrderTest, an_idle_cluster_fetches_nothing) {
  start_servers(9, 1);
  const double vote_count = sum_metric(kVoteMetric);
  get_simulation().run_for(1min);
  EXPECT_EQ(sum_metric(kVoteMetric), vote_count);
}

TEST_F(CommitOrderTest, requests_to_several_servers_share_the_fetch_of_their_client) {
  start_cluster(make_count_table(8));
  increment_rows(0, 100);
  get_simulation().run_for(5s);
  const double fetch_count = sum_metric(kFetchMetric);
  for (int64_t round = 1; round <= 10; ++round) {
    increment_rows(0, 100);
    const auto transaction = client_->create_transaction();
    check_ok(transaction->add_writes(table_, make_increments(0, 100)));
    check_ok(run_operation<CommitResult>(
        [&](auto on_result) { transaction->commit_writes({}, on_result); }));
    EXPECT_EQ(read_counts(), make_counts(0, 100, 2 * round + 1));
  }
  EXPECT_EQ(sum_metric(kFetchMetric), fetch_count);
}

TEST_F(CommitOrderTest, a_write_that_a_scan_has_overtaken_needs_no_fetch_of_its_server) {
  start_cluster(make_count_table(8));
  increment_rows(0, 100);
  get_simulation().run_for(5s);
  get_simulation().set_send_delay("client", 20ms, 1);
  Client reader(cluster_->create_client_environment("reader"), client_options_);
  const TableHandle table = check_ok(run_operation<TableHandle>(
      [&](auto on_result) { reader.open_table(table_->name, on_result); }));
  const auto scan_table = [&] {
    check_ok(run_operation<ScanResult>([&](auto on_result) {
      reader.collect_rows(table, {.aggregates = {{}}, .is_aggregation = true}, {}, on_result);
    }));
  };
  scan_table();
  const double fetch_count = sum_metric(kFetchMetric);
  const WriteBatch batch = make_increments(0, 100);
  for (int round = 0; round < 10; ++round) {
    check_ok(session_->submit_write(table_, {&batch, 1}, {},
                                    [](const WriteResult& result) { EXPECT_FALSE(result.error); }));
    while (session_->get_unfinished_count() != 0) scan_table();
  }
  EXPECT_EQ(sum_metric(kFetchMetric), fetch_count);
}

TEST_F(CommitOrderTest, the_servers_of_a_large_cluster_share_the_fetches_of_proxies) {
  constexpr size_t kServerCount = 100;
  start_servers(kServerCount, 1);
  servers_[0]->get_machine().set_wall_clock_offset(5h);
  EXPECT_EQ(write_in_order(1s).size(), kServerCount);

  std::deque<Client> clients;
  std::vector<std::unique_ptr<WriteSession>> sessions;
  const double fetch_count = sum_metric(kFetchMetric);
  const double vote_count = sum_metric(kVoteMetric);
  for (size_t index = 0; index < kServerCount; ++index) {
    sessions.push_back(clients.emplace_back(*environment_, client_options_).create_session());
    const WriteBatch batch = make_increments(find_key(index), find_key(index) + 1);
    check_ok(sessions.back()->submit_write(
        table_, {&batch, 1}, {}, [](const WriteResult& result) { EXPECT_FALSE(result.error); }));
  }
  wait_until([&] { return std::ranges::none_of(sessions, &WriteSession::get_unfinished_count); });
  EXPECT_LT(sum_metric(kVoteMetric) - vote_count, 4 * (sum_metric(kFetchMetric) - fetch_count));
}

TEST_F(CommitOrderTest, restarting_masters_delay_no_write_while_a_voter_is_down) {
  start_servers(3, 1);
  servers_[2]->get_machine().kill_process();
  for (int round = 0; round < 8; ++round) {
    masters_[0]->get_machine().kill_process();
    check_ok(masters_[0]->start_server());
    expect_latency_below(10ms, 1200ms);
  }
}

TEST_F(CommitOrderTest, a_server_without_leaders_behind_two_relays_stops_no_write) {
  start_servers(3, 1);
  SimulatedNode& spare = cluster_->add_tserver();
  get_simulation().run_for(3s);
  block_links({&spare}, {masters_[0], servers_[0], servers_[1]});
  block_links({servers_[0]}, {servers_[2]});
  expect_latency_below(1s, 60s);
}

TEST_F(CommitOrderTest, a_client_leaves_an_isolated_former_leader) {
  start_cluster(make_count_table(1));
  SimulatedNode& leader = find_leader(0);
  increment_rows(0, 1);
  cluster_->get_masters()[0].get_machine().kill_process();
  for (SimulatedNode& node : cluster_->get_tservers()) servers_.push_back(&node);
  block_links({&leader}, servers_);
  get_simulation().run_for(5s);
  EXPECT_FALSE(write_batches({make_increments(0, 1)}, {.timeout = 1s}).error);
}

TEST_F(CommitOrderTest, writes_stay_ordered_while_random_links_fail_and_recover) {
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
