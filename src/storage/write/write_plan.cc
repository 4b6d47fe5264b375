#include "storage/write/write_plan.h"

#include <algorithm>
#include <cmath>

#include "storage/format/value_bounds.h"

namespace nyala::storage {
namespace {

const ColumnInfo& get_column(const ColumnLayout& layout, ColumnId id) {
  const ColumnInfo* column = layout.find_column(id);
  NYALA_CHECK(column != nullptr, "column_id={} schema_version={}", id, layout.get_schema().version);
  return *column;
}

bool is_nan(const ValueView& value) {
  const auto* real = std::get_if<double>(&value);
  return real != nullptr && std::isnan(*real);
}

}  // namespace

WritePlan::WritePlan(const ColumnLayout& layout, WriteSpec write_spec, bool checks_row_size)
    : layout_id(layout.get_id()),
      spec(std::move(write_spec)),
      checks_row_size(checks_row_size),
      program(spec.program.empty()
                  ? nullptr
                  : std::make_unique<RowEvaluator>(check_ok(decode_row_program(spec.program)))),
      size_bound(layout.get_schema(), spec, program ? &program->get_program() : nullptr) {
  if (spec.unchanged_since) input_columns.push_back(&layout.get_last_write_column());
  if (spec.checks_locks) input_columns.push_back(&layout.get_last_lock_column());
  if (spec.inserted_by || spec.kind == OperationKind::kDelete) {
    input_columns.push_back(&layout.get_insertion_column());
  }
  for (const ColumnInfo& column : may_insert() ? layout.get_columns() : std::span<ColumnInfo>()) {
    if (!column.is_nullable)
      required_columns.push_back(static_cast<uint32_t>(insert_sources.size()));
    insert_sources.push_back({.default_value = column.default_value});
  }
  if (program != nullptr) add_program(layout);
  add_assignments(layout);
  if (layout.get_schema().version_column) add_version_column(layout);
  if (reads_provisional_tombstones()) input_columns.push_back(&layout.get_last_write_column());
  for (const ColumnInfo& column :
       checks_row_size ? layout.get_columns() : std::span<ColumnInfo>()) {
    if (get_max_counted_bytes(column.type) != 0) sized_columns.push_back(&column);
  }
  input_columns.append_range(sized_columns);

  for (const Action& guard : guards) {
    if (guard.guard != VersionGuard::kUnchanged && !guard.is_computed &&
        guard.column->physical_type == PhysicalType::kInt64 &&
        std::ranges::count(input_columns, guard.column) == 1) {
      sole_guards_.push_back(guard);
    }
  }

  live_row_columns = input_columns;
  live_row_columns.push_back(&layout.get_deleted_column());
  if (spec.locks_skipped_row) live_row_columns.push_back(&layout.get_last_lock_column());
  if (!updates.empty() || spec.is_rewrite || is_provisional_deletion())
    live_row_columns.push_back(&layout.get_last_write_column());
  for (const Action& update : updates) live_row_columns.push_back(update.column);
  for (auto* columns : {&input_columns, &live_row_columns}) {
    std::ranges::sort(*columns);
    columns->erase(std::ranges::unique(*columns).begin(), columns->end());
  }
  for (const ColumnInfo* column : layout.get_key_columns())
    prefetched_slots.push_back(column->slot);
  for (const ColumnInfo* column : live_row_columns) prefetched_slots.push_back(column->slot);
}

std::optional<int64_t> WritePlan::find_equivalent_cell(const ColumnInfo& column,
                                                       const ValueBounds& bounds,
                                                       const ValueView* values) const {
  const auto guard = std::ranges::find(sole_guards_, &column, &Action::column);
  if (guard == sole_guards_.end() || bounds.has_nulls ||
      !is_guard_satisfied(guard->guard, values[guard->value_index], bounds.max)) {
    return std::nullopt;
  }
  return bounds.max;
}

void WritePlan::add_program(const ColumnLayout& layout) {
  for (const ColumnId id : program->get_program().stored_columns) {
    program_columns.push_back(&get_column(layout, id));
  }
  input_columns.append_range(program_columns);
  has_checks = !program->get_program().checks.empty();
  for (const ComputedColumn& assignment : program->get_program().assignments) {
    updates.push_back({.column = &get_column(layout, assignment.column),
                       .update_action = UpdateAction::kSet,
                       .is_computed = true});
  }
}

void WritePlan::add_assignments(const ColumnLayout& layout) {
  const bool may_update =
      spec.kind == OperationKind::kUpsert || spec.kind == OperationKind::kUpdate;
  for (uint32_t index = 0; index < spec.assignments.size(); ++index) {
    const Assignment& assignment = spec.assignments[index];
    const Action action{&get_column(layout, assignment.column), index, assignment.update_action,
                        assignment.guard, assignment.update_action == UpdateAction::kIncrement};
    const bool is_guard =
        spec.kind != OperationKind::kInsert && action.guard != VersionGuard::kNone;
    const bool is_update = may_update && action.update_action != UpdateAction::kKeep;
    if (is_guard) {
      guards.insert(action.guard == VersionGuard::kUnchanged ? guards.begin() : guards.end(),
                    action);
    }
    if (is_update) updates.push_back(action);
    if (is_guard || (is_update && action.is_computed)) input_columns.push_back(action.column);
    if (may_insert() && assignment.sets_on_insert) {
      insert_sources[layout.get_index(*action.column)].value_index = static_cast<int32_t>(index);
    }
  }
}

void WritePlan::add_version_column(const ColumnLayout& layout) {
  version_column = &get_column(layout, layout.get_schema().version_column);
  input_columns.push_back(version_column);
  if (may_insert()) proposed_version = insert_sources[layout.get_index(*version_column)];
  if (spec.kind != OperationKind::kDelete) return;
  for (int32_t index = 0; index < std::ssize(spec.assignments); ++index) {
    const Assignment& assignment = spec.assignments[index];
    if (assignment.column == version_column->id && assignment.update_action == UpdateAction::kSet)
      proposed_version.value_index = index;
  }
}

bool is_guard_satisfied(VersionGuard guard, const ValueView& value, const ValueView& stored) {
  if (guard == VersionGuard::kUnchanged) [[unlikely]] {
    return is_same_value(value, stored) || (is_nan(value) && is_nan(stored));
  }
  if (is_null(value) || is_null(stored)) return false;
  // The sort prefix of a kInt64 or kDouble value decides its order completely.
  const bool is_numeric = value.index() <= 1 + static_cast<size_t>(PhysicalType::kDouble);
  const std::partial_ordering order =
      is_numeric ? get_sort_prefix(value) <=> get_sort_prefix(stored) : value <=> stored;
  return guard == VersionGuard::kGreater ? order > 0 : order >= 0;
}

std::optional<ValueView> add_values(Type type, const ValueView& left, const ValueView& right) {
  if (is_null(left) || is_null(right)) return ValueView();
  if (const auto* left_real = std::get_if<double>(&left)) {
    const double right_real = std::get<double>(right);
    const double sum = type.kind == TypeKind::kFloat32
                           ? static_cast<float>(*left_real) + static_cast<float>(right_real)
                           : *left_real + right_real;
    if (std::isinf(sum) && !std::isinf(*left_real) && !std::isinf(right_real)) return std::nullopt;
    // Processors differ in the NaN that they produce, and replicas must not.
    return std::isnan(sum) ? std::numeric_limits<double>::quiet_NaN() : sum;
  }
  const bool is_wide = std::holds_alternative<Int128>(left);
  const auto widen_value = [=](const ValueView& value) {
    return is_wide ? std::get<Int128>(value) : Int128{std::get<int64_t>(value)};
  };
  const IntegerRange range = get_integer_range(type);
  Int128 sum = 0;
  if (__builtin_add_overflow(widen_value(left), widen_value(right), &sum) || sum < range.min ||
      sum > range.max) {
    return std::nullopt;
  }
  return is_wide ? ValueView(sum) : ValueView(static_cast<int64_t>(sum));
}

}  // namespace nyala::storage
