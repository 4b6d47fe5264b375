// Compares scans that use clustered copies with those of plain cursors.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <set>

#include "exec/block_scan.h"
#include "exec/plan/key_selection.h"
#include "storage/clustered_copies.h"
#include "storage/testing/test_generator.h"

namespace nyala::storage::testing {

using SnapshotList = std::vector<std::shared_ptr<const TabletSnapshot>>;

class ClusteringChecker {
 public:
  /// The context must outlive this object.
  ClusteringChecker(StorageContext& context, uint64_t seed)
      : random_(seed),
        shape_seed_(random_()),
        copies_(ClusteredCopies::create_copies(
            context, {.limit_bytes = size_t{16} << (random_.draw_bool(0.2) ? 10 : 20),
                      .min_block_count = 0,
                      .max_located_row_count = random_.draw_bool(0.5) ? 0U : 1024U,
                      .min_miss_count = static_cast<uint32_t>(random_.draw_below(2)),
                      .min_distinct_count = 0,
                      .expiry_check_interval = 1 + random_.draw_below(4)})) {}

  /// Returns a checker for another thread, with the same copies and shapes.
  ClusteringChecker share_copies(uint64_t seed) const {
    ClusteringChecker checker = *this;
    checker.random_ = Random(seed);
    return checker;
  }

  /// Looks up a few values of each indexed column. `between_steps` may change the stores.
  /// Errors: kSchemaMismatch after a column is dropped.
  Result<void> check_snapshots(const SnapshotList& snapshots,
                               const std::function<void()>& between_steps) {
    const Schema& schema = snapshots.front()->get_schema();
    for (const ColumnSchema& column : schema.columns) {
      if (!column.is_indexed) continue;
      ASSIGN_OR_RETURN(ScanPlan plan, draw_plan(snapshots, column));
      RETURN_IF_ERROR(check_plan(snapshots, std::move(plan), between_steps));
    }
    return {};
  }

  /// The rows of the scans that used a copy.
  uint64_t clustered_row_count = 0;
  /// The rows whose positions the indexes have returned.
  uint64_t located_row_count = 0;

 private:
  static Result<ColumnBatch> read_rows(const SnapshotList& snapshots, ScanPlan plan) {
    ScanExecutor executor(
        check_ok(compile_scan_plan(std::move(plan), snapshots.front()->get_schema())));
    for (const auto& snapshot : snapshots) {
      RETURN_IF_ERROR(executor.consume_blocks(*snapshot->open_cursor()));
    }
    return executor.take_rows();
  }

  static std::multiset<std::string> serialize_rows(const ColumnBatch& batch) {
    std::multiset<std::string> rows;
    for (size_t index = 0; index < batch.row_count; ++index) {
      std::string row;
      ByteWriter writer(row);
      for (const Column& column : batch.columns) write_value(writer, column.get_value(index));
      rows.insert(std::move(row));
    }
    return rows;
  }

  /// The columns recur, and the constants are values of the table.
  Result<ScanPlan> draw_plan(const SnapshotList& snapshots, const ColumnSchema& indexed) {
    const Schema& schema = snapshots.front()->get_schema();
    ScanPlan plan{
        .projections = {make_column_reference(indexed),
                        make_column_reference(*schema.find_column(schema.key_columns[0]))}};
    ASSIGN_OR_RETURN(const ColumnBatch rows, read_rows(snapshots, plan));
    const auto draw_constant = [&](size_t index) {
      const ValueView value =
          rows.row_count == 0 ? ValueView()
                              : rows.columns[index].get_value(random_.draw_below(rows.row_count));
      return is_null(value) ? draw_value(random_, plan.projections[index].type, /*style=*/0)
                            : copy_value(value);
    };
    std::vector<Value> values(size_t{1} << random_.draw_below(7));
    for (Value& value : values) value = draw_constant(0);
    plan.filter = make_predicate(
        ExpressionKind::kAnd, {make_predicate(ExpressionKind::kIn, {plan.projections[0]}, values)});
    if (random_.draw_bool(0.2)) {
      plan.filter->arguments.push_back(
          make_comparison(ExpressionKind::kGreaterOrEqual, plan.projections[1], draw_constant(1)));
    }
    for (const ColumnSchema& column : schema.columns) {
      if (Random(shape_seed_ + uint64_t{64} * indexed.id.value + column.id.value).draw_bool(0.6)) {
        plan.projections.push_back(make_column_reference(column));
      }
    }
    return plan;
  }

  Result<void> check_plan(const SnapshotList& snapshots, ScanPlan source,
                          const std::function<void()>& between_steps) {
    const Schema& schema = snapshots.front()->get_schema();
    ASSIGN_OR_RETURN(const ColumnBatch expected, read_rows(snapshots, source));
    const KeySelection selection = derive_key_selection(source, schema);
    const auto plan = check_ok(compile_scan_plan(std::move(source), schema));
    exec::DirectoryList directories;
    for (const auto& snapshot : snapshots) {
      directories.push_back(snapshot->open_directory(
          selection.keys ? RowSelection() : RowSelection{.key_ranges = selection.ranges}));
    }
    ClusteredCopies::Substitution substitution;
    if (random_.draw_bool(0.7)) substitution = copies_->substitute_blocks({}, *plan, directories);
    const exec::BlockSelection blocks =
        substitution.selection ? *substitution.selection : exec::select_blocks(*plan, directories);
    located_row_count += blocks.rows.size();
    between_steps();
    BlockScan scan(
        plan, std::move(directories),
        {.max_task_block_count = random_.draw_bool(0.5) ? 1U : 32U, .selection = &blocks});
    ScanExecutor executor(plan);
    BlockScan::Worker worker(scan);
    for (bool is_finished = false; !is_finished;) {
      between_steps();
      ASSIGN_OR_RETURN(is_finished, worker.run_step(executor, 1 + random_.draw_below(32)));
    }
    EXPECT_EQ(serialize_rows(expected), serialize_rows(executor.take_rows()));
    if (substitution.uses_copy) clustered_row_count += expected.row_count;
    return {};
  }

  Random random_;
  const uint64_t shape_seed_;
  std::shared_ptr<ClusteredCopies> copies_;
};

}  // namespace nyala::storage::testing
