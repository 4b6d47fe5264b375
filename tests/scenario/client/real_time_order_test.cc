// The order of commits and snapshots on servers whose wall clocks differ.
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

WriteBatch make_upsert(int64_t key, int64_t count) {
  WriteBatch batch{{.assignments = {{kCountColumn}}}, {1, {Column(Type{}), Column(Type{})}}};
  batch.rows.columns[0].append_int64(key);
  batch.rows.columns[1].append_int64(count);
  return batch;
}

/// The two tablets share no server, so only clients and heartbeats carry time between them.
class RealTimeOrderTest : public ClientTest {
 protected:
  void SetUp() override {
    CreateTable definition = make_count_table(2);
    definition.replication_factor = 1;
    start_cluster(definition);
    ASSERT_NE(&find_leader(0), &find_leader(1));
    find_leader(0).get_machine().set_wall_clock_offset(200ms);
    fast_key_ = find_key(0);
    slow_key_ = find_key(1);
    slow_host_name_ = find_leader(1).get_host_name();
    get_simulation().run_for(10s);
  }

  /// Returns the commit timestamp of a client that has seen no other timestamp.
  Timestamp write_as_new_client(int64_t key, bool is_transaction = false) {
    restart_client();
    if (!is_transaction) return increment_rows(key, key + 1);
    const auto transaction = client_->create_transaction();
    check_ok(transaction->add_writes(table_, make_upsert(key, 1)));
    return check_ok(run_operation<CommitResult>(
                        [&](auto on_result) { transaction->commit_writes({}, on_result); }))
        .commit_timestamp;
  }

  void expect_ordered_writes() {
    Timestamp previous;
    for (int index = 0; index < 40; ++index) {
      const Timestamp timestamp =
          write_as_new_client(index % 2 == 0 ? fast_key_ : slow_key_, index % 3 == 0);
      ASSERT_GT(timestamp, std::exchange(previous, timestamp)) << "index=" << index;
    }
  }

  /// The keys of the servers with the higher and the lower clock.
  int64_t fast_key_ = 0;
  int64_t slow_key_ = 0;
  std::string slow_host_name_;
};

TEST_F(RealTimeOrderTest, a_write_follows_a_commit_that_another_tablet_has_shown) {
  Environment& environment = cluster_->create_client_environment("committer");
  Client committer(environment, client_options_);
  const auto transaction = committer.create_transaction();
  for (const int64_t key : {fast_key_, slow_key_})
    check_ok(transaction->add_writes(table_, make_upsert(key, 1)));
  // Each step reaches the slow tablet 20 ms after the other one.
  get_simulation().set_link_blocked("committer", slow_host_name_, true);
  std::optional<Result<CommitResult>> commit;
  transaction->commit_writes({}, [&](Result<CommitResult> result) { commit = std::move(result); });
  ScanPlan plan = make_plan();
  append_key_column(plan.keys.emplace().emplace_back(), fast_key_);
  get_simulation().run_for(20ms);
  do {
    const uint64_t call_count = committer.get_statistics().call_count;
    get_simulation().set_link_blocked("committer", slow_host_name_, false);
    wait_until([&] { return committer.get_statistics().call_count > call_count; });
    get_simulation().set_link_blocked("committer", slow_host_name_, true);
  } while (!collect_rows(plan, {.timeout = 20ms}));
  ASSERT_EQ(check_ok(collect_rows(plan)).batches.size(), 1);

  restart_client();
  get_simulation().schedule_task(20ms, [this] { get_simulation().unblock_links(); });
  ASSERT_FALSE(write_batches({make_upsert(slow_key_, 2)}).error);
  wait_until([&] { return commit.has_value(); });
  EXPECT_EQ(read_counts(), (Counts{{fast_key_, 1}, {slow_key_, 2}}));
  environment.stop_tasks();
}

TEST_F(RealTimeOrderTest, a_snapshot_excludes_the_later_writes_of_other_clients) {
  const Snapshot snapshot = get_latest_snapshot();
  restart_client();
  increment_rows(slow_key_, slow_key_ + 1);
  EXPECT_EQ(read_counts({snapshot}), Counts{});
}

