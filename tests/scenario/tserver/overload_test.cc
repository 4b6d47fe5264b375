// The tablet server when memory, disk space or intact files run out.
#include "scenario/tserver/tserver_fixture.h"
#include "tserver/flow/memory_budget.h"

namespace nyala {
namespace {

class OverloadTest : public TabletServerTest {
 protected:
  OverloadTest() { options_.tserver.memory_limit_bytes = kMinAccountedLimitBytes; }

  /// Repeats the scan while `node` is starting or lagging.
  Result<Totals> wait_for_totals(const SimulatedNode& node, Timestamp timestamp) {
    Result<Totals> totals = scan_totals(node, timestamp);
    for (int attempt = 0; attempt < 100 && !totals; ++attempt) {
      run_for(100ms);
      totals = scan_totals(node, timestamp);
    }
    return totals;
  }

  /// Writes new rows of 1 kB, and returns the most memory that a server used meanwhile.
  double write_large_rows(int64_t row_count) {
    double max_memory_bytes = 0;
    for (int64_t key = 0; key < row_count; key += 400) {
      write_keys(key, 400, 1000);
      for (const SimulatedNode& node : cluster_->get_tservers()) {
        max_memory_bytes = std::max(max_memory_bytes, node.get_metric("nyala_memory_bytes"));
      }
    }
    return max_memory_bytes;
  }
};

TEST_F(OverloadTest, stores_and_scans_more_data_than_fits_in_memory) {
  options_.tserver.maintenance.poll_interval = 10ms;
  start_cluster(2);
  EXPECT_LT(write_large_rows(80'000), kMinAccountedLimitBytes);
  find_leader();
  EXPECT_TRUE(wait_until_replicas_agree(latest_snapshot_));
  EXPECT_EQ(scan_totals(find_follower(), latest_snapshot_), (Totals{80'000, 80'000}));
  EXPECT_GT(sum_metric("nyala_disk_bytes"), 3 * 1.5 * kMinAccountedLimitBytes);
  EXPECT_LT(sum_metric("nyala_memory_bytes"), 3 * kMinAccountedLimitBytes);
}

// Tablets apply in parallel, but flush one at a time, so a slow executor limits only the flushes.
TEST_F(OverloadTest, slows_writers_down_when_flushes_are_slow) {
  constexpr size_t kTabletCount = 24;
  constexpr uint64_t kWriteCount = 3000;
  constexpr int64_t kRowsPerWrite = 30;
  constexpr int64_t kKeysPerWrite = kRowsPerWrite * kTabletCount;
  options_.simulation.max_executor_delay = 100ms;
  options_.tserver.maintenance.poll_interval = 10ms;
  start_cluster(kTabletCount);
  ASSERT_TRUE(
      wait_until([&] { return sum_metric("nyala_tablet_replicas") == 3 * kTabletCount; }, 5min));
  // The writes are not retried, so the leaderships must first return to their preferred servers.
  run_for(20s);
  std::vector<const SimulatedNode*> leaders;
  for (size_t index = 0; index < kTabletCount; ++index) leaders.push_back(&find_leader(index));

  int64_t row_count = 0;
  int pending_count = 0;
  const auto count_rows = [&](const Result<WriteResponse>& response) {
    const TabletWriteResult result = check_ok(response).results.at(0);
    if (result.failure) {
      EXPECT_EQ(result.failure->error.code, ErrorCode::kResourceExhausted)
          << result.failure->error.message;
    }
    row_count += std::ssize(result.outcomes);
    --pending_count;
  };
  // The writes arrive at 15 MB/s, each from another client, and none is retried.
  for (uint64_t step = 1; step <= kWriteCount; ++step, run_for(2ms)) {
    const size_t index = step % kTabletCount;
    TabletWrite write = make_write(step * kKeysPerWrite, kKeysPerWrite, 1000, index);
    write.identity.client_id = ClientId{step + 1};
    ++pending_count;
    send_call<WriteResponse>(*leaders[index], kWriteMethod, WriteRequest{kRequestTimeout, {write}},
                             count_rows);
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      ASSERT_LT(node.get_metric("nyala_memory_bytes"), kMinAccountedLimitBytes);
    }
  }
  ASSERT_TRUE(wait_until([&] { return pending_count == 0; }));
  EXPECT_GT(row_count, 0);
  EXPECT_LT(row_count, kWriteCount * kRowsPerWrite / 2);
  EXPECT_GT(sum_metric("nyala_throttled_writes_total"), 0);
  EXPECT_GT(sum_metric("nyala_rejected_writes_total"), 0);
  const Timestamp timestamp = write_keys(0, 100);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    EXPECT_EQ(wait_for_totals(node, timestamp), (Totals{row_count + 100, row_count + 100}));
  }
}

TEST_F(OverloadTest, slows_the_leader_down_for_a_follower_whose_maintenance_is_rate_limited) {
  constexpr uint64_t kBytesPerSecond = 2 << 20;
  start_cluster();
  SimulatedNode& follower = find_follower();
  follower.get_machine().kill_process();
  cluster_->get_tserver_options().maintenance.max_bytes_per_second = kBytesPerSecond;
  check_ok(follower.start_server());
  // A server reports no pressure while it recovers from a restart.
  run_for(10s);
  int64_t row_count = 0;
  for (; find_leader().get_metric("nyala_write_pressure") < 0.9; row_count += 400) {
    ASSERT_LT(row_count, 200'000);
    write_keys(row_count, 400, 1000);
    run_for(50ms);
  }
  EXPECT_NE(&find_leader(), &follower);
  EXPECT_EQ(follower.get_metric("nyala_apply_suspensions_total"), 0);
  EXPECT_LT(follower.get_metric("nyala_memory_bytes"), kMinAccountedLimitBytes);
  EXPECT_EQ(find_leader().get_metric("nyala_rejected_writes_total"), 0);

  ASSERT_TRUE(
      wait_until([&] { return sum_metric("nyala_write_pressure") < kThrottlePressure; }, 5min));
  EXPECT_EQ(wait_for_totals(follower, write_keys(0, 1)), (Totals{row_count, row_count + 1}));
}

TEST_F(OverloadTest, a_delay_is_bounded_by_the_deadline_and_does_not_use_up_the_timeout) {
  options_.tserver.maintenance.max_bytes_per_second = 1 << 20;
  start_cluster();
  const SimulatedNode& leader = find_leader();
  int64_t row_count = 0;
  for (; leader.get_metric("nyala_write_pressure") < 0.9; row_count += 50) {
    write_keys(row_count, 50, 1000);
  }
  // The next request waits for as long as this one takes at the admitted rate.
  write_keys(row_count, 1000, 1000);
  row_count += 1000;
  WriteRequest request{.timeout = 20ms, .writes = {make_write(row_count, 1)}, .max_delay = 40ms};
  const MonotonicTime start_time = cluster_->get_simulation().get_time();
  const auto rejected = check_ok(run_call<WriteResponse>(leader, kWriteMethod, request));
  EXPECT_EQ(rejected.results[0].failure.value().error.code, ErrorCode::kResourceExhausted);
  EXPECT_LT(cluster_->get_simulation().get_time() - start_time, 5ms);

  request.max_delay = 1s;
  const auto delayed = check_ok(run_call<WriteResponse>(leader, kWriteMethod, request));
  EXPECT_EQ(delayed.results[0].status, WriteStatus::kApplied);
  EXPECT_GT(cluster_->get_simulation().get_time() - start_time, 2 * request.timeout);
}

TEST_F(OverloadTest, admits_writes_evenly_between_rate_limited_flushes) {
  options_.tserver.maintenance.max_bytes_per_second = 1 << 20;
  start_cluster();
  int64_t row_count = 0;
  const auto get_flush_count = [&] { return find_leader().get_metric("nyala_flushes_total"); };
  for (; get_flush_count() < 3; row_count += 50) write_keys(row_count, 50, 1000);
  // One flush releases nearly the whole buffer, yet the pressure stays where it limits the writer.
  for (; get_flush_count() < 4; row_count += 50) {
    write_keys(row_count, 50, 1000);
    ASSERT_GT(find_leader().get_metric("nyala_write_pressure"), kThrottlePressure);
  }
  EXPECT_EQ(sum_metric("nyala_rejected_writes_total"), 0);
  EXPECT_EQ(scan_totals(find_leader()), (Totals{row_count, row_count}));
}

TEST_F(OverloadTest, examines_few_tablets_after_each_flush) {
  constexpr size_t kTabletCount = 400;
  options_.tserver.maintenance.max_unflushed_age = 1s;
  options_.tserver.maintenance.poll_interval = 10s;
  start_cluster(kTabletCount);
  ASSERT_TRUE(
      wait_until([&] { return sum_metric("nyala_tablet_replicas") == 3 * kTabletCount; }, 5min));
  write_keys(0, 10 * kTabletCount);
  ASSERT_TRUE(
      wait_until([&] { return sum_metric("nyala_flushes_total") >= 3 * kTabletCount; }, 5min));
  EXPECT_LT(sum_metric("nyala_maintenance_examinations_total") / sum_metric("nyala_flushes_total"),
            kTabletCount / 8);
}

TEST_F(OverloadTest, bounds_the_history_of_a_hot_row) {
  start_cluster(1, 2s);
  std::vector<double> history_bytes;
  for (int round = 0; round < 6; ++round) {
    double max_bytes = 0;
    for (int step = 0; step < 400; ++step) {
      write_keys(0, 1, 50'000);
      run_for(20ms);
      max_bytes =
          std::max(max_bytes, cluster_->get_tservers()[0].get_metric("nyala_history_bytes"));
    }
    history_bytes.push_back(max_bytes);
  }
  EXPECT_LT(history_bytes.back(), 1.5 * history_bytes[1]);
  EXPECT_EQ(scan_totals(find_leader()), (Totals{1, 2400}));
}

TEST_F(OverloadTest, rejects_writes_while_the_disk_is_full_and_recovers) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  start_cluster();
  write_keys(0, 100);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_full(true);
  ASSERT_TRUE(wait_until([&] { return sum_metric("nyala_disk_full") == 3; }));
  const TabletWrite write = make_write(0, 100);
  EXPECT_EQ(send_write(find_leader(), write).failure->error.code, ErrorCode::kDiskFull);
  EXPECT_EQ(scan_totals(find_leader()), (Totals{100, 100}));

  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().set_disk_full(false);
  EXPECT_EQ(deliver_write(write).status, WriteStatus::kApplied);
  EXPECT_EQ(scan_totals(find_leader()), (Totals{100, 200}));
}

TEST_F(OverloadTest, recovers_without_a_copy_after_every_server_has_had_file_errors) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  start_cluster();
  int64_t write_count = 0;
  for (const ErrorCode code : {ErrorCode::kResourceExhausted, ErrorCode::kIoError}) {
    write_keys(0, 100);
    run_for(5s);
    // The restart empties the caches, so that the write has to read files.
    for (SimulatedNode& node : cluster_->get_tservers()) restart_node(node);
    find_leader();
    for (SimulatedNode& node : cluster_->get_tservers())
      node.get_machine().set_file_errors(code, 0.7);
    const TabletWrite write = make_write(0, 100);
    send_write(cluster_->get_tservers().front(), write);
    for (SimulatedNode& node : cluster_->get_tservers()) std::ignore = scan_totals(node);
    run_for(3s);
    for (SimulatedNode& node : cluster_->get_tservers())
      node.get_machine().set_file_errors(code, 0);
    deliver_write(write);
    write_count += 2;
    EXPECT_EQ(scan_totals(find_leader()), (Totals{100, 100 * write_count}));
    ASSERT_TRUE(wait_until_replicas_agree(latest_snapshot_));
    EXPECT_GT(sum_metric("nyala_wal_failed_writes_total"), 0);
    EXPECT_EQ(sum_metric("nyala_copy_sent_bytes_total"), 0);
  }
}

TEST_F(OverloadTest, bounds_the_memory_of_a_follower_that_cannot_flush) {
  options_.tserver.maintenance.poll_interval = 10ms;
  start_cluster();
  SimulatedNode& follower = find_follower();
  write_large_rows(30'000);
  // A full server gets no more entries, so these have to be in its log, and unapplied, before.
  follower.get_machine().set_executor_delay(2s);
  EXPECT_LT(write_large_rows(50'000), kMinAccountedLimitBytes);
  follower.get_machine().set_executor_delay({});
  follower.get_machine().set_disk_full(true);
  for (size_t count = 0; count < 1000; ++count, run_for(10ms)) {
    ASSERT_LT(follower.get_metric("nyala_memory_bytes"), kMinAccountedLimitBytes);
  }
  EXPECT_GT(follower.get_metric("nyala_apply_suspensions_total"), 0);
  EXPECT_LT(write_large_rows(50'000), kMinAccountedLimitBytes);

  follower.get_machine().set_disk_full(false);
  find_leader();
  ASSERT_TRUE(wait_until_replicas_agree(latest_snapshot_));
  EXPECT_EQ(scan_totals(follower, latest_snapshot_), (Totals{50'000, 130'000}));
}

TEST_F(OverloadTest, rejects_a_scan_that_needs_more_memory_than_the_limit_allows) {
  start_cluster();
  write_large_rows(20'000);
  const ScanPlan plan{.projections = {make_column(kTextColumn)}, .is_aggregation = true};
  EXPECT_EQ(run_call<ScanResponse>(find_leader(), kScanMethod, make_scan(plan)).error().code,
            ErrorCode::kLimitExceeded);
  run_for(1s);
  EXPECT_EQ(sum_metric("nyala_scan_memory_bytes"), 0);
  EXPECT_EQ(scan_totals(find_leader()), (Totals{20'000, 20'000}));
}

TEST_F(OverloadTest, rebuilds_a_replica_with_a_corrupt_block) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  start_cluster();
  const Timestamp timestamp = write_keys(0, 1000, 200);
  ASSERT_TRUE(wait_until([&] { return sum_metric("nyala_flushes_total") >= 3; }));
  SimulatedNode& follower = find_follower();
  // The restart empties the block cache.
  restart_node(follower);
  ASSERT_EQ(wait_for_totals(follower, timestamp), (Totals{1000, 1000}));
  for (int count = 0; count < 20; ++count)
    ASSERT_TRUE(follower.get_machine().corrupt_file(".flush"));

  const auto response = check_ok(run_call<ChecksumResponse>(
      follower, kChecksumMethod, ChecksumRequest{kRequestTimeout, timestamp, tablets_}));
  EXPECT_EQ(response.errors.at(0).error.code, ErrorCode::kUnavailable);
  EXPECT_TRUE(wait_until_replicas_agree(timestamp));
}

TEST_F(OverloadTest, scrub_finds_damage_that_no_read_reaches) {
  options_.tserver.maintenance.max_unflushed_age = 1s;
  options_.tserver.maintenance.scrub_interval = 10s;
  start_cluster();
  const Timestamp timestamp = write_keys(0, 1000, 200);
  ASSERT_TRUE(wait_until([&] { return sum_metric("nyala_flushes_total") >= 3; }));
  SimulatedNode& follower = find_follower();
  for (int count = 0; count < 20; ++count) {
    ASSERT_TRUE(follower.get_machine().corrupt_file(".flush"));
  }
  EXPECT_TRUE(wait_until([&] { return sum_metric("nyala_copy_sent_bytes_total") > 0; }));
  EXPECT_TRUE(wait_until_replicas_agree(timestamp));
}

}  // namespace
}  // namespace nyala
