#include "exec/testing/view_tester.h"

#include <list>

#include "common/check.h"
#include "common/data/value_identity.h"
#include "exec/plan/plan_validation.h"
#include "exec/result/row_sorting.h"
#include "exec/testing/scan_driver.h"
#include "exec/view/view_builder.h"

namespace nyala::testing {

void ViewTester::check_view(const Result<void>& result) {
  if (result) return;
  failure = result.error();
  view_.reset();
}

void ViewTester::replace_rows(std::vector<Row> rows) {
  const std::vector<Row> old_rows = std::exchange(table_.rows, std::move(rows));
  if (view_ == nullptr) return;
  std::vector<Type> types;
  for (const Expression& column : columns_) types.push_back(column.type);
  std::vector<SharedBytes> parts;
  ColumnBatch added_rows = exec::make_empty_batch(types);
  ColumnBatch removed_rows = added_rows;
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
    const auto is_unchanged = [](const Value& left, const Value& right) {
      return is_same_value(view_value(left), view_value(right));
    };
    if (!old_row || !new_row || !std::ranges::equal(*old_row, *new_row, is_unchanged)) {
      if (old_row != nullptr) append_row(*old_row, removed_rows);
      if (new_row != nullptr) append_row(*new_row, added_rows);
    }
    if (index + 1 != row_count && random_.draw_below(row_count) >= 2) continue;
    std::string part;
    ByteWriter writer(part);
    exec::write_changed_rows(writer, added_rows, removed_rows);
    parts.emplace_back(std::move(part));
    added_rows = removed_rows = exec::make_empty_batch(types);
  }
  const exec::ChangeStep step = check_ok(exec::decode_change_step(parts, columns_));
  check_view(view_->apply_steps(std::array{&step}));
}

Result<void> ViewTester::build_view(const exec::ViewPlan& plan) {
  ++build_count;
  key_ = plan.get_key();
  columns_ = plan.list_columns();
  load_results_.clear();
  view_ = exec::View::create_view(plan, options_);
  if (!plan.get_scan_plan().is_aggregation) return {};
  ASSIGN_OR_RETURN(const auto build_plan, compile_scan_plan(plan.make_build_plan(), table_.schema));
  const BlockLayout layout{.block_row_count = 1 + table_.rows.size() / 20,
                           .rowset_block_count = 3,
                           .tablet_count = 1 + random_.draw_below(3)};
  for (size_t tablet = 0; tablet < layout.tablet_count; ++tablet) {
    exec::DirectoryList directories;
    directories.push_back(std::make_unique<TableDirectory>(table_, layout, tablet, random_()));
    exec::ViewBuilder builder(build_plan, std::move(directories), options_.memory_limit_bytes);
    std::list<exec::ViewBuilder::Worker> workers;
    do workers.emplace_back(builder);
    while (random_.draw_bool(0.4));
    while (!workers.empty()) {
      const auto worker = std::next(workers.begin(), random_.draw_below(workers.size()));
      ASSIGN_OR_RETURN(const bool is_finished, worker->run_step(1 + random_.draw_below(3)));
      if (is_finished) workers.erase(worker);
    }
    RETURN_IF_ERROR(view_->add_build_result(builder.encode_result()));
  }
  return {};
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
    for (auto& [load_id, rows] : std::exchange(load_results_, {})) {
      RETURN_IF_ERROR(view_->finish_load(load_id, std::move(rows)));
    }
    ASSIGN_OR_RETURN(exec::ViewAnswer answer, view_->answer_scan(plan));
    for (const exec::ViewLoad& load : view_->take_loads()) {
      load_results_.emplace_back(load.id, run_load(load.plan));
    }
    was_too_far = answer.is_too_far;
    if (answer.load_id == 0 || defers_loads) return std::move(answer.rows);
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