TEST_F(RealTimeOrderTest, the_writes_of_a_client_have_ascending_timestamps) {
  const Timestamp first = increment_rows(fast_key_, fast_key_ + 1);
  EXPECT_GT(increment_rows(slow_key_, slow_key_ + 1), first);
}

TEST_F(RealTimeOrderTest, the_writes_of_independent_clients_have_ascending_timestamps) {
  expect_ordered_writes();
  // The other clock now overtakes, by a burst and then by slewing.
  find_leader(1).get_machine().set_wall_clock_offset(5h);
  for (int round = 0; round < 20; ++round) expect_ordered_writes();
}

TEST_F(RealTimeOrderTest, a_server_learns_the_writes_that_it_missed_while_paused_or_down) {
  SimulatedNode& fast_node = find_leader(0);
  SimulatedNode& slow_node = find_leader(1);
  for (SimulatedNode& node : cluster_->get_masters()) node.get_machine().set_paused(true);
  slow_node.get_machine().set_paused(true);
  get_simulation().run_for(5s);
  fast_node.get_machine().set_wall_clock_offset(5h);
  get_simulation().run_for(30s);
  Timestamp first = write_as_new_client(fast_key_);
  get_simulation().schedule_task(50ms, [&] { slow_node.get_machine().set_paused(false); });
  EXPECT_GT(write_as_new_client(slow_key_), first);

  for (SimulatedNode& node : cluster_->get_masters()) node.get_machine().set_paused(false);
  slow_node.get_machine().kill_process();
  get_simulation().run_for(30s);
  first = write_as_new_client(fast_key_);
  check_ok(slow_node.start_server());
  EXPECT_GT(write_as_new_client(slow_key_), first);
}

TEST_F(RealTimeOrderTest, a_busy_client_writes_to_a_server_whose_clock_is_far_behind) {
  find_leader(0).get_machine().set_wall_clock_offset(700ms);
  get_simulation().run_for(60s);
  const auto busy_session = client_->create_session();
  const WriteBatch batch = make_upsert(fast_key_, 1);
  std::function<void(const WriteResult&)> submit_next = [&](const WriteResult&) {
    check_ok(busy_session->submit_write(table_, {&batch, 1}, {}, submit_next));
  };
  submit_next({});
  get_simulation().run_for(1s);
  for (int round = 0; round < 10; ++round) {
    ASSERT_FALSE(write_batches({make_upsert(slow_key_, 1)}, {.timeout = 100ms}).error);
  }
}

TEST_F(RealTimeOrderTest, an_unresponsive_server_delays_no_acknowledgement) {
  find_leader(1).get_machine().set_paused(true);
  for (int index = 0; index < 100; ++index) {
    const MonotonicTime start_time = get_time();
    increment_rows(fast_key_, fast_key_ + 1);
    ASSERT_LT(get_time() - start_time, 10ms);
    get_simulation().run_for(70ms);
  }
}

TEST_F(RealTimeOrderTest, a_commit_follows_a_read_of_the_same_client) {
  ScanPlan plan = make_plan();
  append_key_column(plan.keys.emplace().emplace_back(), fast_key_);
  const Timestamp snapshot = check_ok(collect_rows(plan)).timestamp;
  const auto transaction = client_->create_transaction();
  check_ok(transaction->add_writes(table_, make_upsert(slow_key_, 1)));
  const auto commit = run_operation<CommitResult>(
      [&](auto on_result) { transaction->commit_writes({}, on_result); });
  EXPECT_GT(check_ok(commit).commit_timestamp, snapshot);
}

TEST_F(RealTimeOrderTest, a_point_read_covers_the_acknowledged_commits_of_other_tablets) {
  find_leader(1).get_machine().set_disk_delay(100ms);
  const auto slow_session = client_->create_session();
  const WriteBatch batch = make_upsert(slow_key_, 1);
  bool is_slow_write_done = false;
  check_ok(slow_session->submit_write(table_, {&batch, 1}, {},
                                      [&](const WriteResult&) { is_slow_write_done = true; }));
  get_simulation().run_for(10ms);
  increment_rows(fast_key_, fast_key_ + 1);
  ASSERT_FALSE(is_slow_write_done);
  ScanPlan plan = make_plan();
  append_key_column(plan.keys.emplace().emplace_back(), slow_key_);
  const Timestamp snapshot = check_ok(collect_rows(plan)).timestamp;
  EXPECT_TRUE(check_ok(read_counts({Snapshot{snapshot}})).contains(fast_key_));
  wait_until([&] { return is_slow_write_done; });
}

