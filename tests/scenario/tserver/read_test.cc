#include <gmock/gmock.h>

#include <numeric>

#include "exec/expression_builder.h"
#include "scenario/tserver/tserver_fixture.h"

namespace nyala {
namespace {

class ReadTest : public TabletServerTest {
 protected:
  /// Reads a row stream to its end, from the next server for each chunk, and calls `on_chunk`
  /// between chunks. Returns the sorted values of the first output column.
  std::vector<int64_t> stream_keys(
      const ScanPlan& plan, Timestamp timestamp, size_t target_bytes,
      const std::function<void()>& on_chunk = [] {}) {
    ReadChunkRequest request{make_scan(plan, timestamp), std::vector<std::string>(tablets_.size()),
                             target_bytes};
    std::vector<int64_t> keys;
    for (chunk_count_ = 0; !request.scan.tablets.empty(); ++chunk_count_) {
      const SimulatedNode& node = cluster_->get_tservers()[chunk_count_ % 3];
      const auto response = check_ok(run_call<ReadChunkResponse>(node, kReadChunkMethod, request));
      NYALA_CHECK(response.errors.empty(), "{}", response.errors.front().error);
      request.scan.tablets.clear();
      request.start_keys.clear();
      for (const TabletChunk& chunk : response.chunks) {
        for (const SharedBytes& batch : chunk.batches) {
          max_batch_bytes_ = std::max(max_batch_bytes_, batch.get_size());
          ByteReader reader(batch.get_view());
          keys.append_range(check_ok(read_column_batch(reader)).columns[0].get_int64_values());
        }
        if (!chunk.next_key) continue;
        request.scan.tablets.push_back(chunk.tablet_id);
        request.start_keys.push_back(*chunk.next_key);
      }
      on_chunk();
    }
    std::ranges::sort(keys);
    return keys;
  }

  ScanPlan make_row_plan() const {
    return {.projections = {make_column(kKeyColumn), make_column(kTextColumn)}};
  }

  Expression compare_key(ExpressionKind kind, int64_t key) const {
    return make_comparison(kind, make_column(kKeyColumn), key);
  }

  std::vector<TabletError> send_lease(Timestamp timestamp, Duration duration) {
    const SnapshotLeaseRequest request{kRequestTimeout, 1, timestamp, duration, tablets_};
    return check_ok(run_call<SnapshotLeaseResponse>(find_leader(), kSnapshotLeaseMethod, request))
        .errors;
  }

  size_t chunk_count_ = 0;
  size_t max_batch_bytes_ = 0;
};

std::vector<int64_t> make_keys(int64_t first_key, size_t key_count) {
  std::vector<int64_t> keys(key_count);
  std::ranges::iota(keys, first_key);
  return keys;
}

TEST_F(ReadTest, serves_every_past_snapshot_from_every_replica) {
  options_.simulation.injects_faults = true;
  options_.tserver.maintenance.flush_threshold_bytes = 20'000;
  start_cluster(4);
  std::vector<Timestamp> timestamps;
  for (int round = 1; round <= 10; ++round) {
    timestamps.push_back(write_keys(0, round * 300));
    run_for(200ms);
  }
  cluster_->get_simulation().set_fault_injection(false);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    for (int round = 1; round <= 10; ++round) {
      EXPECT_EQ(scan_totals(node, timestamps[round - 1]),
                (Totals{round * 300, 300 * round * (round + 1) / 2}));
    }
  }
  EXPECT_GT(sum_metric("nyala_flushes_total"), 0);
}

TEST_F(ReadTest, accounts_for_each_tablet_exactly_once) {
  start_cluster(6);
  write_keys(0, 100);
  std::vector<TabletId> covered_tablets;
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    ScanRequest request = make_scan(make_totals_plan());
    request.tablets.emplace_back(999);
    const ScanResponse response = check_ok(run_call<ScanResponse>(node, kScanMethod, request));
    covered_tablets.append_range(response.covered_tablets);
    std::vector<TabletId> named_tablets = response.covered_tablets;
    for (const TabletError& error : response.errors) {
      EXPECT_EQ(error.error.code,
                error.tablet_id == TabletId{999} ? ErrorCode::kNotFound : ErrorCode::kNotLeader);
      named_tablets.push_back(error.tablet_id);
    }
    EXPECT_THAT(named_tablets, testing::UnorderedElementsAreArray(request.tablets));
  }
  EXPECT_THAT(covered_tablets, testing::UnorderedElementsAreArray(tablets_));
}

