// The tablet server when memory, disk space or intact files run out.
#include "tserver/memory_budget.h"
#include "tserver_fixture.h"

namespace nyala {
namespace {

class OverloadTest : public TabletServerTest {
 protected:
  OverloadTest() { options_.tserver.memory_limit_bytes = kMinMemoryLimitBytes; }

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
  EXPECT_LT(write_large_rows(80'000), kMinMemoryLimitBytes);
  find_leader();
  EXPECT_TRUE(wait_until_replicas_agree(latest_snapshot_));
  EXPECT_EQ(scan_totals(find_follower(), latest_snapshot_), (Totals{80'000, 80'000}));
  EXPECT_GT(sum_metric("nyala_disk_bytes"), 3 * 1.5 * kMinMemoryLimitBytes);
  EXPECT_LT(sum_metric("nyala_memory_bytes"), 3 * kMinMemoryLimitBytes);
}

TEST_F(OverloadTest, slows_writers_down_when_flushes_are_slow) {
  options_.simulation.max_executor_delay = 100ms;
  options_.tserver.maintenance.poll_interval = 10ms;
  start_cluster(3);
  // The writes arrive at 50 MB/s, each from another client, and none is retried.
  int64_t applied_row_count = 0;
  int pending_count = 0;
  double max_memory_bytes = 0;
  const std::array leaders{&find_leader(0), &find_leader(1), &find_leader(2)};
  for (int64_t step = 0; step < 1200; ++step) {
    TabletWrite write = make_write(step * 300, 300, 1000, step % 3);
    write.identity.client_id = ClientId{static_cast<uint64_t>(step + 1)};
    ++pending_count;
    send_call<WriteResponse>(
        *leaders[step % 3], kWriteMethod, WriteRequest{kRequestTimeout, {write}},
        [&](const Result<WriteResponse>& response) {
          const TabletWriteResult result = check_ok(response).results.at(0);
          if (result.failure) {
            EXPECT_EQ(result.failure->error.code, ErrorCode::kResourceExhausted);
          }
          applied_row_count += std::ssize(result.outcomes);
          --pending_count;
        });
    run_for(2ms);
    max_memory_bytes =
        std::max(max_memory_bytes, leaders[step % 3]->get_metric("nyala_memory_bytes"));
  }
  ASSERT_TRUE(wait_until([&] { return pending_count == 0; }));
  EXPECT_LT(applied_row_count, 1200 * 100 / 2);
  EXPECT_LT(max_memory_bytes, kMinMemoryLimitBytes);
  const Timestamp timestamp = write_keys(-30, 30);
  for (const SimulatedNode& node : cluster_->get_tservers()) {
    EXPECT_EQ(wait_for_totals(node, timestamp),
              (Totals{applied_row_count + 30, applied_row_count + 30}));
  }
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

TEST_F(OverloadTest, refuses_writes_while_the_disk_is_full_and_recovers) {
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

TEST_F(OverloadTest, bounds_the_memory_of_a_follower_that_cannot_flush) {
  options_.tserver.maintenance.poll_interval = 10ms;
  start_cluster();
  SimulatedNode& follower = find_follower();
  // This load gives the WAL preallocated space, so the follower still receives committed entries.
  write_large_rows(30'000);
  follower.get_machine().set_disk_full(true);
  EXPECT_LT(write_large_rows(50'000), kMinMemoryLimitBytes);
  EXPECT_GT(follower.get_metric("nyala_apply_suspensions_total"), 0);

  follower.get_machine().set_disk_full(false);
  find_leader();
  ASSERT_TRUE(wait_until_replicas_agree(latest_snapshot_));
  EXPECT_EQ(scan_totals(follower, latest_snapshot_), (Totals{50'000, 80'000}));
}

TEST_F(OverloadTest, refuses_a_scan_that_needs_more_memory_than_the_limit_allows) {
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

}  // namespace
}  // namespace nyala
