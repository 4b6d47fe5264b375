#include <gmock/gmock.h>

#include "client/cluster_check.h"
#include "exec/expression_builder.h"
#include "protocol/master_conversion.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr int64_t kRowCount = 5000;

class ClientScanTest : public ClientTest {
 protected:
  ClientScanTest() {
    client_options_.scan_chunk_bytes = 1000;
    client_options_.max_prefetch_bytes = 4000;
  }

  void start_with_rows(Duration history_window = 60s) {
    CreateTable definition = make_count_table(6);
    definition.history_window = history_window;
    start_cluster(definition);
    load_timestamp_ = increment_rows(0, kRowCount);
  }

  Expression make_reference(ColumnId id) const {
    return make_column_reference(*table_->schema.find_column(id));
  }

  Result<int64_t> count_rows(ScanOptions options = {}) {
    ASSIGN_OR_RETURN(
        const ScanResult result,
        collect_rows({.aggregates = {{}}, .is_aggregation = true}, std::move(options)));
    return result.batches.at(0).columns[0].get_int64(0);
  }

  /// Reads one batch, runs `interrupt_scan`, and reads the rest.
  Result<Counts> read_interrupted_stream(const std::function<void()>& interrupt_scan) {
    const auto scanner = client_->open_scanner(table_, make_plan());
    Counts counts;
    add_rows(counts, *check_ok(read_batch(*scanner)));
    interrupt_scan();
    while (true) {
      ASSIGN_OR_RETURN(const std::optional<ColumnBatch> batch, read_batch(*scanner));
      if (!batch) return counts;
      add_rows(counts, *batch);
    }
  }

  /// Tells the client of the new range, but keeps the old handle.
  void add_range(int64_t lower, int64_t upper) {
    pb::TableChange change;
    *change.mutable_add_range() = convert_to_message(make_range(lower, upper));
    change_table(change);
    check_ok(run_operation<TableHandle>(
        [&](auto on_result) { client_->open_table("counts", on_result); }));
  }

  /// Keeps overwriting the rows, so that their old versions can expire.
  void overwrite_rows(Duration duration) {
    for (const MonotonicTime end_time = get_time() + duration; get_time() < end_time;) {
      increment_rows(0, kRowCount);
      get_simulation().run_for(duration / 8);
    }
  }

  Timestamp load_timestamp_;
};

TEST_F(ClientScanTest, reads_one_key_in_one_call) {
  start_with_rows();
  ColumnBatch keys = make_increments(7, 8).rows;
  keys.columns.pop_back();
  const uint64_t previous_call_count = client_->get_statistics().call_count;
  const ScanResult result = check_ok(run_operation<ScanResult>(
      [&](auto on_result) { client_->get_rows(table_, keys, {}, {}, on_result); }));
  EXPECT_EQ(client_->get_statistics().call_count - previous_call_count, 1);
  EXPECT_EQ(result.batches.at(0).columns[0].get_int64(0), 7);
  EXPECT_GE(result.timestamp, load_timestamp_);
}

TEST_F(ClientScanTest, reads_short_and_long_key_lists) {
  start_with_rows();
  for (const int64_t first_key : {kRowCount - 5, kRowCount - 100, int64_t{0}}) {
    ColumnBatch keys = make_increments(first_key, kRowCount + 5).rows;
    keys.columns.pop_back();
    const ScanResult result = check_ok(run_operation<ScanResult>(
        [&](auto on_result) { client_->get_rows(table_, keys, {}, {}, on_result); }));
    Counts counts;
    for (const ColumnBatch& batch : result.batches) add_rows(counts, batch);
    EXPECT_EQ(counts, make_counts(first_key, kRowCount, 1));
  }
}

