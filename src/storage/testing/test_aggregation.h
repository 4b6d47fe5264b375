// Compares aggregations that use a scan cache or a view with those of plain cursors.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <set>
#include <string>

#include "common/data/type_categories.h"
#include "exec/block_scan.h"
#include "exec/scan_merger.h"
#include "exec/view_cache.h"
#include "storage/testing/test_generator.h"
#include "storage/testing/test_scan.h"

namespace nyala::storage::testing {

class AggregationChecker {
 public:
  explicit AggregationChecker(uint64_t seed)
      : random_(seed),
        shape_seed_(random_()),
        cache_(std::make_shared<ScanCache>(ScanCacheOptions{
            .limit_bytes = size_t{16} << 20,
            .min_block_age = std::chrono::milliseconds(random_.draw_bool(0.7) ? 0 : 500),
            .entry_row_count = uint64_t{1} << random_.draw_below(8)})),
        views_(std::make_shared<ViewCache>(
            ViewCacheOptions{.limit_bytes = size_t{64} << 20,
                             .first_build_scan = 1,
                             .margin_row_count = uint64_t{4} << random_.draw_below(8)})) {}

  /// Returns a checker for another thread, with the same cache and shapes.
  AggregationChecker share_cache(uint64_t seed) const {
    AggregationChecker checker = *this;
    checker.random_ = Random(seed);
    return checker;
  }

  /// Runs a few plans of recurring shapes on `snapshot`, which is that of `store` at `timestamp`.
  /// `between_steps` may change the store. Errors: kSchemaMismatch after a column is dropped.
  Result<void> check_snapshot(TabletStore& store, Timestamp timestamp,
                              const TabletSnapshot& snapshot,
                              const std::function<void()>& between_steps) {
    constexpr uint64_t kShapeCount = 4;
    for (uint64_t shape = 0; shape < kShapeCount; ++shape) {
      const Schema& schema = snapshot.get_schema();
      const auto plan = check_ok(compile_scan_plan(draw_plan(schema, shape), schema));
      ScanExecutor expected(plan);
      RETURN_IF_ERROR(expected.consume_blocks(*snapshot.open_cursor()));

      exec::DirectoryList directories;
      directories.push_back(snapshot.open_directory({.is_descending = random_.draw_bool(0.5)}));
      const auto max_block_count = static_cast<uint32_t>(1 + random_.draw_below(4));
      BlockScan scan(plan, std::move(directories),
                     {.cache = cache_.get(), .max_task_block_count = max_block_count});
      ScanExecutor actual(plan);
      BlockScan::Worker worker(scan);
      for (bool is_finished = false; !is_finished;) {
        between_steps();
        ASSIGN_OR_RETURN(is_finished, worker.run_step(actual, 1 + random_.draw_below(4)));
      }
      const auto expected_groups = list_groups(*plan, expected.take_partial_result());
      EXPECT_EQ(expected_groups, list_groups(*plan, actual.take_partial_result()))
          << "shape=" << shape;
      cached_row_count += scan.get_counters().cached_row_count;

      VersionedRows* const tablet = &store;
      const ViewCache::Lookup lookup =
          views_->answer_scan(*plan, {{&tablet, 1}, schema.version, timestamp},
                              std::array{TabletId{store.get_instance_id()}},
                              /*may_prune_groups=*/true);
      while (lookup.build_worker != nullptr && !lookup.build_worker->run_step()) between_steps();
      if (!lookup.is_complete) continue;
      EXPECT_EQ(expected_groups, list_groups(*plan, lookup.partial_results[0]))
          << "shape=" << shape;
      corrected_row_count += lookup.counters.corrected_row_count;
    }
    return {};
  }

  uint64_t cached_row_count = 0;
  uint64_t corrected_row_count = 0;

 private:
  /// `shape` selects the columns and operations, and the constants are random.
  ScanPlan draw_plan(const Schema& schema, uint64_t shape) {
    Random shape_random(shape_seed_ + shape);
    const auto draw_column = [&] {
      // An index beyond the schema's columns becomes another column when one is added.
      const size_t index = std::min(shape_random.draw_below(8), schema.columns.size() - 1);
      return make_column_reference(schema.columns[index]);
    };
    ScanPlan plan{.aggregates = {{AggregateKind::kCount}}, .is_aggregation = true};
    if (shape_random.draw_bool(0.7)) plan.projections.push_back(draw_column());
    using enum AggregateKind;
    for (const AggregateKind kind : {kCountDistinct, kMin, kMax, kCount, kSum, kSum}) {
      const Expression column = draw_column();
      // The sign of a zero extreme depends on the order of the rows.
      const bool is_deterministic = kind == kSum ? is_exact(column.type) : !is_float(column.type);
      if (shape_random.draw_bool(kind == kCountDistinct ? 0.25 : 0.5) && is_deterministic) {
        plan.aggregates.push_back({kind, column});
      }
    }
    plan.filter = make_predicate(ExpressionKind::kAnd, {});
    for (const ExpressionKind kind : {ExpressionKind::kGreaterOrEqual, ExpressionKind::kEqual}) {
      const Expression column = draw_column();
      if (shape_random.draw_bool(0.4)) {
        plan.filter->arguments.push_back(
            make_comparison(kind, column, draw_value(random_, column.type, /*style=*/0)));
      }
    }
    return plan;
  }

  static std::multiset<std::string> list_groups(const CompiledPlan& plan,
                                                std::string_view partial_result) {
    ScanMerger merger(get_scan_plan(plan));
    check_ok(merger.add_partial_result(partial_result));
    const Result<ColumnBatch> result = merger.take_result();
    if (!result && result.error().code == ErrorCode::kNumericOverflow) return {"overflow"};
    const ColumnBatch batch = check_ok(result);
    std::multiset<std::string> groups;
    for (size_t row = 0; row < batch.row_count; ++row) {
      std::string group;
      ByteWriter writer(group);
      for (const Column& column : batch.columns) write_value(writer, column.get_value(row));
      groups.insert(std::move(group));
    }
    return groups;
  }

  Random random_;
  const uint64_t shape_seed_;
  std::shared_ptr<ScanCache> cache_;
  std::shared_ptr<ViewCache> views_;
};

}  // namespace nyala::storage::testing