using UncommittedEntryTest = ClientTest;

TEST_F(UncommittedEntryTest, does_not_lower_a_point_read_below_an_earlier_snapshot) {
  start_cluster();
  const int64_t key = find_key(0);
  increment_rows(key, key + 1);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_delay(20ms);
  const WriteBatch batch = make_increments(key, key + 1);
  std::optional<WriteResult> write_result;
  check_ok(session_->submit_write(table_, {&batch, 1}, {},
                                  [&](const WriteResult& result) { write_result = result; }));
  ScanPlan plan = make_plan();
  append_key_column(plan.keys.emplace().emplace_back(), key);
  std::map<Timestamp, Counts> counts_by_snapshot;
  while (!write_result) {
    const Timestamp earlier_snapshot = get_latest_snapshot().timestamp;
    const ScanResult result = check_ok(collect_rows(plan));
    EXPECT_GE(result.timestamp, earlier_snapshot);
    add_rows(counts_by_snapshot[result.timestamp] = {}, result.batches.at(0));
  }
  for (const auto& [snapshot, counts] : counts_by_snapshot) {
    EXPECT_EQ(read_counts({Snapshot{snapshot}}), counts);
  }
}

using OverlappingFetchTest = ClientTest;

TEST_F(OverlappingFetchTest, a_request_neither_awaits_nor_shares_a_slow_fetch) {
  start_cluster();
  increment_rows(0, 1);
  check_ok(read_counts());
  Environment& environment = cluster_->create_client_environment("writer");
  Client writer(environment, client_options_);
  const auto session = writer.create_session();
  const auto count_votes = [&] {
    double vote_count = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      vote_count += node.get_metric("nyala_timestamp_votes_total");
    }
    return vote_count;
  };
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    get_simulation().set_link_blocked(node.get_host_name(), "client", true);
  }
  std::array<Timestamp, 2> snapshots;
  const auto start_scan = [&](Timestamp& snapshot) {
    const double vote_count = count_votes();
    client_->collect_rows(table_, make_plan(), {}, [&snapshot](Result<ScanResult> result) {
      snapshot = check_ok(std::move(result)).timestamp;
    });
    get_simulation().run_for(2ms);
    EXPECT_EQ(count_votes(), vote_count + kTimestampVoterCount);
  };
  start_scan(snapshots[0]);
  const WriteBatch batch = make_increments(0, 1);
  Timestamp commit_timestamp;
  check_ok(session->submit_write(table_, {&batch, 1}, {}, [&](const WriteResult& result) {
    commit_timestamp = result.max_commit_timestamp;
  }));
  wait_until([&] { return static_cast<bool>(commit_timestamp); });
  get_simulation().run_for(2ms);
  start_scan(snapshots[1]);
  get_simulation().unblock_links();
  wait_until([&] { return snapshots[0] && snapshots[1]; });
  EXPECT_GT(snapshots[1], commit_timestamp);
  environment.stop_tasks();
}

using RestartOrderTest = ClientTest;

TEST_F(RestartOrderTest, servers_that_start_without_masters_order_their_writes) {
  cluster_options_.tserver_count = 12;
  start_cluster(make_count_table(2));
  get_simulation().run_for(10s);
  cluster_->get_masters()[0].get_machine().kill_process();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().kill_process();
  for (const Address& address : table_->tablets[0].replicas) {
    find_node(address).get_machine().set_wall_clock_offset(300ms);
  }
  for (SimulatedNode& node : cluster_->get_tservers()) check_ok(node.start_server());
  get_simulation().run_for(5s);
  Timestamp previous;
  for (size_t index = 0; index < 40; ++index) {
    restart_client();
    const Timestamp timestamp = increment_rows(find_key(index % 2), find_key(index % 2) + 1);
    ASSERT_GT(timestamp, std::exchange(previous, timestamp)) << "index=" << index;
  }
}

}  // namespace
}  // namespace nyala
