// The joins of QueryBuilder, and the decorrelation of subqueries.
#include <numeric>
#include <ranges>

#include "exec/query/query_validation.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/expression_trees.h"
#include "gateway/read/distributed/plan_simplification.h"
#include "gateway/read/distributed/query_builder.h"

namespace nyala {
namespace {

/// Unused columns are removed only from the finished query. Until then, each join of a WITH query
/// with itself doubles their number.
constexpr size_t kMaxJoinedColumnCount = 1 << 16;

/// Adds the variables of `right`, whose node's outputs now start at `offset`.
void append_variables(QueryRows& rows, const QueryRows& right, size_t offset) {
  for (auto [number, layout] : right.variables) {
    visit_output_indexes(layout, [&](uint32_t& index) { index += offset; });
    rows.variables.emplace(number, layout);
  }
}

/// True if `expression` has columns, and all of their indexes are in [begin, end).
bool has_columns_between(Expression& expression, size_t begin, size_t end) {
  bool has_column = false;
  bool has_other_column = false;
  visit_columns(expression, [&](const Expression& column) {
    const size_t index = column.column.value - 1;
    (index >= begin && index < end ? has_column : has_other_column) = true;
  });
  return has_column && !has_other_column;
}

/// Returns true for an equality between the two inputs, and makes the left one's operand the first.
bool orient_equality(Expression& condition, size_t left_count) {
  if (condition.kind != ExpressionKind::kEqual) return false;
  std::vector<Expression>& operands = condition.arguments;
  if (has_columns_between(operands[1], 0, left_count) &&
      has_columns_between(operands[0], left_count, SIZE_MAX)) {
    std::swap(operands[0], operands[1]);
  }
  return has_columns_between(operands[0], 0, left_count) &&
         has_columns_between(operands[1], left_count, SIZE_MAX);
}

bool is_null_rejected(const JoinCondition& condition, const Node* variable) {
  if (condition.null_comparison != NullComparison::kNullIsDistinct ||
      !IsA(condition.expression, OpExpr)) {
    return false;
  }
  const OpExpr* call = castNode(OpExpr, condition.expression);
  return pg_call([&] { return list_member(call->args, variable) && op_strict(call->opno); });
}

bool has_right_columns(JoinKind kind) {
  return kind != JoinKind::kSemi && kind != JoinKind::kAnti && kind != JoinKind::kMark;
}

}  // namespace

void QueryBuilder::make_columns_nullable(QueryRows& rows) {
  Node* marker = nullptr;
  for (Node*& column : rows.columns) {
    const Node* value = column;
    while (IsA(value, RelabelType)) {
      value = reinterpret_cast<const Node*>(reinterpret_cast<const RelabelType*>(value)->arg);
    }
    if (IsA(value, Var) && rows.has_variables_of(value)) continue;
    if (marker == nullptr) {
      Extension extension(*this, rows);
      const OutputColumn layout{.value_index = extension.add_column(make_boolean(true))};
      extension.add_node();
      marker = add_variable(rows, BOOLOID, -1, InvalidOid, layout, /*is_computed=*/true);
    }
    column = make_conditional(marker, column, make_null_of(column));
  }
}

void QueryBuilder::replace_null_counts(QueryRows& rows, const QueryRows& variables) {
  Extension extension(*this, rows);
  for (const AttrNumber number : variables.variables | std::views::keys) {
    OutputColumn& layout = rows.variables.at(number);
    if (layout.function != AggregateFunction::kCount) continue;
    layout.value_index = extension.add_column(
        make_node(ExpressionKind::kCoalesce, kBigintType,
                  make_input_reference(layout.value_index, kBigintType), make_bigint(0)));
  }
  extension.add_node();
}

QueryRows QueryBuilder::join_rows(QueryRows left, QueryRows right, JoinKind kind,
                                  std::vector<JoinCondition> conditions,
                                  bool is_aggregate_subquery) {
  require_support(left.local_conditions.empty() && right.local_conditions.empty());
  if (kind == JoinKind::kFull) {
    require_support(left.correlated_conditions.empty() && right.correlated_conditions.empty());
    make_columns_nullable(left);
  }
  if (kind != JoinKind::kInner && has_right_columns(kind) && !is_aggregate_subquery) {
    make_columns_nullable(right);
  }
  conditions.insert(conditions.begin(), right.correlated_conditions.begin(),
                    right.correlated_conditions.end());

  const size_t left_count = types_[left.node].size();
  require_support(left_count + types_[right.node].size() <= kMaxJoinedColumnCount);
  std::vector<Type> types = types_[left.node];
  types.append_range(types_[right.node]);
  QueryRows pair{.variables = left.variables};
  append_variables(pair, right, left_count);

  JoinNode join{.kind = kind};
  Extension left_keys(*this, left);
  Extension right_keys(*this, right);
  std::vector<Expression> residual_conditions;
  for (const JoinCondition& condition : conditions) {
    if (!pair.has_variables_of(condition.expression)) {
      require_support(kind == JoinKind::kInner);
      left.correlated_conditions.push_back(condition);
      continue;
    }
    Expression predicate;
    call_translator(pair, types, condition.expression, [&](auto& translator, Node* node) {
      predicate = translator.translate_expression(node).value;
    });
    if (!orient_equality(predicate, left_count)) {
      require_support(condition.null_comparison == NullComparison::kNullIsDistinct);
      residual_conditions.push_back(std::move(predicate));
      continue;
    }
    visit_columns(predicate.arguments[1],
                  [&](Expression& column) { column.column.value -= left_count; });
    join.keys.push_back({left_keys.add_column(std::move(predicate.arguments[0])),
                         right_keys.add_column(std::move(predicate.arguments[1])),
                         condition.null_comparison});
  }
  left_keys.add_node();
  right_keys.add_node();

  types = types_[left.node];
  const size_t right_offset = types.size();
  if (!residual_conditions.empty()) {
    join.condition = combine_predicates(ExpressionKind::kAnd, std::move(residual_conditions));
    visit_columns(*join.condition, [&](Expression& column) {
      if (column.column.value > left_count) column.column.value += right_offset - left_count;
    });
  }
  if (has_right_columns(kind)) {
    types.append_range(types_[right.node]);
    append_variables(left, right, right_offset);
    left.columns.append_range(right.columns);
  } else if (kind == JoinKind::kMark) {
    types.push_back(kBooleanType);
    const OutputColumn layout{.value_index = static_cast<uint32_t>(right_offset)};
    left.columns.push_back(
        add_variable(left, BOOLOID, -1, InvalidOid, layout, /*is_computed=*/true));
  }
  join.output_indexes.resize(types.size());
  std::ranges::iota(join.output_indexes, 0U);
  left.node = add_node({std::move(join), {left.node, right.node}}, std::move(types));
  left.is_sorted = false;
  if (is_aggregate_subquery) replace_null_counts(left, right);
  return left;
}

std::vector<Node*> QueryBuilder::decorrelate_rows(QueryRows& rows,
                                                  std::span<Node** const> expressions) {
  std::vector<JoinCondition> conditions = std::exchange(rows.correlated_conditions, {});
  std::vector<Node**> correlated(expressions.begin(), expressions.end());
  for (JoinCondition& condition : conditions) correlated.push_back(&condition.expression);
  Aggregation outer_values;
  const auto find_outer_index = [&](const Node* variable) -> size_t {
    return std::ranges::find_if(outer_values.keys,
                                [&](const Node* key) { return are_nodes_equal(key, variable); }) -
           outer_values.keys.begin();
  };
  for (Node** expression : correlated) {
    for (Var* variable : find_variables(*expression)) {
      auto* node = reinterpret_cast<Node*>(variable);
      if (!rows.has_variables_of(node) && find_outer_index(node) == outer_values.keys.size()) {
        outer_values.keys.push_back(node);
      }
    }
  }
  if (outer_values.keys.empty()) return {};

  require_support(outer_rows_ != nullptr);
  // Without the conditions of the outer rows, there are only more partitions.
  QueryRows outer{.node = outer_rows_->node, .variables = outer_rows_->variables};
  for (Node* key : outer_values.keys) {
    // The subquery could tell apart values that are equal, such as 1.0 and 1.00.
    const PhysicalValue value = translate_value(outer, key);
    require_support(!value.operand.display_scale && !is_float(value.operand.value.type) &&
                    value.operand.value == translate_key(outer, key, /*needs_order=*/false));
  }
  QueryRows partitions = aggregate_rows(std::move(outer), outer_values);
  const std::vector<Node*> partition_keys = std::exchange(partitions.columns, {});
  std::vector<JoinCondition> partition_conditions;
  for (const auto [outer_key, key] : std::views::zip(outer_values.keys, partition_keys)) {
    const bool rejects_null = std::ranges::any_of(conditions, [&](const JoinCondition& condition) {
      return is_null_rejected(condition, outer_key);
    });
    partition_conditions.push_back(
        {make_equality(outer_key, key),
         rejects_null ? NullComparison::kNullIsDistinct : NullComparison::kNullIsEqual});
  }
  for (Node** expression : correlated) {
    *expression = replace_nodes(
        *expression, [](const Node* node) { return IsA(node, Var); },
        [&](Node* variable) {
          const size_t index = find_outer_index(variable);
          return index < partition_keys.size() ? partition_keys[index] : variable;
        });
  }
  // In a join without keys, a condition on the outer values alone would be tested for every pair.
  std::vector<JoinCondition> join_conditions;
  for (const JoinCondition& condition : conditions) {
    if (condition.null_comparison == NullComparison::kNullIsDistinct &&
        partitions.has_variables_of(condition.expression)) {
      filter_rows(partitions, condition.expression, /*allows_local=*/false);
    } else {
      join_conditions.push_back(condition);
    }
  }
  rows = join_rows(std::move(rows), std::move(partitions), JoinKind::kInner,
                   std::move(join_conditions));
  rows.correlated_conditions = std::move(partition_conditions);
  return partition_keys;
}

}  // namespace nyala