TEST_F(ClientScanTest, aggregates_in_two_rounds_without_advancing_cluster_time) {
  client_options_.views.limit_bytes = 0;
  start_with_rows();
  const ClientStatistics previous = client_->get_statistics();
  for (int index = 0; index < 200; ++index) EXPECT_EQ(count_rows(), kRowCount);
  EXPECT_EQ(client_->get_statistics().call_count - previous.call_count,
            200 * (kTimestampVoterCount + 4));
  const Timestamp timestamp = increment_rows(0, 1);
  EXPECT_LT(get_physical_time(timestamp) - environment_->get_loop().get_wall_time(), 10ms);
}

TEST_F(ClientScanTest, finds_the_top_groups_in_a_second_round) {
  constexpr int64_t kGroupCount = 3000;
  start_cluster();
  increment_rows(0, 8 * kGroupCount);
  // Each of these rows is on one server, and the others drop their part of its group.
  WriteBatch large_increments = make_increments(0, 40);
  large_increments.rows.columns[1].clear_rows();
  for (int64_t key = 0; key < 40; ++key) large_increments.rows.columns[1].append_int64(1000 + key);
  write_batches({large_increments});

  const Expression group =
      make_operation(ExpressionKind::kModulo, Type{},
                     {make_reference(kKeyColumn), make_constant({}, kGroupCount)});
  const uint64_t previous_call_count = client_->get_statistics().call_count;
  const ScanResult result =
      check_ok(collect_rows({.projections = {group},
                             .aggregates = {{AggregateKind::kSum, make_reference(kCountColumn)}},
                             .is_aggregation = true,
                             .sort_keys = {{1, true}},
                             .limit = 2}));
  EXPECT_EQ(client_->get_statistics().call_count - previous_call_count,
            kTimestampVoterCount + 2 * 4);
  const std::vector<Column>& columns = result.batches.at(0).columns;
  EXPECT_THAT(columns[0].get_int64_values(), testing::ElementsAre(39, 38));
  EXPECT_TRUE(columns[1].get_int128(0) == 1047 && columns[1].get_int128(1) == 1046);
}

TEST_F(ClientScanTest, reads_the_latest_snapshot_with_a_wrong_client_clock) {
  start_with_rows();
  int64_t row_count = kRowCount;
  for (const Duration offset : {-3h, 3h}) {
    get_simulation().get_machine("client").set_wall_clock_offset(offset);
    increment_rows(row_count, row_count + 1);
    EXPECT_EQ(count_rows(), ++row_count);
  }
}

TEST_F(ClientScanTest, reads_past_snapshots_from_leaders_and_followers) {
  start_with_rows();
  increment_rows(0, kRowCount + 10);
  for (const auto preference : {ReplicaPreference::kLeader, ReplicaPreference::kFollower}) {
    EXPECT_EQ(read_counts({Snapshot{load_timestamp_}, preference}), make_counts(0, kRowCount, 1));
    EXPECT_EQ(count_rows({.replica_preference = preference}), kRowCount + 10);
  }
}

TEST_F(ClientScanTest, applies_a_limit_to_a_stream) {
  start_with_rows();
  for (const uint64_t limit : {0, 3, 4500}) {
    ScanPlan plan = make_plan();
    plan.limit = limit;
    Counts counts;
    for (const ColumnBatch& batch : check_ok(collect_rows(plan)).batches) add_rows(counts, batch);
    EXPECT_EQ(counts.size(), limit);
  }
}

TEST_F(ClientScanTest, returns_an_evaluation_error_without_retrying) {
  start_with_rows();
  const ScanPlan plan{
      .projections = {make_operation(ExpressionKind::kDivide, {},
                                     {make_reference(kCountColumn), make_reference(kKeyColumn)})}};
  const MonotonicTime start_time = get_time();
  EXPECT_EQ(get_error_code(collect_rows(plan)), ErrorCode::kDivisionByZero);
  EXPECT_LT(get_time() - start_time, 1s);
}

TEST_F(ClientScanTest, stops_reading_ahead_of_an_idle_consumer) {
  start_with_rows();
  const uint64_t previous_call_count = client_->get_statistics().call_count;
  const auto scanner = client_->open_scanner(table_, make_plan());
  get_simulation().run_for(5s);
  EXPECT_LE(client_->get_statistics().call_count - previous_call_count, 4 + 12);
}