TEST_F(ReadTest, reads_only_the_changed_blocks_of_a_repeated_aggregate) {
  constexpr std::string_view kHitMetric = "nyala_scan_cache_hit_rows_total";
  start_cluster();
  const Timestamp first_timestamp = write_keys(0, 1000);
  run_for(3s);
  const SimulatedNode& leader = find_leader();
  for (int round = 0; round < 3; ++round) EXPECT_EQ(scan_totals(leader), (Totals{1000, 1000}));
  EXPECT_EQ(leader.get_metric(kHitMetric), 1000);
  EXPECT_EQ(leader.get_metric("nyala_scanned_rows_total"), 2000);

  ScanPlan plan = make_totals_plan();
  plan.allows_scan_cache = false;
  EXPECT_EQ(scan_totals(leader, make_scan(plan)), (Totals{1000, 1000}));
  EXPECT_EQ(leader.get_metric(kHitMetric), 1000);

  write_keys(0, 1);
  for (int round = 0; round < 2; ++round) EXPECT_EQ(scan_totals(leader), (Totals{1000, 1001}));
  EXPECT_EQ(scan_totals(leader, first_timestamp), (Totals{1000, 1000}));
}

TEST_F(ReadTest, has_no_scan_cache_of_size_zero) {
  options_.tserver.scan_cache_bytes = 0;
  start_cluster();
  write_keys(0, 1000);
  run_for(3s);
  const SimulatedNode& leader = find_leader();
  for (int round = 0; round < 3; ++round) EXPECT_EQ(scan_totals(leader), (Totals{1000, 1000}));
  EXPECT_EQ(leader.get_metric("nyala_scanned_rows_total"), 3000);
}

TEST_F(ReadTest, a_follower_that_serves_a_scan_names_the_leader) {
  start_cluster();
  const ScanRequest request = make_scan(make_totals_plan(), write_keys(0, 10));
  EXPECT_TRUE(
      check_ok(run_call<ScanResponse>(find_leader(), kScanMethod, request)).other_leaders.empty());
  const auto response = check_ok(run_call<ScanResponse>(find_follower(), kScanMethod, request));
  EXPECT_EQ(response.other_leaders.at(0).address, find_leader().get_address());
}

TEST_F(ReadTest, rejects_a_snapshot_of_another_timestamp_tablet) {
  start_cluster();
  ScanRequest request = make_scan(make_totals_plan(), write_keys(0, 10));
  request.issued = {request.timestamp, TabletId{999}};
  EXPECT_EQ(scan_totals(find_leader(), request).error().code, ErrorCode::kSnapshotNotConfirmed);
}

TEST_F(ReadTest, does_not_serve_the_latest_snapshot_from_a_deposed_leader) {
  start_cluster();
  const SimulatedNode& old_leader = find_leader();
  set_isolated(old_leader, true);
  EXPECT_FALSE(scan_totals(old_leader));
  const Timestamp commit_timestamp = write_keys(0, 10);
  EXPECT_FALSE(scan_totals(old_leader));
  EXPECT_FALSE(scan_totals(old_leader, commit_timestamp));
}

