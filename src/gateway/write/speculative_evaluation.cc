#include "gateway/write/speculative_evaluation.h"

#include <algorithm>
#include <array>

extern "C" {
#include <catalog/pg_proc.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

/// Volatile, but no later call can tell that they ran.
constexpr std::array<Oid, 5> kStatelessFunctions = {F_CLOCK_TIMESTAMP, F_GEN_RANDOM_UUID, F_UUIDV4,
                                                    F_UUIDV7_, F_UUIDV7_INTERVAL};
/// Cancellation, exhausted resources and failures of the system.
constexpr std::array kInputIndependentErrorClasses = {
    ERRCODE_TRANSACTION_ROLLBACK, ERRCODE_INSUFFICIENT_RESOURCES, ERRCODE_OPERATOR_INTERVENTION,
    ERRCODE_SYSTEM_ERROR, ERRCODE_INTERNAL_ERROR};

bool is_unsafe_function(Oid function_id, void*) {
  // The functions that map tables to XML run queries.
  if (function_id >= FirstNormalObjectId || get_func_rettype(function_id) == XMLOID) return true;
  return func_volatile(function_id) == PROVOLATILE_VOLATILE &&
         !std::ranges::contains(kStatelessFunctions, function_id);
}

bool has_unsafe_node(Node* node, void*) {
  if (node == nullptr) return false;
  if (IsA(node, NextValueExpr) ||
      (IsA(node, Param) && castNode(Param, node)->paramkind == PARAM_EXEC)) {
    return true;
  }
  return check_functions_in_node(node, is_unsafe_function, nullptr) ||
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