TEST_F(ClientScanTest, resumes_a_stream_on_its_snapshot_after_a_crash) {
  start_with_rows();
  SimulatedNode& leader = find_leader(0);
  EXPECT_EQ(read_interrupted_stream([&] {
              leader.get_machine().cut_power();
              increment_rows(0, kRowCount + 100);
            }),
            make_counts(0, kRowCount, 1));
}

TEST_F(ClientScanTest, continues_a_stream_across_a_schema_change) {
  start_with_rows();
  pb::TableChange change;
  change.mutable_rename_column()->set_name("count");
  change.mutable_rename_column()->set_new_name("total");
  EXPECT_EQ(read_interrupted_stream([&] { change_table(change); }), make_counts(0, kRowCount, 1));
}

TEST_F(ClientScanTest, refuses_to_continue_a_stream_after_a_truncation) {
  start_with_rows();
  pb::TableChange change;
  change.mutable_truncate_table();
  EXPECT_EQ(get_error_code(read_interrupted_stream([&] { change_table(change); })),
            ErrorCode::kSnapshotTooOld);
  EXPECT_EQ(read_counts(), Counts{});
}

TEST_F(ClientScanTest, leases_the_snapshot_of_a_long_stream) {
  start_with_rows(10s);
  SimulatedNode& leader = find_leader(0);
  EXPECT_EQ(read_interrupted_stream([&] {
              overwrite_rows(5min);
              leader.get_machine().kill_process();
            }),
            make_counts(0, kRowCount, 1));
}

TEST_F(ClientScanTest, keeps_a_snapshot_only_while_it_is_leased) {
  start_with_rows(10s);
  const ScanOptions options{.snapshot = Snapshot{load_timestamp_}};
  const auto acquire_lease = [&] {
    return run_operation<std::unique_ptr<SnapshotLease>>(
        [&](auto on_result) { client_->acquire_lease({table_}, load_timestamp_, on_result); });
  };
  auto lease = check_ok(acquire_lease());
  overwrite_rows(3min);
  EXPECT_EQ(read_counts(options), make_counts(0, kRowCount, 1));
  lease.reset();
  overwrite_rows(20s);
  EXPECT_EQ(get_error_code(read_counts(options)), ErrorCode::kSnapshotTooOld);
  EXPECT_EQ(get_error_code(acquire_lease()), ErrorCode::kSnapshotTooOld);
}

TEST_F(ClientScanTest, takes_a_new_snapshot_if_its_own_expires_before_the_first_row) {
  start_with_rows(1s);
  increment_rows(0, kRowCount);
  // The client stalls for several history windows between choosing the snapshot and reading it.
  SimulatedMachine& machine = get_simulation().get_machine("client");
  get_simulation().schedule_task(40us, [&] { machine.set_paused(true); });
  get_simulation().schedule_task(1900ms, [&] { machine.set_paused(false); });
  EXPECT_EQ(count_rows({.replica_preference = ReplicaPreference::kFollower}), kRowCount);
}

TEST_F(ClientScanTest, times_out_if_each_attempt_waits_longer_than_its_timeout) {
  client_options_.default_timeout = 3s;
  cluster_options_.tserver_count = 5;
  CreateTable definition = make_count_table(1);
  definition.replication_factor = 1;
  start_cluster(std::move(definition));
  const Snapshot snapshot{add_duration(increment_rows(0, kRowCount), 500ms)};
  // The leader waits for this write, which its disk does not store.
  find_leader(0).get_machine().set_disk_delay(1h);
  const WriteBatch batch = make_increments(0, kRowCount);
  check_ok(session_->submit_write(table_, {&batch, 1}, {}, [](const auto&) {}));
  get_simulation().run_for(600ms);
  std::optional<Result<ScanResult>> result;
  client_->collect_rows(table_, make_plan(), {snapshot},
                        [&](auto rows) { result = std::move(rows); });
  get_simulation().run_for(1min);
  ASSERT_TRUE(result);
  EXPECT_EQ(get_error_code(*result), ErrorCode::kTimedOut);
}