TEST_F(ReadTest, rejects_invalid_requests_and_other_schema_versions) {
  start_cluster();
  const Timestamp timestamp = write_keys(0, 10);
  const auto get_error = [&](const std::function<void(ScanRequest&)>& change_request) {
    ScanRequest request = make_scan(make_totals_plan(), timestamp);
    change_request(request);
    return scan_totals(find_leader(), request).error().code;
  };
  EXPECT_EQ(get_error([&](auto& request) { request.tablets.push_back(tablets_[0]); }),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error([](auto& request) { request.timestamp = kMaxTimestamp; }),
            ErrorCode::kInvalidArgument);
  EXPECT_EQ(get_error([](auto& request) { --request.schema_version; }), ErrorCode::kSchemaMismatch);
  EXPECT_EQ(get_error([](auto& request) { ++request.schema_version; }), ErrorCode::kReplicaLagging);
  get_error([](auto& request) { request.plan = SharedBytes("malformed"); });
  EXPECT_EQ(sum_metric("nyala_running_scans"), 0);
  EXPECT_EQ(scan_totals(find_leader()), (Totals{10, 10}));
}

TEST_F(ReadTest, reads_only_the_listed_keys) {
  start_cluster(4);
  const Timestamp timestamp = write_keys(0, 2000);
  ScanPlan plan = make_totals_plan();
  plan.keys.emplace();
  for (int64_t key = 0; key < 4000; key += 2) append_key_column(plan.keys->emplace_back(), key);
  EXPECT_EQ(scan_totals(find_leader(), make_scan(plan, timestamp)), (Totals{1000, 1000}));
  plan.keys->resize(1);
  EXPECT_EQ(scan_totals(find_leader(), make_scan(plan, timestamp)), (Totals{1, 1}));
  plan.keys->clear();
  EXPECT_EQ(scan_totals(find_leader(), make_scan(plan, timestamp)), (Totals{0, 0}));
}

