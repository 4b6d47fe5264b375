// Bugs of Apache Kudu that involve a client. docs/internals/simulation.md lists the others.
#include <algorithm>

#include "exec/expression_builder.h"
#include "scenario/client/client_fixture.h"

namespace nyala {
namespace {

using KuduRegressionTest = ClientTest;

// KUDU-1354.
TEST_F(KuduRegressionTest, versions_of_one_row_stay_ordered_while_writers_race_with_flushes) {
  cluster_options_.tserver.maintenance.flush_threshold_bytes = 1;
  cluster_options_.tserver.maintenance.poll_interval = 1ms;
  start_cluster(make_count_table(1));
  const WriteBatch batch = make_increments(0, 1);
  const std::array sessions = {client_->create_session(), client_->create_session()};
  std::vector<Timestamp> timestamps;
  constexpr size_t kWriteCount = 400;
  for (size_t index = 0; index < kWriteCount; ++index, get_simulation().run_for(1ms)) {
    check_ok(sessions[index % 2]->submit_write(table_, {&batch, 1}, {}, [&](const auto& result) {
      timestamps.push_back(result.max_commit_timestamp);
    }));
  }
  wait_until([&] { return timestamps.size() == kWriteCount; });
  EXPECT_GT(find_leader(0).get_metric("nyala_flushes_total"), 3);
  std::ranges::sort(timestamps);
  for (int64_t count = 0; const Timestamp timestamp : timestamps) {
    ASSERT_EQ(read_counts({Snapshot{timestamp}}), make_counts(0, 1, ++count));
  }
}

// KUDU-2980.
TEST_F(KuduRegressionTest, a_stream_resumes_whatever_the_order_of_its_key_columns) {
  constexpr int64_t kRowCount = 2000;
  constexpr int64_t kGroupCount = 7;
  client_options_.scan_chunk_bytes = client_options_.max_prefetch_bytes = 500;
  CreateTable definition = make_count_table(2);
  definition.schema.columns[1].is_nullable = false;
  definition.schema.key_columns = {kKeyColumn, kCountColumn};
  start_cluster(definition);
  WriteBatch batch{{OperationKind::kInsert}, {kRowCount, {Column(Type{}), Column(Type{})}}};
  for (int64_t row = 0; row < kRowCount; ++row) {
    batch.rows.columns[0].append_int64(row % kGroupCount);
    batch.rows.columns[1].append_int64(row);
  }
  ASSERT_FALSE(write_batches({batch}).error);

  using Projection = std::vector<ColumnId>;
  for (const Projection& projection : {Projection{kCountColumn, kKeyColumn}, {kCountColumn}}) {
    ScanPlan plan;
    for (const ColumnId id : projection) {
      plan.projections.push_back(make_column_reference(*table_->schema.find_column(id)));
    }
    SimulatedNode& leader = find_leader(0);
    const auto scanner = client_->open_scanner(table_, plan);
    std::vector<int64_t> rows;
    while (const std::optional<ColumnBatch> chunk = check_ok(read_batch(*scanner))) {
      leader.get_machine().kill_process();
      for (size_t row = 0; row < chunk->row_count; ++row) {
        rows.push_back(chunk->columns[0].get_int64(row));
      }
    }
    std::ranges::sort(rows);
    EXPECT_TRUE(std::ranges::equal(rows, std::views::iota(int64_t{0}, kRowCount)));
    check_ok(leader.start_server());
    get_simulation().run_for(5s);
  }
}

}  // namespace
}  // namespace nyala
