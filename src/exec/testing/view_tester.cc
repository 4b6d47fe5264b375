#include "exec/testing/view_tester.h"

#include <list>

#include "common/check.h"
#include "common/data/value_identity.h"
#include "exec/plan/plan_validation.h"
#include "exec/result/row_sorting.h"
#include "exec/testing/scan_driver.h"
#include "exec/view/view_builder.h"

namespace nyala::testing {
namespace {

bool has_changed(std::span<const Row> old_rows, std::span<const Row> new_rows, size_t index) {
  const auto is_unchanged = [](const Value& left, const Value& right) {
    return is_same_value(view_value(left), view_value(right));
  };
  return index >= old_rows.size() || index >= new_rows.size() ||
         !std::ranges::equal(old_rows[index], new_rows[index], is_unchanged);
}

}  // namespace

void ViewTester::check_view(const Result<void>& result) {
  if (result) return;
  failure = result.error();
  view_.reset();
}

void ViewTester::replace_rows(std::vector<Row> rows) {
  const std::vector<Row> old_rows = std::exchange(table_.rows, std::move(rows));
  if (view_ == nullptr) return;
  if (omits_steps && is_aggregation_) {
    const Table old_table{table_.schema, old_rows};
    return check_view(run_build(&old_table));
  }
  std::vector<Type> types;
  for (const Expression& column : columns_) types.push_back(column.type);
  std::vector<SharedBytes> parts;
  const ColumnBatch empty_batch = exec::make_empty_batch(types);
  RowChanges changes{.removed_rows = empty_batch, .added_rows = empty_batch};
  const auto append_row = [&](const Row& row, ColumnBatch& batch) {
    for (size_t index = 0; index < columns_.size(); ++index) {
      batch.columns[index].append_value(view_value(row[columns_[index].column.value - 1]));
    }
    ++batch.row_count;
  };
  const size_t row_count = std::max(old_rows.size(), table_.rows.size());
  for (size_t index = 0; index < row_count; ++index) {
    const Row* old_row = index < old_rows.size() ? &old_rows[index] : nullptr;
    const Row* new_row = index < table_.rows.size() ? &table_.rows[index] : nullptr;
    if (has_changed(old_rows, table_.rows, index)) {
      if (old_row != nullptr && new_row != nullptr) {
        changes.updates.emplace_back(changes.added_rows.row_count, changes.removed_rows.row_count);
      }
      if (old_row != nullptr) append_row(*old_row, changes.removed_rows);
      if (new_row != nullptr) append_row(*new_row, changes.added_rows);
    }
    if (index + 1 != row_count && random_.draw_below(row_count) >= 2) continue;
    std::string part;
    ByteWriter writer(part);
    exec::write_changed_rows(writer, changes);
    step_bytes += part.size();
    parts.emplace_back(std::move(part));
    changes = {.removed_rows = empty_batch, .added_rows = empty_batch};
  }
  const exec::ChangeStep step = check_ok(exec::decode_change_step(parts, columns_));
  check_view(view_->apply_steps(std::array{&step}));
}

Result<void> ViewTester::run_build(const Table* old_table) {
  exec::AggregateView& view = get_aggregate_view();
  margin_results_.clear();
  ASSIGN_OR_RETURN(const auto build_plan, compile_scan_plan(view.start_build(), table_.schema));
  BlockLayout layout{.block_row_count = 1 + table_.rows.size() / 20,
                     .rowset_block_count = 3,
                     .tablet_count = 1 + random_.draw_below(3)};
  const bool is_reversed = old_table != nullptr && random_.draw_bool(0.3);
  const size_t row_count = old_table ? std::max(old_table->rows.size(), table_.rows.size()) : 0;
  for (size_t index = 0; index < row_count; ++index) {
    if (has_changed(old_table->rows, table_.rows, index)) {
      layout.change_times[index / layout.block_row_count] = Timestamp{2};
    }
  }
  for (size_t tablet = 0; tablet < layout.tablet_count; ++tablet) {
    std::array<exec::DirectoryList, 2> directories;
    directories[0].push_back(std::make_unique<TableDirectory>(table_, layout, tablet, random_()));
    if (old_table != nullptr) {
      directories[1].push_back(
          std::make_unique<TableDirectory>(*old_table, layout, tablet, random_()));
    }
    if (is_reversed) std::swap(directories[0], directories[1]);
    exec::ViewBuilder builder(build_plan, std::move(directories[0]), options_.memory_limit_bytes,
                              std::move(directories[1]));
    built_row_count += builder.get_row_count();
    std::list<exec::ViewBuilder::Worker> workers;
    do workers.emplace_back(builder);
    while (random_.draw_bool(0.4));
    while (!workers.empty()) {
      const auto worker = std::next(workers.begin(), random_.draw_below(workers.size()));
      ASSIGN_OR_RETURN(const bool is_finished, worker->run_step(1 + random_.draw_below(3)));
      if (is_finished) workers.erase(worker);
    }
    RETURN_IF_ERROR(view.add_build_result(builder.encode_result(), is_reversed));
  }
  return view.finish_build();
}

Result<void> ViewTester::build_view(const exec::ViewPlan& plan) {
  ++build_count;
  key_ = plan.get_key();
  columns_ = plan.list_columns();
  load_results_.clear();
  margin_results_.clear();
  view_ = exec::View::create_view(plan, options_);
  is_aggregation_ = plan.get_scan_plan().is_aggregation;
  return is_aggregation_ ? run_build(nullptr) : Result<void>();
}

void ViewTester::offer_margin(const exec::MarginRequest& request) {
  const Result<ColumnBatch> rows = run_load(request.make_plan(columns_));
  get_aggregate_view().start_margin_load(++margin_load_count, request);
  margin_results_.emplace_back(margin_load_count,
                               rows ? std::make_shared<exec::MarginRows>(request, columns_, *rows)
                                    : std::make_shared<exec::MarginRows>(request));
}

void ViewTester::start_loads() {
  for (const exec::ViewLoad& load : view_->take_loads()) {
    load_results_.emplace_back(load.id, run_load(load.plan));
  }
  if (!is_aggregation_) return;
  for (const auto& request : get_aggregate_view().take_margin_requests()) offer_margin(request);
}

Result<void> ViewTester::finish_loads() {
  for (auto& [load_id, rows] : std::exchange(load_results_, {})) {
    RETURN_IF_ERROR(view_->finish_load(load_id, std::move(rows)));
  }
  for (const auto& [load_id, rows] : std::exchange(margin_results_, {})) {
    get_aggregate_view().finish_margin_load(load_id, rows);
  }
  return {};
}

void ViewTester::advance_bounds(std::span<const int64_t> positions) {
  if (!has_aggregate_view()) return;
  check_ok(finish_loads());
  check_view(get_aggregate_view().advance_bounds(positions));
  if (view_ != nullptr) start_loads();
}

Result<ColumnBatch> ViewTester::run_load(const ScanPlan& plan) {
  check_ok(validate_scan_plan(plan, table_.schema));
  ASSIGN_OR_RETURN(const std::vector<Row> rows, testing::run_scan(plan, table_, {random_()}));
  if (plan.sort_keys.empty() && rows.size() == plan.limit) {
    return make_error(ErrorCode::kLimitExceeded, "the load has reached its limit");
  }
  ColumnBatch batch = exec::make_empty_batch(get_output_types(plan));
  batch.row_count = rows.size();
  for (const Row& row : rows) {
    for (size_t index = 0; index < row.size(); ++index) {
      batch.columns[index].append_value(view_value(row[index]));
    }
  }
  return batch;
}

Result<std::optional<ColumnBatch>> ViewTester::answer_scan(const exec::ViewPlan& plan) {
  constexpr int kMaxLoadCount = 4;
  if (view_ == nullptr || key_ != plan.get_key()) RETURN_IF_ERROR(build_view(plan));
  for (int load_count = 0; load_count <= kMaxLoadCount; ++load_count) {
    RETURN_IF_ERROR(finish_loads());
    ASSIGN_OR_RETURN(exec::ViewAnswer answer, view_->answer_scan(plan));
    start_loads();
    was_too_far = answer.is_too_far;
    if ((answer.load_id == 0 && !answer.needs_margin) || defers_loads)
      return std::move(answer.rows);
    ++awaited_load_count;
  }
  return std::nullopt;
}

std::optional<std::vector<Row>> ViewTester::run_scan(const ScanPlan& plan) {
  if (!exec::is_viewable_plan(plan)) return std::nullopt;
  const auto view_plan = exec::ViewPlan::create_plan(plan, /*allows_slicing=*/true);
  if (view_plan == nullptr) return std::nullopt;
  const Result<std::optional<ColumnBatch>> batch = answer_scan(*view_plan);
  check_view(batch.transform([](const auto&) {}));
  if (!batch || !*batch) return std::nullopt;
  std::vector<Row> rows;
  append_result(plan, **batch, rows);
  return rows;
}

}  // namespace nyala::testing
