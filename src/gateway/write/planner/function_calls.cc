#include "gateway/write/planner/function_calls.h"

#include <algorithm>
#include <array>

#include "gateway/postgres/default_arguments.h"

extern "C" {
#include <catalog/pg_language.h>
#include <catalog/pg_proc.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

constexpr auto kStatelessFunctions = std::to_array<Oid>(
    {F_CLOCK_TIMESTAMP, F_GEN_RANDOM_UUID, F_UUIDV4, F_UUIDV7_, F_UUIDV7_INTERVAL});
/// Stateful, but a rollback has nothing of theirs to undo.
constexpr auto kRepeatableFunctions = std::to_array<Oid>(
    {F_NEXTVAL, F_CURRVAL, F_LASTVAL, F_RANDOM_, F_RANDOM_INT4_INT4, F_RANDOM_INT8_INT8,
     F_RANDOM_NUMERIC_NUMERIC, F_RANDOM_NORMAL, F_TIMEOFDAY, F_PG_SLEEP});

bool is_volatile_function(Oid function_id) {
  return func_volatile(function_id) == PROVOLATILE_VOLATILE;
}

/// True for this extension's own functions, except read_changes, which evaluates policies.
bool is_c_function_without_queries(Oid function_id) {
  const HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_id));
  if (!HeapTupleIsValid(tuple)) return false;
  const auto* function = reinterpret_cast<Form_pg_proc>(GETSTRUCT(tuple));
  const bool is_match =
      function->prolang == ClanguageId && strcmp(NameStr(function->proname), "read_changes") != 0;
  ReleaseSysCache(tuple);
  return is_match;
}

bool is_query_function(Oid function_id) {
  if (func_volatile(function_id) == PROVOLATILE_IMMUTABLE) return false;
  if (function_id == F_TS_STAT_TEXT || function_id == F_TS_STAT_TEXT_TEXT ||
      function_id == F_TS_REWRITE_TSQUERY_TEXT) {
    return true;
  }
  // The functions that map tables to XML run queries.
  return function_id < FirstNormalObjectId ? get_func_rettype(function_id) == XMLOID
                                           : !is_c_function_without_queries(function_id);
}

bool has_matching_call(Node* node, void* predicate) {
  if (node == nullptr) return false;
  if (IsA(node, Query)) {
    return query_tree_walker(castNode(Query, node), has_matching_call, predicate, 0);
  }
  const auto is_match = [](Oid function_id, void* argument) {
    return (*static_cast<FunctionPredicate*>(argument))(function_id);
  };
  return check_functions_in_node(node, is_match, predicate) ||
         has_matching_call(find_default_arguments(node), predicate) ||
         expression_tree_walker(node, has_matching_call, predicate);
}

bool has_possible_query(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (IsA(node, Query)) {
    return query_tree_walker(castNode(Query, node), has_possible_query, nullptr, 0);
  }
  const auto is_match = [](Oid id, void*) {
    return id < FirstNormalObjectId ? is_query_function(id) : !is_c_function_without_queries(id);
  };
  return (IsA(node, CoerceToDomain) && exprType(node) >= FirstNormalObjectId) ||
         check_functions_in_node(node, is_match, nullptr) ||
         expression_tree_walker(node, has_possible_query, nullptr);
}

}  // namespace

bool calls_function(void* node, FunctionPredicate predicate) {
  return has_matching_call(static_cast<Node*>(node), static_cast<void*>(&predicate));
}

bool is_stateful_function(Oid function_id) {
  return is_volatile_function(function_id) &&
         !std::ranges::contains(kStatelessFunctions, function_id);
}

bool calls_stateful_function(void* node) { return calls_function(node, is_stateful_function); }

bool calls_query_function(void* node) { return calls_function(node, is_query_function); }

bool calls_builtin_query_function(void* node) {
  return calls_function(node,
                        [](Oid id) { return id < FirstNormalObjectId && is_query_function(id); });
}

bool may_run_queries(void* node) { return has_possible_query(static_cast<Node*>(node), nullptr); }

bool calls_volatile_query_function(void* node) {
  return calls_function(node,
                        [](Oid id) { return is_volatile_function(id) && is_query_function(id); });
}

bool calls_volatile_user_function(void* node) {
  return calls_function(node, [](Oid id) {
    return id == F_SETVAL_REGCLASS_INT8 || id == F_SETVAL_REGCLASS_INT8_BOOL ||
           (id >= FirstNormalObjectId && is_volatile_function(id));
  });
}

bool calls_function_with_side_effects(void* node) {
  return calls_function(node, [](Oid id) {
    return is_stateful_function(id) && !std::ranges::contains(kRepeatableFunctions, id);
  });
}

}  // namespace nyala
