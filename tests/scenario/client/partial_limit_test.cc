// A scan of first rows asks each server for its share of them, and again if that was too little.
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

constexpr int64_t kRowCount = 2400;
constexpr int64_t kLimit = 150;

class PartialLimitTest : public ClientTest {
 protected:
  void SetUp() override {
    start_cluster(make_count_table(12));
    increment_rows(0, kRowCount);
  }

  /// Returns the rows with the greatest counts and then the least keys, and sets call_count_.
  Counts read_first_rows() {
    ScanPlan plan = make_plan();
    plan.sort_keys = {{1, /*is_descending=*/true}, {0}};
    plan.limit = kLimit;
    const Snapshot snapshot = get_latest_snapshot();
    const uint64_t initial_count = client_->get_statistics().call_count;
    Counts counts;
    for (const ColumnBatch& batch : check_ok(collect_rows(plan, {.snapshot = snapshot})).batches)
      add_rows(counts, batch);
    call_count_ = client_->get_statistics().call_count - initial_count;
    return counts;
  }

  uint64_t call_count_ = 0;
};

TEST_F(PartialLimitTest, evenly_spread_rows_take_one_round) {
  EXPECT_EQ(read_first_rows(), make_counts(0, kLimit, 1));
  EXPECT_EQ(call_count_, cluster_options_.tserver_count);
}

TEST_F(PartialLimitTest, first_rows_of_one_tablet_take_a_second_round) {
  Counts expected;
  std::vector<WriteBatch> increments;
  for (const auto& [key, count] :
       check_ok(read_counts({.end_tablet = {table_->tablets[1].origin_id}}))) {
    increments.push_back(make_increments(key, key + 1));
    if (std::ssize(expected) < kLimit) expected[key] = 2;
  }
  ASSERT_EQ(expected.size(), kLimit);
  ASSERT_FALSE(write_batches(increments).error);
  EXPECT_EQ(read_first_rows(), expected);
  EXPECT_EQ(call_count_, 2 * cluster_options_.tserver_count);
}

}  // namespace
}  // namespace nyala
