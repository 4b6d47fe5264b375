// Small requests beside the large writes of a load.
#include "scenario/tserver/tserver_fixture.h"

namespace nyala {
namespace {

class BulkWriteTest : public TabletServerTest {
 protected:
  static constexpr int64_t kBulkRowCount = 100;
  static constexpr int kRoundCount = 30;
  /// A few tasks at the priority of writes. One heavy task in five waits 100 times as long as they.
  static constexpr Duration kMaxLatency = 60ms;

  BulkWriteTest() { options_.simulation.max_executor_delay = 10ms; }

  /// Returns once the write is in the log.
  void start_bulk_write(const SimulatedNode& leader, int64_t first_key) {
    // Bulk entries are heavy work only after a light read.
    check_ok(scan_totals(leader));
    const double written_bytes = leader.get_metric("nyala_wal_written_bytes_total");
    TabletWrite write = make_write(first_key, kBulkRowCount, /*text_bytes=*/1000);
    write.identity.client_id = ClientId{1000 + static_cast<uint64_t>(first_key)};
    send_call<WriteResponse>(leader, kWriteMethod, WriteRequest{kRequestTimeout, {write}},
                             [](const Result<WriteResponse>& response) { check_ok(response); });
    ASSERT_TRUE(wait_until([&] {
      return leader.get_metric("nyala_wal_written_bytes_total") > written_bytes + 50'000;
    }));
  }

  MonotonicTime get_time() { return cluster_->get_simulation().get_time(); }
};

TEST_F(BulkWriteTest, small_write_does_not_wait_for_the_heavy_queue) {
  start_cluster();
  const SimulatedNode& leader = find_leader();
  for (int round = 0; round < kRoundCount; ++round) {
    start_bulk_write(leader, round * kBulkRowCount);
    const MonotonicTime start_time = get_time();
    EXPECT_EQ(send_write(leader, make_write(-1, 1)).status, WriteStatus::kApplied);
    EXPECT_LT(get_time() - start_time, kMaxLatency);
  }
}

TEST_F(BulkWriteTest, read_does_not_wait_for_the_heavy_queue) {
  start_cluster();
  const SimulatedNode& leader = find_leader();
  for (int round = 0; round < kRoundCount; ++round) {
    start_bulk_write(leader, round * kBulkRowCount);
    const MonotonicTime start_time = get_time();
    EXPECT_EQ(check_ok(scan_totals(leader)).row_count, (round + 1) * kBulkRowCount);
    EXPECT_LT(get_time() - start_time, kMaxLatency);
  }
}

}  // namespace
}  // namespace nyala
