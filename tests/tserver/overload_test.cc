// The tablet server when memory, disk space or intact files run out.
#include "tserver/memory_budget.h"
#include "tserver_fixture.h"

namespace nyala {
namespace {

class OverloadTest : public TabletServerTest {
 protected:
  OverloadTest() { options_.tserver.memory_limit_bytes = kMinMemoryLimitBytes; }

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
  // The follower can still append, because its WAL recycles the segments that this load creates.
  write_large_rows(30'000);
  follower.get_machine().set_disk_full(true);
  EXPECT_LT(write_large_rows(50'000), kMinMemoryLimitBytes);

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
  for (int attempt = 0; !scan_totals(follower, timestamp); ++attempt) {
    ASSERT_LT(attempt, 100);
    run_for(100ms);
  }
  for (int count = 0; count < 20; ++count)
    ASSERT_TRUE(follower.get_machine().corrupt_file(".flush"));

  const auto response = check_ok(run_call<ChecksumResponse>(
      follower, kChecksumMethod, ChecksumRequest{kRequestTimeout, timestamp, tablets_}));
  EXPECT_EQ(response.errors.at(0).error.code, ErrorCode::kUnavailable);
  EXPECT_TRUE(wait_until_replicas_agree(timestamp));
}

}  // namespace
}  // namespace nyala
