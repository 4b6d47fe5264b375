#include "gateway/write/executor/speculative_evaluation.h"

#include <algorithm>
#include <array>

#include "gateway/catalog/user_types.h"
#include "gateway/write/planner/function_calls.h"

namespace nyala {
namespace {

/// Cancellation, exhausted resources and failures of the system.
constexpr std::array kInputIndependentErrorClasses = {
    ERRCODE_TRANSACTION_ROLLBACK, ERRCODE_INSUFFICIENT_RESOURCES, ERRCODE_OPERATOR_INTERVENTION,
    ERRCODE_SYSTEM_ERROR, ERRCODE_INTERNAL_ERROR};

bool is_unsafe_function(Oid function_id, void*) {
  // The functions that map tables to XML run queries.
  if (function_id >= FirstNormalObjectId || get_func_rettype(function_id) == XMLOID) return true;
  return is_stateful_function(function_id);
}

bool has_unsafe_node(Node* node, void*) {
  if (node == nullptr) return false;
  if (IsA(node, NextValueExpr) ||
      (IsA(node, Param) && castNode(Param, node)->paramkind == PARAM_EXEC)) {
    return true;
  }
  return walk_domain_checks(node, has_unsafe_node) ||
         check_functions_in_node(node, is_unsafe_function, nullptr) ||
         expression_tree_walker(node, has_unsafe_node, nullptr);
}

}  // namespace

bool is_safe_to_speculate(Node* expression) { return !has_unsafe_node(expression, nullptr); }

bool try_evaluation(absl::FunctionRef<bool()> evaluate) {
  const MemoryContext caller_memory = CurrentMemoryContext;
  volatile bool result = false;
  PG_TRY();
  {
    result = evaluate();
  }
  PG_CATCH();
  {
    if (std::ranges::contains(kInputIndependentErrorClasses, ERRCODE_TO_CATEGORY(geterrcode()))) {
      PG_RE_THROW();
    }
    MemoryContextSwitchTo(caller_memory);
    FlushErrorState();
  }
  PG_END_TRY();
  return result;
}

}  // namespace nyala
