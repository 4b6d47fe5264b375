// Compares aggregations that use a scan cache or a view with those of plain cursors.
#pragma once

#include <gtest/gtest.h>

#include <functional>
#include <set>
#include <string>

#include "common/data/type_categories.h"
#include "exec/block_scan.h"
#include "exec/scan_merger.h"
#include "exec/view/aggregate_view.h"
#include "exec/view/view_builder.h"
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
            .entry_row_count = uint64_t{1} << random_.draw_below(8)})) {}

  /// Returns a checker for another thread, with the same cache and shapes.
  AggregationChecker share_cache(uint64_t seed) const {
    AggregationChecker checker = *this;
    checker.random_ = Random(seed);
    checker.views_.clear();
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

      MaintainedView& view = views_[shape];
      if (!update_view(view, store, snapshot, timestamp, between_steps)) {
        view = {exec::ViewPlan::create_plan(get_scan_plan(*plan), /*allows_slicing=*/true),
                schema.version, timestamp};
        if (!exec::is_viewable_plan(get_scan_plan(*plan)) ||
            !build_view(view, snapshot, between_steps)) {
          view.view.reset();
          continue;
        }
      }
      ScanExecutor reference(check_ok(compile_scan_plan(view.plan->get_scan_plan(), schema)));
      RETURN_IF_ERROR(reference.consume_blocks(*snapshot.open_cursor()));
      if (const auto rows = check_ok(view.view->answer_scan(*view.plan)).rows) {
        EXPECT_EQ(list_groups(reference.take_result()), list_groups(*rows)) << "shape=" << shape;
      }
    }
    return {};
  }

  uint64_t cached_row_count = 0;
  uint64_t corrected_row_count = 0;

 private:
  struct MaintainedView {
    std::shared_ptr<const exec::ViewPlan> plan;
    uint32_t schema_version = 0;
    Timestamp timestamp;
    std::shared_ptr<exec::AggregateView> view;
  };

  /// With `origin`, the build is differential.
  static Result<void> build_view(MaintainedView& view, const TabletSnapshot& snapshot,
                                 const std::function<void()>& between_steps,
                                 std::unique_ptr<BlockDirectory> origin = nullptr) {
    constexpr size_t kLimitBytes = size_t{16} << 20;
    exec::DirectoryList directories;
    exec::DirectoryList earlier_directories;
    directories.push_back(snapshot.open_directory({}));
    const bool is_reversed =
        origin && directories[0] && origin->get_timestamp() > directories[0]->get_timestamp();
    if (origin != nullptr) {
      earlier_directories.push_back(std::move(origin));
      if (is_reversed) std::swap(directories, earlier_directories);
    } else {
      view.view = std::make_shared<exec::AggregateView>(*view.plan, exec::ViewOptions{kLimitBytes});
    }
    exec::ViewBuilder builder(
        check_ok(compile_scan_plan(view.view->start_build(), snapshot.get_schema())),
        std::move(directories), kLimitBytes, std::move(earlier_directories));
    exec::ViewBuilder::Worker worker(builder);
    for (bool is_finished = false; !is_finished;) {
      between_steps();
      ASSIGN_OR_RETURN(is_finished, worker.run_step(16));
    }
    RETURN_IF_ERROR(view.view->add_build_result(builder.encode_result(), is_reversed));
    return view.view->finish_build();
  }

  /// Returns false if the view must be built again.
  bool update_view(MaintainedView& view, TabletStore& store, const TabletSnapshot& snapshot,
                   Timestamp timestamp, const std::function<void()>& between_steps) {
    const Schema& schema = snapshot.get_schema();
    if (view.view == nullptr || view.schema_version != schema.version || random_.draw_bool(0.05)) {
      return false;
    }
    const std::vector<Expression> columns = view.plan->list_columns();
    RowChanges changes{.max_cost = UINT64_MAX};
    for (const Expression& column : columns) {
      changes.columns.push_back(column.column);
      changes.added_rows.columns.emplace_back(column.type);
      changes.removed_rows.columns.emplace_back(column.type);
    }
    const Timestamp origin = std::exchange(view.timestamp, timestamp);
    if (random_.draw_bool(0.3)) {
      auto directory = store.open_directory(schema.version, origin);
      return directory && *directory &&
             build_view(view, snapshot, between_steps, *std::move(directory));
    }
    if (!store.read_changes(schema.version, origin, timestamp, changes)) return false;
    corrected_row_count += changes.added_rows.row_count + changes.removed_rows.row_count;
    std::string part;
    ByteWriter writer(part);
    exec::write_changed_rows(writer, changes);
    const exec::ChangeStep step =
        check_ok(exec::decode_change_step(std::array{SharedBytes(std::move(part))}, columns));
    return view.view->apply_steps(std::array{&step}).has_value();
  }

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
    return list_groups(merger.take_result());
  }

  static std::multiset<std::string> list_groups(const Result<ColumnBatch>& result) {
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
  /// By shape.
  std::map<uint64_t, MaintainedView> views_;
};

}  // namespace nyala::storage::testing