TEST_F(ClientScanTest, hedges_around_a_paused_server) {
  start_with_rows();
  SimulatedNode& leader = find_leader(0);
  EXPECT_EQ(count_rows({Snapshot{load_timestamp_}, ReplicaPreference::kFollower}), kRowCount);
  increment_rows(0, kRowCount);
  get_simulation().run_for(500ms);
  leader.get_machine().set_paused(true);
  const MonotonicTime start_time = get_time();
  EXPECT_EQ(count_rows({Snapshot{load_timestamp_}}), kRowCount);
  EXPECT_LT(get_time() - start_time, 400ms);
  EXPECT_GT(client_->get_statistics().hedged_tablet_count, 0);
}

TEST_F(ClientScanTest, reissues_no_large_call_to_a_leader_that_its_followers_reach) {
  constexpr size_t kServerCount = 10;
  constexpr int64_t kGroupCount = 100'000;
  cluster_options_.tserver_count = kServerCount;
  start_cluster(make_count_table(kServerCount));
  const Snapshot snapshot{increment_rows(0, kGroupCount)};
  const ScanPlan plan{
      .projections = {make_reference(kKeyColumn)}, .aggregates = {{}}, .is_aggregation = true};
  const auto set_responses_blocked = [&](bool is_blocked) {
    for (size_t index = 0; index < kServerCount / 2; ++index) {
      get_simulation().set_link_blocked(cluster_->get_tservers()[index].get_host_name(), "client",
                                        is_blocked);
    }
  };
  const uint64_t previous_count = client_->get_statistics().hedged_tablet_count;
  set_responses_blocked(true);
  get_simulation().schedule_task(3s, [&] { set_responses_blocked(false); });
  const ScanResult result = check_ok(collect_rows(plan, {snapshot}));
  size_t group_count = 0;
  for (const ColumnBatch& batch : result.batches) group_count += batch.row_count;
  EXPECT_EQ(group_count, kGroupCount);
  EXPECT_EQ(client_->get_statistics().hedged_tablet_count - previous_count, 0);
}

TEST_F(ClientScanTest, times_out_without_a_majority) {
  start_with_rows();
  for (size_t index = 0; index < 3; ++index)
    cluster_->get_tservers()[index].get_machine().cut_power();
  EXPECT_EQ(get_error_code(count_rows({.timeout = 3s})), ErrorCode::kTimedOut);
  EXPECT_EQ(get_error_code(count_rows()), ErrorCode::kTimedOut);
}

TEST_F(ClientScanTest, cancels_a_scan) {
  start_with_rows();
  EXPECT_EQ(get_error_code(run_operation<ScanResult>([&](auto on_result) {
              client_->cancel_operation(client_->collect_rows(table_, make_plan(), {}, on_result));
            })),
            ErrorCode::kCancelled);
}

TEST_F(ClientScanTest, stops_the_work_of_the_servers_when_a_scanner_is_destroyed) {
  start_with_rows();
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_executor_delay(50ms);
  const auto sum_metric = [&](std::string_view name) {
    double sum = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) sum += node.get_metric(name);
    return sum;
  };
  auto scanner = client_->open_scanner(table_, {.aggregates = {{}}, .is_aggregation = true},
                                       {Snapshot{load_timestamp_}});
  wait_until([&] { return sum_metric("nyala_running_scans") > 0; });
  scanner.reset();
  get_simulation().run_for(1s);
  EXPECT_GT(sum_metric("nyala_cancelled_scans_total"), 0);
  EXPECT_EQ(sum_metric("nyala_scanned_rows_total"), 0);
}

