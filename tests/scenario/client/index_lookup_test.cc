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
    cluster_options_.tserver.maintenance.max_unflushed_age = 1s;
    start_cluster(definition);
    increment_rows(0, 5000);
    increment_rows(7, 10);
  }

  Counts find_rows(int64_t count, const Snapshot& snapshot,
                   ReplicaPreference preference = ReplicaPreference::kLeader) {
    ScanPlan plan = make_plan();
    plan.filter = make_comparison(ExpressionKind::kEqual, plan.projections[1], count);
    Counts counts;
    const ScanResult result =
        check_ok(collect_rows(plan, {.snapshot = snapshot, .replica_preference = preference}));
    for (const ColumnBatch& batch : result.batches) add_rows(counts, batch);
    return counts;
  }

  /// Empties the block caches.
  void restart_servers() {
    get_simulation().run_for(10s);
    for (SimulatedNode& node : cluster_->get_tservers()) {
      node.get_machine().cut_power();
      check_ok(node.start_server());
    }
    get_simulation().run_for(10s);
  }

  double count_loads() {
    double count = 0;
    for (const SimulatedNode& node : cluster_->get_tservers()) {
      count += node.get_metric("nyala_storage_page_loads_total") +
               node.get_metric("nyala_storage_index_chunk_reads_total");
    }
    return count;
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

TEST_F(IndexLookupTest, frequent_lookups_warm_all_replicas_for_other_values) {
  restart_servers();
  const Snapshot snapshot = get_latest_snapshot();
  for (int count = 0; count < 400; ++count, get_simulation().run_for(2ms))
    ASSERT_EQ(find_rows(100, snapshot), Counts());
  const double load_count = count_loads();
  for (const auto preference : {ReplicaPreference::kLeader, ReplicaPreference::kFollower})
    EXPECT_EQ(find_rows(2, snapshot, preference), make_counts(7, 10, 2));
  EXPECT_EQ(count_loads(), load_count);
}

TEST_F(IndexLookupTest, rare_lookups_start_no_warm_up) {
  restart_servers();
  for (int count = 0; count < 10; ++count, get_simulation().run_for(6s))
    ASSERT_EQ(find_rows(100, get_latest_snapshot()), Counts());
  const double load_count = count_loads();
  EXPECT_EQ(find_rows(2, get_latest_snapshot()), make_counts(7, 10, 2));
  EXPECT_GT(count_loads(), load_count);
}

}  // namespace
}  // namespace nyala
