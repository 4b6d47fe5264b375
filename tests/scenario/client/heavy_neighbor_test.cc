// Small requests beside heavy queries, on links of a limited rate.
#include <gtest/gtest.h>

#include "exec/expression_builder.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr Type kInteger{TypeKind::kInt64};

class HeavyNeighborTest : public ClientTest {
 protected:
  static constexpr int64_t kRowCount = 1'000'000;

  void load_table() {
    cluster_options_.tserver_count = 3;
    start_cluster(make_count_table(3));
    for (int64_t key = 0; key < kRowCount; key += 50'000) increment_rows(key, key + 50'000);
    get_simulation().run_for(2s);
    for (SimulatedNode& node : cluster_->get_tservers()) {
      get_simulation().set_bandwidth(node.get_host_name(), /*bytes_per_second=*/20e6);
    }
    for (int count = 0; count < 20; ++count) send_small_requests();
  }

  /// Its values are too sparse for a bitmap, and are exchanged between the servers.
  ScanPlan make_distinct_count() const {
    const Expression value = make_operation(ExpressionKind::kMultiply, kInteger,
                                            {make_column_reference(table_->schema.columns[0]),
                                             make_constant(kInteger, int64_t{1'000'000'000'039})});
    return {.aggregates = {{AggregateKind::kCountDistinct, value}}, .is_aggregation = true};
  }

  /// Reads all rows of `plan` in the background.
  void start_scan(ScanPlan plan) {
    ++running_count_;
    read_batches(*scanners_.emplace_back(client_->open_scanner(table_, std::move(plan), {})));
  }

  /// Writes to every tablet, and scans those rows.
  void send_small_requests() {
    increment_rows(0, 20);
    ScanPlan plan = make_plan();
    plan.filter = make_comparison(ExpressionKind::kLess, plan.projections[0], int64_t{20});
    check_ok(collect_rows(plan));
  }

  /// Repeats them until the scans have ended, which the links allow in 0.6 to 1 s.
  void check_small_requests() {
    const MonotonicTime deadline = get_time() + 1500ms;
    while (running_count_ != 0) {
      const MonotonicTime start_time = get_time();
      send_small_requests();
      EXPECT_LT(get_time() - start_time, 150ms);
    }
    EXPECT_LT(get_time(), deadline);
  }

  size_t running_count_ = 0;
  std::vector<ColumnBatch> batches_;

 private:
  void read_batches(Scanner& scanner) {
    scanner.read_batch([this, &scanner](Result<std::optional<ColumnBatch>> result) {
      std::optional<ColumnBatch> batch = check_ok(std::move(result));
      if (!batch) return static_cast<void>(--running_count_);
      batches_.push_back(*std::move(batch));
      read_batches(scanner);
    });
  }

  std::vector<std::unique_ptr<Scanner>> scanners_;
};

TEST_F(HeavyNeighborTest, exchange_leaves_the_queues_of_links_short) {
  load_table();
  for (int count = 0; count < 3; ++count) start_scan(make_distinct_count());
  check_small_requests();
  ASSERT_EQ(batches_.size(), 3);
  for (const ColumnBatch& batch : batches_) EXPECT_EQ(batch.columns[0].get_int64(0), kRowCount);
}

TEST_F(HeavyNeighborTest, background_exchange_is_compressed) {
  load_table();
  ScanPlan plan = make_distinct_count();
  plan.aggregates[0].argument->arguments[1] = make_constant(kInteger, int64_t{1} << 40);
  for (SimulatedNode& node : cluster_->get_tservers()) node.get_machine().take_usage();
  start_scan(plan);
  check_small_requests();
  EXPECT_EQ(batches_.at(0).columns[0].get_int64(0), kRowCount);
  uint64_t sent_bytes = 0;
  for (SimulatedNode& node : cluster_->get_tservers()) {
    sent_bytes += node.get_machine().take_usage().sent_bytes;
  }
  // Two thirds of the values go to another server.
  EXPECT_LT(sent_bytes, kRowCount * sizeof(int64_t) * 2 / 3 * 0.6);
}

TEST_F(HeavyNeighborTest, row_stream_leaves_the_queues_of_links_short) {
  load_table();
  ScanPlan plan = make_plan();
  plan.projections.resize(4, *make_distinct_count().aggregates[0].argument);
  start_scan(plan);
  check_small_requests();
  size_t row_count = 0;
  for (const ColumnBatch& batch : batches_) row_count += batch.row_count;
  EXPECT_EQ(row_count, kRowCount);
}

}  // namespace
}  // namespace nyala