TEST_F(ClientScanTest, uses_a_latest_snapshot_only_on_confirmed_tablets) {
  start_with_rows();
  ScanPlan plan = make_plan();
  plan.filter = make_comparison(ExpressionKind::kEqual, make_reference(kKeyColumn), int64_t{7});
  const SnapshotTarget target{table_, &plan};
  const Snapshot snapshot = check_ok(run_operation<Snapshot>(
      [&](auto on_result) { client_->get_latest_snapshot({&target, 1}, on_result); }));
  EXPECT_EQ(check_ok(collect_rows(plan, {snapshot})).batches.size(), 1);
  EXPECT_EQ(get_error_code(read_counts({snapshot})), ErrorCode::kSnapshotNotConfirmed);
}

TEST_F(ClientScanTest, fails_a_stream_that_learns_of_a_dropped_range_after_its_first_rows) {
  CreateTable definition = make_count_table(1);
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(0, 100), make_range(100, 200)};
  // A leader that reaches no master would transfer its tablet to another replica.
  definition.replication_factor = 1;
  start_cluster(definition);
  increment_rows(0, 200);
  // The remaining tablet keeps the old schema version, and so serves the client's old routes.
  const std::string& master_host = cluster_->get_masters()[0].get_host_name();
  get_simulation().set_link_blocked(find_leader(0).get_host_name(), master_host, true);
  get_simulation().run_for(2 * cluster_options_.master.liveness_timeout);
  pb::TableChange change;
  *change.mutable_drop_range() = convert_to_message(make_range(100, 200));
  change_table(change);
  const Snapshot snapshot{increment_rows(0, 1)};

  get_simulation().set_link_blocked(master_host, "client", true);
  const auto scanner = client_->open_scanner(table_, make_plan(), {snapshot});
  Result<std::optional<ColumnBatch>> batch = check_ok(read_batch(*scanner));
  get_simulation().set_link_blocked(master_host, "client", false);
  while (batch && *batch) batch = read_batch(*scanner);
  EXPECT_EQ(get_error_code(batch), ErrorCode::kSnapshotTooOld);
  EXPECT_THAT(batch.error().message, testing::HasSubstr("its range was dropped"));
}

TEST_F(ClientScanTest, finds_a_range_that_its_handle_lacks) {
  CreateTable definition = make_count_table(2);
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(0, 100)};
  start_cluster(definition);
  const WriteBatch batch = make_increments(150, 151);
  EXPECT_EQ(get_error_code(session_->submit_write(table_, {&batch, 1}, {}, nullptr)),
            ErrorCode::kNotFound);
  add_range(100, 200);
  increment_rows(150, 151);

  restart_client();
  ScanPlan plan = make_plan();
  plan.filter = make_comparison(ExpressionKind::kEqual, make_reference(kKeyColumn), int64_t{150});
  EXPECT_EQ(check_ok(collect_rows(plan)).batches.size(), 1);
}

TEST_F(ClientScanTest, reads_a_leased_snapshot_after_a_range_is_added) {
  CreateTable definition = make_count_table(2);
  definition.partition_schema.range_key_index = 0;
  definition.ranges = {make_range(0, kRowCount / 2)};
  definition.history_window = 10s;
  start_cluster(definition);
  increment_rows(0, kRowCount / 2);
  const SnapshotTarget target{table_};
  const Snapshot snapshot = check_ok(run_operation<Snapshot>(
      [&](auto on_result) { client_->get_latest_snapshot({&target, 1}, on_result); }));
  const auto lease = client_->schedule_lease({table_}, snapshot.timestamp);
  get_simulation().run_for(30s);
  add_range(kRowCount / 2, kRowCount);
  overwrite_rows(1min);
  EXPECT_EQ(read_counts({snapshot}), make_counts(0, kRowCount / 2, 1));
}

TEST_F(ClientScanTest, parts_of_a_scan_cover_each_row_once) {
  start_with_rows();
  const auto parts = check_ok(split_scan(*table_, make_plan(), {load_timestamp_}, 4));
  EXPECT_EQ(parts.size(), 4);
  increment_rows(0, kRowCount);
  Counts counts;
  for (const std::string& encoded : parts) {
    restart_client();
    ScanPart part = check_ok(decode_scan_part(encoded));
    table_ = part.table;
    for (const ColumnBatch& batch : check_ok(collect_rows(part.plan, part.options)).batches) {
      add_rows(counts, batch);
    }
  }
  EXPECT_EQ(counts, make_counts(0, kRowCount, 1));
}

