#include "exec/expression_builder.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

class IndexLookupTest : public ClientTest {
 protected:
  void SetUp() override {
    CreateTable definition = make_count_table(40);
    definition.schema.columns[1].is_indexed = true;
    client_options_.scan_chunk_bytes = 1000;
    client_options_.max_prefetch_bytes = 16'000;
    start_cluster(definition);
    increment_rows(0, 5000);
    increment_rows(7, 10);
  }

  Counts find_rows(int64_t count, const Snapshot& snapshot) {
    ScanPlan plan = make_plan();
    plan.filter = make_comparison(ExpressionKind::kEqual, plan.projections[1], count);
    Counts counts;
    const ScanResult result = check_ok(collect_rows(plan, {.snapshot = snapshot}));
    for (const ColumnBatch& batch : result.batches) add_rows(counts, batch);
    return counts;
  }
};

TEST_F(IndexLookupTest, small_result_takes_one_call_per_server) {
  const Snapshot snapshot = get_latest_snapshot();
  const uint64_t previous_call_count = client_->get_statistics().call_count;
  EXPECT_EQ(find_rows(2, snapshot), make_counts(7, 10, 2));
  EXPECT_EQ(client_->get_statistics().call_count - previous_call_count,
            cluster_options_.tserver_count);
}

TEST_F(IndexLookupTest, large_result_continues_as_a_stream) {
  Counts expected = make_counts(0, 7, 1);
  expected.merge(make_counts(10, 5000, 1));
  EXPECT_EQ(find_rows(1, get_latest_snapshot()), expected);
}

}  // namespace
}  // namespace nyala