TEST_F(ReadTest, resumes_a_row_stream_on_any_replica_while_writes_continue) {
  options_.tserver.maintenance.flush_threshold_bytes = 50'000;
  start_cluster(3);
  const Timestamp timestamp = write_keys(0, 5000, 40);
  const auto write_more_keys = [&] { write_keys(random_.draw_below(10'000), 100); };
  EXPECT_EQ(stream_keys(make_row_plan(), timestamp, 10'000, write_more_keys), make_keys(0, 5000));
  EXPECT_GT(chunk_count_, 10);
  EXPECT_LT(chunk_count_, 40);
}

TEST_F(ReadTest, streams_key_ranges_and_key_lists) {
  start_cluster(2);
  const Timestamp timestamp = write_keys(0, 5000);
  ScanPlan plan = make_row_plan();
  const Expression middle_keys =
      make_predicate(ExpressionKind::kAnd, {compare_key(ExpressionKind::kGreaterOrEqual, 2000),
                                            compare_key(ExpressionKind::kLess, 3000)});
  plan.filter =
      make_predicate(ExpressionKind::kOr, {compare_key(ExpressionKind::kLess, 10), middle_keys});
  std::vector<int64_t> expected = make_keys(0, 10);
  expected.append_range(make_keys(2000, 1000));
  for (const size_t target_bytes : {1, 1000, 1'000'000}) {
    EXPECT_EQ(stream_keys(plan, timestamp, target_bytes), expected);
  }
  plan.keys.emplace();
  for (const int64_t key : make_keys(2900, 200)) append_key_column(plan.keys->emplace_back(), key);
  EXPECT_EQ(stream_keys(plan, timestamp, 200), make_keys(2900, 100));
}

TEST_F(ReadTest, keeps_chunks_small_when_rows_are_much_larger_than_estimated) {
  start_cluster();
  write_keys(0, 2000);
  Timestamp timestamp;
  for (int64_t key = 2000; key < 2200; key += 10) timestamp = write_keys(key, 10, 100'000);
  EXPECT_EQ(stream_keys(make_row_plan(), timestamp, 500'000), make_keys(0, 2200));
  EXPECT_LT(max_batch_bytes_, 5'000'000);
}

TEST_F(ReadTest, has_checksums_that_differ_between_snapshots) {
  start_cluster();
  const auto read_checksum = [&](Timestamp timestamp) {
    const ChecksumRequest request{kRequestTimeout, timestamp, tablets_};
    return check_ok(run_call<ChecksumResponse>(find_leader(), kChecksumMethod, request))
        .checksums.at(0);
  };
  const TabletChecksum first = read_checksum(write_keys(0, 1000));
  const TabletChecksum second = read_checksum(write_keys(500, 1));
  EXPECT_EQ(first.row_count, 1000);
  EXPECT_EQ(second.row_count, 1000);
  EXPECT_NE(first.checksum, second.checksum);
}

// With 8 threads, a checksum of 4 tablets adds 3 workers before it has its reservation.
TEST_F(ReadTest, computes_checksums_with_several_workers) {
  options_.simulation.executor_thread_count = 8;
  start_cluster(4);
  EXPECT_TRUE(wait_until_replicas_agree(write_keys(0, 1000)));
}

TEST_F(ReadTest, frees_the_history_of_an_idle_tablet_and_then_rejects_old_snapshots) {
  start_cluster(1, 5s);
  const Timestamp old_timestamp = write_keys(0, 100);
  write_keys(0, 100);
  run_for(1s);
  EXPECT_GT(sum_metric("nyala_history_bytes"), 0);
  ASSERT_TRUE(wait_until([&] { return sum_metric("nyala_history_bytes") == 0; }, 5min));
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    EXPECT_EQ(scan_totals(node, old_timestamp).error().code, ErrorCode::kSnapshotTooOld);
  }
  EXPECT_EQ(send_lease(old_timestamp, 60s).at(0).error.code, ErrorCode::kSnapshotTooOld);
}

TEST_F(ReadTest, serves_a_leased_snapshot_after_a_failover_until_its_client_stops_renewing) {
  options_.tserver.maintenance.flush_threshold_bytes = 20'000;
  start_cluster(1, 2s);
  const Timestamp timestamp = write_keys(0, 500);
  for (int round = 0; round < 20; ++round) {
    ASSERT_TRUE(send_lease(timestamp, 20s).empty());
    write_keys(0, 1000);
    if (round == 10) restart_node(find_leader());
    run_for(2s);
  }
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    EXPECT_EQ(scan_totals(node, timestamp), (Totals{500, 500}));
  }
  ASSERT_TRUE(wait_until([&] { return sum_metric("nyala_history_bytes") == 0; }, 5min));
  EXPECT_EQ(sum_metric("nyala_snapshot_leases"), 0);
  EXPECT_EQ(scan_totals(find_leader(), timestamp).error().code, ErrorCode::kSnapshotTooOld);
}

TEST_F(ReadTest, serves_a_range_partition_as_empty_before_its_first_write) {
  has_range_partition_ = true;
  start_cluster(1, 2s);
  const Timestamp first_write = write_keys(0, 100);
  EXPECT_EQ(scan_totals(find_leader(), first_write), (Totals{100, 100}));
  write_keys(0, 100);
  run_for(1min);
  for (SimulatedNode& node : cluster_->get_tservers()) restart_node(node);
  EXPECT_EQ(scan_totals(find_leader(), first_write).error().code, ErrorCode::kSnapshotTooOld);
  EXPECT_EQ(scan_totals(find_leader(), first_write - 1), (Totals{0, 0}));
  EXPECT_TRUE(send_lease(first_write - 1, 60s).empty());
  EXPECT_TRUE(stream_keys(make_row_plan(), first_write - 1, 1000).empty());
}

TEST_F(ReadTest, holds_a_response_briefly_for_the_reads_that_arrived_with_it) {
  options_.simulation.max_network_delay = 10us;
  options_.simulation.max_executor_delay = 10us;
  start_cluster(6);
  const Timestamp timestamp = write_keys(0, 600);
  const SimulatedNode& node = find_leader();
  const ScanRequest request = make_scan(make_totals_plan(), timestamp);
  check_ok(scan_totals(node, request));
  const auto measure_latency = [&](const ScanRequest& companion) {
    run_for(1ms);
    const MonotonicTime start_time = cluster_->get_simulation().get_time();
    send_call<ScanResponse>(node, kScanMethod, companion, [](const auto&) {});
    EXPECT_EQ(scan_totals(node, request), (Totals{600, 600}));
    return cluster_->get_simulation().get_time() - start_time;
  };
  EXPECT_LT(measure_latency(request), 1ms);
  ScanRequest invalid_request = request;
  invalid_request.plan = SharedBytes(std::string("?"));
  EXPECT_LT(measure_latency(invalid_request), 1ms);
  // The server cannot make a later snapshot safe.
  set_isolated(node, true);
  const Duration latency =
      measure_latency(make_scan(make_totals_plan(), add_duration(timestamp, 400ms)));
  EXPECT_GE(latency, 2ms);
  EXPECT_LT(latency, 3ms);
}

TEST_F(ReadTest, repeats_a_sample_of_the_scans_on_its_followers) {
  start_cluster(6);
  write_keys(0, 600);
  SimulatedNode& node = find_leader();
  const auto latest =
      check_ok(run_call<ScanResponse>(node, kScanMethod, make_scan(make_totals_plan())));
  ScanPlan plan = make_totals_plan();
  plan.allows_scan_cache = false;
  ScanRequest request = make_scan(plan, latest.snapshot);
  request.tablets = latest.covered_tablets;
  const double initial_row_count = node.get_metric("nyala_scanned_rows_total");
  constexpr int kScanCount = 300;
  for (int count = 0; count < kScanCount; ++count, run_for(10ms)) {
    check_ok(run_call<ScanResponse>(node, kScanMethod, request));
  }
  const double warming_count = node.get_metric("nyala_warming_scans_total");
  EXPECT_GE(warming_count, 1);
  EXPECT_LE(warming_count, 4);
  EXPECT_GT(node.get_metric("nyala_scanned_rows_total"), (kScanCount + 1) * initial_row_count);
}

TEST_F(ReadTest, repeats_no_scan_with_a_large_plan) {
  start_cluster(6);
  const Timestamp timestamp = write_keys(0, 600);
  ScanPlan plan = make_totals_plan();
  plan.filter = Expression{.kind = ExpressionKind::kIn,
                           .type = {TypeKind::kBoolean},
                           .arguments = {make_column(kCountColumn)}};
  for (int64_t index = 0; index < 10'000; ++index) plan.filter->values.emplace_back(index << 48);
  const ScanRequest request = make_scan(plan, timestamp);
  SimulatedNode& node = find_leader();
  for (int count = 0; count < 300; ++count, run_for(10ms)) {
    check_ok(run_call<ScanResponse>(node, kScanMethod, request));
  }
  EXPECT_EQ(node.get_metric("nyala_warming_scans_total"), 0);
}

TEST_F(ReadTest, abandons_a_scan_whose_client_has_disconnected) {
  options_.simulation.max_executor_delay = 50ms;
  start_cluster();
  const Timestamp timestamp = write_keys(0, 1000);
  const SimulatedNode& leader = find_leader();
  send_call<ScanResponse>(leader, kScanMethod, make_scan(make_totals_plan(), timestamp),
                          [](const auto&) {});
  ASSERT_TRUE(wait_until([&] { return leader.get_metric("nyala_running_scans") == 1; }));
  rpc_client_->close_connection(leader.get_address());
  ASSERT_TRUE(wait_until([&] { return leader.get_metric("nyala_running_scans") == 0; }));
  EXPECT_EQ(leader.get_metric("nyala_cancelled_scans_total"), 1);
  EXPECT_EQ(leader.get_metric("nyala_scanned_rows_total"), 0);
}

}  // namespace
}  // namespace nyala