TEST_F(ClientScanTest, each_read_of_a_table_without_ranges_has_a_new_timestamp) {
  CreateTable definition = make_count_table(2);
  definition.partition_schema.range_key_index = 0;
  start_cluster(definition);
  restart_client();
  const Timestamp first_timestamp = get_latest_snapshot().timestamp;
  restart_client();
  const Timestamp scan_timestamp = check_ok(collect_rows(make_plan())).timestamp;
  EXPECT_GT(scan_timestamp, first_timestamp);
  EXPECT_GT(get_latest_snapshot().timestamp, scan_timestamp);
}

TEST_F(ClientScanTest, a_scan_that_selects_no_tablet_has_a_new_timestamp) {
  start_cluster(make_count_table(2));
  const Timestamp write_timestamp = increment_rows(0, 1);
  ScanPlan plan = make_plan();
  plan.keys.emplace();
  EXPECT_GT(check_ok(collect_rows(plan)).timestamp, write_timestamp);
}

TEST_F(ClientScanTest, a_scan_of_no_range_issues_its_chosen_timestamp) {
  CreateTable definition = make_count_table(2);
  definition.partition_schema.range_key_index = 0;
  start_cluster(definition);
  const Timestamp timestamp = add_duration(get_latest_snapshot().timestamp, 400ms);
  const ScanOptions options{.snapshot = Snapshot{timestamp}};
  EXPECT_THAT(check_ok(collect_rows(make_plan(), options)).batches, testing::IsEmpty());
  EXPECT_GT(get_latest_snapshot().timestamp, timestamp);
  const ScanOptions distant_options{.snapshot = Snapshot{add_duration(timestamp, 1h)}};
  EXPECT_EQ(get_error_code(collect_rows(make_plan(), distant_options)),
            ErrorCode::kInvalidArgument);
}

TEST_F(ClientScanTest, a_part_rejects_a_range_that_its_snapshot_did_not_confirm) {
  CreateTable definition = make_count_table(2);
  definition.partition_schema.range_key_index = 0;
  start_cluster(definition);
  add_range(0, kRowCount);
  increment_rows(0, kRowCount);
  restart_client();
  // The master names the timestamp voters, and is paused before it can confirm the routes.
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(true);
  get_simulation().schedule_task(100ms, [&] {
    cluster_->get_masters()[0].get_machine().set_paused(true);
    for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_paused(false);
  });
  const Snapshot snapshot = get_latest_snapshot();
  EXPECT_TRUE(snapshot.has_unconfirmed_table);
  cluster_->get_masters()[0].get_machine().set_paused(false);
  const auto parts = check_ok(split_scan(*table_, make_plan(), snapshot, 1));
  const ScanPart part = check_ok(decode_scan_part(parts.at(0)));
  EXPECT_EQ(get_error_code(collect_rows(part.plan, part.options)),
            ErrorCode::kSnapshotNotConfirmed);
}

TEST_F(ClientScanTest, cluster_check_reports_a_stopped_server) {
  client_options_.default_timeout = 5s;
  start_with_rows();
  get_simulation().run_for(1s);  // Every replica reports to the master.
  const TableCheck healthy = check_ok(check_cluster(*environment_, client_options_)).at(0);
  EXPECT_THAT(healthy.problems, testing::IsEmpty());
  EXPECT_EQ(healthy.row_count, kRowCount);

  find_leader(0).get_machine().kill_process();
  EXPECT_THAT(check_ok(check_cluster(*environment_, client_options_)).at(0).problems,
              testing::Contains(testing::HasSubstr("no checksum from")));
  EXPECT_EQ(get_error_code(check_cluster(*environment_, client_options_, {"absent"})),
            ErrorCode::kNotFound);
}

}  // namespace
}  // namespace nyala
