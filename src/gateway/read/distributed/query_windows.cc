// The window functions and limits of QueryBuilder.
#include <ranges>

#include "exec/query/query_validation.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/expression_trees.h"
#include "gateway/read/distributed/query_builder.h"

extern "C" {
#include <catalog/pg_aggregate.h>
#include <catalog/pg_operator.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

using enum WindowFunctionKind;

/// Until the arguments are complete, the output of function N has this index plus N.
constexpr uint32_t kFirstFunctionIndex = 1U << 30;

constexpr std::array<std::pair<std::string_view, WindowFunctionKind>, 11> kFunctionKinds = {{
    {"row_number", kRowNumber},
    {"rank", kRank},
    {"dense_rank", kDenseRank},
    {"ntile", kNtile},
    {"percent_rank", kPercentRank},
    {"cume_dist", kCumulativeDistribution},
    {"lead", kLead},
    {"lag", kLead},
    {"first_value", kNthValue},
    {"nth_value", kNthValue},
    {"last_value", kLastValue},
}};

WindowFunctionKind get_window_kind(AggregateKind kind) {
  if (kind == AggregateKind::kCount) return kCount;
  if (kind == AggregateKind::kSum) return kSum;
  if (kind == AggregateKind::kMin) return kMin;
  require_support(kind == AggregateKind::kMax);
  return kMax;
}

/// Requires PostgreSQL mode.
Aggref* make_aggregate_of(const WindowFunc& call) {
  Aggref* aggregate = makeNode(Aggref);
  aggregate->aggfnoid = call.winfnoid;
  aggregate->aggtype = call.wintype;
  aggregate->aggcollid = call.wincollid;
  aggregate->inputcollid = call.inputcollid;
  aggregate->aggfilter = call.aggfilter;
  aggregate->aggstar = call.winstar;
  aggregate->aggkind = AGGKIND_NORMAL;
  foreach_ptr(Expr, argument, call.args) {
    aggregate->args = lappend(aggregate->args, makeTargetEntry(argument, 1, nullptr, false));
  }
  return aggregate;
}

/// Requires PostgreSQL mode.
Node* make_row_number_call() {
  WindowFunc* call = makeNode(WindowFunc);
  call->winfnoid = F_ROW_NUMBER;
  call->wintype = INT8OID;
  return reinterpret_cast<Node*>(call);
}

std::vector<OrderKey> remove_order_keys(std::vector<OrderKey> order,
                                        std::span<Node* const> expressions) {
  std::erase_if(order, [&](const OrderKey& key) {
    return std::ranges::any_of(expressions, [&](const Node* expression) {
      return are_nodes_equal(expression, key.expression);
    });
  });
  return order;
}

/// Returns keys in which two rows are equal only if their columns are.
std::vector<SortKey> list_value_keys(const QueryRows& rows) {
  std::vector<SortKey> keys;
  for (const Node* column : rows.columns) {
    for (const Var* variable : find_variables(column)) {
      if (!rows.variables.contains(variable->varattno)) continue;
      OutputColumn layout = rows.variables.at(variable->varattno);
      visit_output_indexes(layout, [&](uint32_t index) { keys.push_back({index}); });
    }
  }
  return keys;
}

}  // namespace

Node* QueryBuilder::add_window_function(QueryRows& result, Extension& arguments, WindowNode& window,
                                        WindowFrame frame, Node* node) {
  const WindowFunc& call = *castNode(WindowFunc, node);
  const QueryRows& rows = arguments.get_rows();
  const auto add_function = [&](WindowFunction function) {
    function.frame = frame;
    window.functions.push_back(function);
    return static_cast<uint32_t>(kFirstFunctionIndex + window.functions.size() - 1);
  };
  if (call.winagg) {
    const Aggref* aggregate = pg_call([&] { return make_aggregate_of(call); });
    ScanPlan plan;
    OutputColumn layout;
    call_translator(rows, types_[rows.node], aggregate, [&](auto& translator, Node* extracted) {
      layout = add_aggregate(plan, translator, *castNode(Aggref, extracted));
    });
    visit_output_indexes(layout, [&](uint32_t& index) {
      auto [kind, argument, filter] = plan.aggregates[index];
      if (filter) {
        Expression value = argument.value_or(make_boolean(true));
        const Type type = value.type;
        argument = make_node(ExpressionKind::kCase, type, *std::move(filter), std::move(value),
                             make_constant(type, {}));
      }
      index = add_function({get_window_kind(kind), argument.transform([&](const Expression& value) {
                              return arguments.add_column(value);
                            })});
    });
    return add_aggregate_variable(result, *aggregate, layout);
  }

  const std::string_view name = get_builtin_function_name(call.winfnoid);
  const auto* entry =
      std::ranges::find(kFunctionKinds, name, [](const auto& pair) { return pair.first; });
  require_support(entry != kFunctionKinds.end());
  WindowFunction function{.kind = entry->second, .parameter = 1};
  const auto get_argument = [&](int index) {
    return static_cast<Node*>(list_nth(call.args, index));
  };
  if (const int index = function.kind == kNtile ? 0 : 1; index < list_length(call.args)) {
    const NullableDatum parameter = compute_constant(get_argument(index)).datum;
    require_support(!parameter.isnull);
    function.parameter = DatumGetInt32(parameter.value);
  }
  if (function.kind < kLead) {
    return add_variable(result, call.wintype, -1, InvalidOid,
                        {.type = call.wintype, .value_index = add_function(function)},
                        /*is_computed=*/true);
  }
  if (name == "lag") function.parameter = -function.parameter;
  const PhysicalValue value = translate_value(rows, get_argument(0));
  const auto& [argument, display_scale] = value.operand;
  function.argument_index = arguments.add_column(argument);
  if (list_length(call.args) == 3) {
    const PhysicalValue replacement = translate_value(rows, get_argument(2));
    require_support(!display_scale && !replacement.operand.display_scale &&
                    value.is_stored_text == replacement.is_stored_text &&
                    value.type_modifier == replacement.type_modifier);
    function.default_index = arguments.add_column(replacement.operand.value);
  }
  OutputColumn layout{.value_index = add_function(function)};
  if (display_scale) {
    function.argument_index = arguments.add_column(*display_scale);
    layout.display_scale_index = add_function(function);
  }
  return add_variable(result, node, value, layout);
}

