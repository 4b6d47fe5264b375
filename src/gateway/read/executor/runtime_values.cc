#include "gateway/read/executor/runtime_values.h"

#include <algorithm>
#include <ranges>

#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/recoverable_call.h"
#include "gateway/read/translation/expression_algebra.h"

namespace nyala {
namespace {

bool contains_pending_subquery(Node* node, EState* statement) {
  if (node == nullptr) return false;
  if (!IsA(node, Param)) return expression_tree_walker(node, contains_pending_subquery, statement);
  const Param* parameter = castNode(Param, node);
  return parameter->paramkind == PARAM_EXEC &&
         statement->es_param_exec_vals[parameter->paramid].execPlan != nullptr;
}

bool can_fail(const Expr* expression) {
  if (IsA(expression, RelabelType)) {
    return can_fail(reinterpret_cast<const RelabelType*>(expression)->arg);
  }
  return !IsA(expression, Param) && !IsA(expression, Var) && !IsA(expression, SQLValueFunction);
}

}  // namespace

RuntimeValues::RuntimeValues(PlanState& node, List* expressions) : node_(node) {
  const List* states = pg_call([&] { return ExecInitExprList(expressions, &node); });
  entries_.reserve(list_length(states));
  foreach_ptr(ExprState, state, states) entries_.push_back({.state = state});
}

void RuntimeValues::clear_values() {
  for (Entry& entry : entries_) entry.value.reset();
}

void RuntimeValues::clear_failures() {
  for (Entry& entry : entries_) {
    if (!std::exchange(entry.has_failed, false)) continue;
    pg_call([&] {
      const MemoryContext caller_context = MemoryContextSwitchTo(node_.state->es_query_cxt);
      entry.state = ExecInitExpr(entry.state->expr, &node_);
      MemoryContextSwitchTo(caller_context);
    });
  }
}

NullableDatum RuntimeValues::read_value(int index) {
  Entry& entry = entries_[index];
  if (entry.value) return *entry.value;
  require_support(!entry.has_failed);
  NullableDatum result{};
  const auto evaluate_expression = [&] {
    result.value = ExecEvalExpr(entry.state, node_.ps_ExprContext, &result.isnull);
  };
  if (!can_fail(entry.state->expr) || has_pending_subquery(index)) {
    pg_call(evaluate_expression);
  } else {
    entry.has_failed = !try_in_subtransaction(evaluate_expression);
    require_support(!entry.has_failed);
  }
  return entry.value.emplace(result);
}

bool RuntimeValues::has_pending_subquery(int index) const {
  const Entry& entry = entries_[index];
  return !entry.value && pg_call([&] {
    return contains_pending_subquery(reinterpret_cast<Node*>(entry.state->expr), node_.state);
  });
}

bool RuntimeValues::has_pending_subquery() const {
  return std::ranges::any_of(std::views::iota(0, static_cast<int>(entries_.size())),
                             [this](int index) { return has_pending_subquery(index); });
}

}  // namespace nyala
