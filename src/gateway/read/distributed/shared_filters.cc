#include "gateway/read/distributed/shared_filters.h"

#include <ranges>

#include "exec/query/query_validation.h"
#include "gateway/read/distributed/plan_simplification.h"
#include "gateway/read/translation/expression_algebra.h"

namespace nyala {
namespace {

using enum ExpressionKind;

/// True if `condition` only compares output `index` with constants. It then cannot fail, and has
/// the same result for equal values.
bool is_column_comparison(const Expression& condition, size_t index) {
  const std::vector<Expression>& arguments = condition.arguments;
  if (condition.kind == kAnd || condition.kind == kOr) {
    return std::ranges::all_of(
        arguments, [&](const Expression& term) { return is_column_comparison(term, index); });
  }
  const bool is_comparison =
      condition.kind >= kEqual && condition.kind <= kGreaterOrEqual && is_constant(arguments[1]);
  return (is_comparison || condition.kind == kIn) && arguments[0].kind == kColumn &&
         arguments[0].column.value == index + 1;
}

/// Returns the conjuncts of a node's filter that only restrict column `index` of its input.
Expression extract_restriction(const QueryNode& reader, size_t index) {
  const auto* select = std::get_if<SelectNode>(&reader.operation);
  std::vector<Expression> conjuncts;
  if (select != nullptr && select->plan.filter) {
    const Expression& filter = *select->plan.filter;
    for (const Expression& conjunct :
         filter.kind == kAnd ? std::span(filter.arguments) : std::span(&filter, 1)) {
      if (is_column_comparison(conjunct, index)) conjuncts.push_back(conjunct);
    }
  }
  return combine_predicates(kAnd, std::move(conjuncts));
}

struct FilterPushdown {
  QueryPlan& plan;
  std::span<const size_t> consumer_counts;
  std::vector<std::vector<Type>> types = get_query_types(plan);

  /// `condition` has one column, which stands for output `index` of `node`.
  void push_condition(QueryNode& node, size_t index, const Expression& condition) const {
    const auto push_to_input = [&](size_t input, size_t input_index) {
      const NodeIndex source = node.inputs[input];
      if (consumer_counts[source] == 1) push_condition(plan.nodes[source], input_index, condition);
    };
    if (auto* table = std::get_if<TableNode>(&node.operation)) {
      if (index < table->plan.projections.size()) add_filter(table->plan, index, condition);
    } else if (const auto* select = std::get_if<SelectNode>(&node.operation)) {
      const std::vector<Expression>& projections = select->plan.projections;
      if (index < projections.size() && projections[index].kind == kColumn) {
        push_to_input(0, projections[index].column.value - 1);
      }
    } else if (const auto* join = std::get_if<JoinNode>(&node.operation)) {
      const size_t column = join->output_indexes[index];
      const size_t left_count = types[node.inputs[0]].size();
      if (column < left_count && join->kind != JoinKind::kFull) push_to_input(0, column);
      if (column >= left_count && join->kind == JoinKind::kInner) {
        push_to_input(1, column - left_count);
      }
    } else if (const auto* window = std::get_if<WindowNode>(&node.operation)) {
      if (std::ranges::contains(window->partition_indexes, index)) push_to_input(0, index);
    } else if (std::holds_alternative<UnionNode>(node.operation)) {
      for (size_t input = 0; input < node.inputs.size(); ++input) push_to_input(input, index);
    }
  }

  static void add_filter(ScanPlan& scan, size_t index, Expression condition) {
    const Expression& value = scan.projections[index];
    if (value.kind != kColumn &&
        (value.kind != kTrimSpaces || value.arguments[0].kind != kColumn)) {
      return;
    }
    visit_columns(condition, [&](Expression& column) { column = value; });
    scan.filter = combine_predicates(
        kAnd, make_arguments(scan.filter.value_or(make_boolean(true)), std::move(condition)));
  }
};

}  // namespace

void push_shared_filters(QueryPlan& plan, std::span<const size_t> consumer_counts) {
  if (std::ranges::max(consumer_counts) < 2) return;
  const FilterPushdown pushdown{plan, consumer_counts};
  for (NodeIndex node = plan.nodes.size(); node-- > 0;) {
    if (consumer_counts[node] < 2) continue;
    for (size_t index = 0; index < pushdown.types[node].size(); ++index) {
      std::vector<Expression> alternatives;
      for (const QueryNode& reader : plan.nodes | std::views::drop(node + 1)) {
        if (std::ranges::contains(reader.inputs, node)) {
          add_distinct_element(alternatives, extract_restriction(reader, index));
        }
      }
      const Expression condition = combine_predicates(kOr, std::move(alternatives));
      if (!is_constant(condition)) pushdown.push_condition(plan.nodes[node], index, condition);
    }
  }
}

}  // namespace nyala