void QueryBuilder::add_window_functions(QueryRows& rows, const WindowDefinition& definition,
                                        std::span<Node* const> original_calls) {
  require_support(rows.local_conditions.empty());
  std::vector<Node*> partition_keys = definition.partition_keys;
  std::vector<OrderKey> order = definition.order;
  std::vector<OrderKey> tie_order = definition.tie_order;
  std::vector<Node*> calls(original_calls.begin(), original_calls.end());
  std::vector<Node**> expressions;
  for (Node*& key : partition_keys) expressions.push_back(&key);
  for (OrderKey& key : order) expressions.push_back(&key.expression);
  for (OrderKey& key : tie_order) expressions.push_back(&key.expression);
  for (Node*& call : calls) expressions.push_back(&call);
  partition_keys.append_range(decorrelate_rows(rows, expressions));

  WindowNode window;
  Extension arguments(*this, rows);
  for (Node* key : partition_keys) {
    require_bytewise_equality(pg_call([&] { return exprCollation(key); }));
    window.partition_indexes.push_back(
        arguments.add_column(translate_key(rows, key, /*needs_order=*/false)));
  }
  for (const OrderKey& key : order) window.order_keys.push_back(add_sort_key(arguments, key));
  for (const OrderKey& key : tie_order) window.tie_keys.push_back(add_sort_key(arguments, key));
  QueryRows results;
  for (Node* call : calls) {
    rows.columns.push_back(add_window_function(results, arguments, window, definition.frame, call));
  }
  arguments.add_node();

  std::vector<Type> types = types_[rows.node];
  for (auto [number, layout] : results.variables) {
    visit_output_indexes(
        layout, [&](uint32_t& index) { index = index - kFirstFunctionIndex + types.size(); });
    rows.variables.emplace(number, layout);
  }
  for (const WindowFunction& function : window.functions) {
    types.push_back(get_window_type(function, types_[rows.node]));
  }
  rows.node = add_node({std::move(window), {rows.node}}, std::move(types));
  rows.is_sorted = false;
}

void QueryBuilder::add_ordered_window_functions(QueryRows& rows, WindowDefinition window,
                                                std::vector<Node*> calls) {
  if (!rows.order) throw UnsupportedExpression{};
  std::vector<Node*> window_keys = window.partition_keys;
  window_keys.append_range(window.order | std::views::transform(&OrderKey::expression));
  window.tie_order = remove_order_keys(*rows.order, window_keys);
  const auto is_row_number = [](Node* call) {
    return castNode(WindowFunc, call)->winfnoid == F_ROW_NUMBER;
  };
  const size_t number_index = std::ranges::find_if(calls, is_row_number) - calls.begin();
  const size_t first_result_index = rows.columns.size();
  const size_t call_count = calls.size();
  if (number_index == call_count) calls.push_back(pg_call(make_row_number_call));
  std::vector<OrderKey> order = *rows.order;
  add_window_functions(rows, window, calls);
  order.push_back({rows.columns[first_result_index + number_index], Int8LessOperator});
  rows.order = std::move(order);
  rows.columns.resize(first_result_index + call_count);
}

void QueryBuilder::limit_rows(QueryRows& rows, uint64_t offset, std::optional<uint64_t> limit,
                              std::vector<Node*> partition_keys) {
  require_support(rows.local_conditions.empty());
  if (!rows.order) throw UnsupportedExpression{};
  if (partition_keys.empty() && rows.correlated_conditions.empty()) {
    return sort_rows(rows, offset, limit);
  }
  WindowDefinition window{.partition_keys = std::move(partition_keys)};
  window.order = remove_order_keys(*rows.order, window.partition_keys);
  Node* const call = pg_call(make_row_number_call);
  std::vector<SortKey> tie_keys;
  // The planner may have copied the subquery, and all copies must return the same values.
  if (!rows.correlated_conditions.empty()) tie_keys = list_value_keys(rows);
  add_window_functions(rows, window, {&call, 1});
  std::get<WindowNode>(plan_.nodes[rows.node].operation).tie_keys = std::move(tie_keys);
  const OutputColumn& layout = rows.variables.at(castNode(Var, rows.columns.back())->varattno);
  rows.columns.pop_back();
  const auto compare_position = [&](ExpressionKind kind, uint64_t bound) {
    return make_comparison(kind, make_input_reference(layout.value_index, kBigintType),
                           static_cast<int64_t>(std::min<uint64_t>(bound, INT64_MAX)));
  };
  std::vector<Expression> bounds;
  if (limit) bounds.push_back(compare_position(ExpressionKind::kLessOrEqual, offset + *limit));
  if (offset != 0) bounds.push_back(compare_position(ExpressionKind::kGreater, offset));
  ScanPlan plan = make_identity_plan(types_[rows.node]);
  plan.filter = combine_predicates(ExpressionKind::kAnd, std::move(bounds));
  rows.node = add_select(rows.node, std::move(plan));
}

}  // namespace nyala
