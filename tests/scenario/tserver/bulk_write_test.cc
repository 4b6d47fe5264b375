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

TEST_F(BulkWriteTest, small_write_passes_a_bulk_request_unless_it_has_its_tablet) {
  options_.simulation.max_executor_delay = 200us;
  start_cluster(/*tablet_count=*/8);
  std::map<const SimulatedNode*, std::vector<size_t>> indexes_by_leader;
  for (size_t index = 0; index < tablets_.size(); ++index) {
    indexes_by_leader[&find_leader(index)].push_back(index);
  }
  SimulatedNode& leader = *std::ranges::find_if(
      cluster_->get_tservers(), [&](auto& node) { return indexes_by_leader[&node].size() > 1; });
  const std::vector<size_t>& indexes = indexes_by_leader[&leader];
  // That delays the compression of the bulk write.
  leader.get_machine().set_executor_delay(100ms);
  std::vector<TabletWrite> writes{make_write(0, 800, /*text_bytes=*/1000, indexes[0]),
                                  make_write(1000, 40, /*text_bytes=*/4, indexes[0]),
                                  make_write(1000, 40, /*text_bytes=*/4, indexes[1])};
  const auto count_wal_bytes = [&] { return leader.get_metric("nyala_wal_written_bytes_total"); };
  const double initial_bytes = count_wal_bytes();
  std::map<size_t, Timestamp> timestamps;
  for (size_t index = 0; index < writes.size(); ++index) {
    send_call<WriteResponse>(leader, kWriteMethod, WriteRequest{kRequestTimeout, {writes[index]}},
                             [&, index](const Result<WriteResponse>& response) {
                               timestamps[index] = check_ok(response).results[0].commit_timestamp;
                             });
  }
  run_for(50ms);
  EXPECT_GT(count_wal_bytes(), initial_bytes);
  EXPECT_LT(count_wal_bytes(), initial_bytes + 50'000);
  ASSERT_TRUE(wait_until([&] { return timestamps.size() == writes.size(); }));
  EXPECT_TRUE(timestamps[0]);
  EXPECT_LT(timestamps[0], timestamps[1]);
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
