#include "client/query/join_bounds.h"

#include "exec/expression/comparison_kinds.h"
#include "exec/expression_builder.h"
#include "exec/plan/compiled_plan.h"
#include "exec/plan/plan_validation.h"
#include "exec/scan_executor.h"
#include "exec/value_cursor.h"

namespace nyala::client_internal {
namespace {

/// `column` is of the bounded input, and `limit` an expression of the source.
struct Inequality {
  const Expression* column = nullptr;
  const Expression* limit = nullptr;
  bool is_lower_bound = false;
};

void add_inequalities(const Expression& condition, size_t left_count, size_t source_side,
                      std::vector<Inequality>& inequalities) {
  if (condition.kind == ExpressionKind::kAnd) {
    for (const Expression& conjunct : condition.arguments) {
      add_inequalities(conjunct, left_count, source_side, inequalities);
    }
  }
  if (!exec::is_comparison(condition.kind)) return;
  const auto comparison = exec::Comparison::make_from_kind(condition.kind);
  if (comparison.accepts_less == comparison.accepts_greater) return;
  const auto is_of_source = [&](ColumnId id) {
    return (id.value > left_count) == (source_side == 1);
  };
  for (const size_t index : {0, 1}) {
    const Expression& column = condition.arguments[index];
    const Expression& limit = condition.arguments[1 - index];
    if (column.kind == ExpressionKind::kColumn && !is_of_source(column.column) &&
        get_physical_type(limit.type) == PhysicalType::kInt64 &&
        column.type.kind != TypeKind::kBoolean &&
        get_physical_type(column.type) == PhysicalType::kInt64 &&
        std::ranges::all_of(get_referenced_columns({.projections = {limit}}), is_of_source)) {
      inequalities.push_back({&column, &limit, comparison.accepts_greater == (index == 0)});
    }
  }
}

std::vector<Inequality> list_inequalities(const PlanNode& node, size_t source_side) {
  std::vector<Inequality> inequalities;
  const std::optional<Expression>& condition = std::get<JoinNode>(node.operation).condition;
  if (condition && node.inputs[source_side]->row_count <= kMaxBoundSourceRowCount) {
    add_inequalities(*condition, node.inputs[0]->types.size(), source_side, inequalities);
  }
  return inequalities;
}

/// Runs `plan` over the returned runs of `source`, whose first column it calls `first_column`.
Result<ColumnBatch> aggregate_stage(ScanPlan plan, const PlanNode& source, size_t first_column) {
  ScanExecutor executor(std::make_shared<const CompiledPlan>(std::move(plan)));
  for (const StageOutput& output : source.stage->outputs) {
    for (const SharedBytes& encoded : output.summary.runs) {
      ASSIGN_OR_RETURN(const ColumnBatch rows, decode_rows(encoded, source.types));
      ValueCursor cursor(
          rows.row_count, [&](ColumnId id) { return source.types[id.value - first_column]; },
          [&](ColumnId id, size_t row) {
            return rows.columns[id.value - first_column].get_value(row);
          });
      RETURN_IF_ERROR(executor.consume_blocks(cursor));
    }
  }
  return executor.take_result();
}

}  // namespace

bool can_bound_other_side(const PlanNode& node, size_t source_side) {
  return !list_inequalities(node, source_side).empty();
}

std::vector<ColumnBound> compute_join_bounds(const PlanNode& node, size_t source_side) {
  const PlanNode& source = *node.inputs[source_side];
  const auto is_kept = [](const StageOutput& output) { return output.summary.is_kept; };
  if (std::ranges::any_of(source.stage->outputs, is_kept)) return {};
  const std::array<uint32_t, 2> first_columns{
      1, static_cast<uint32_t>(node.inputs[0]->types.size() + 1)};
  std::vector<ColumnBound> bounds;
  for (const auto& [column, limit, is_lower_bound] : list_inequalities(node, source_side)) {
    const Result<ColumnBatch> extreme = aggregate_stage(
        {.aggregates = {{is_lower_bound ? AggregateKind::kMin : AggregateKind::kMax, *limit}},
         .is_aggregation = true},
        source, first_columns[source_side]);
    if (!extreme || extreme->columns[0].is_null(0)) continue;
    bounds.push_back(
        {column->column.value - first_columns[1 - source_side], column->type,
         is_lower_bound ? ExpressionKind::kGreaterOrEqual : ExpressionKind::kLessOrEqual,
         make_constant(limit->type, extreme->columns[0].get_int64(0))});
  }
  return bounds;
}

}  // namespace nyala::client_internal
