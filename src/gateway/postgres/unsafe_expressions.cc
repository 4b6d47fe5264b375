#include "gateway/postgres/unsafe_expressions.h"

extern "C" {
#include <access/xact.h>
#include <catalog/pg_language_d.h>
#include <catalog/pg_proc.h>
#include <funcapi.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

bool assigns_name_element(Node* node, void* = nullptr) {
  if (node == nullptr) return false;
  if (IsA(node, Query))
    return query_tree_walker(castNode(Query, node), assigns_name_element, nullptr,
                             QTW_IGNORE_RANGE_TABLE);
  if (IsA(node, SubscriptingRef) && castNode(SubscriptingRef, node)->refassgnexpr != nullptr &&
      castNode(SubscriptingRef, node)->refcontainertype == NAMEOID) {
    return true;
  }
  return expression_tree_walker(node, assigns_name_element, nullptr);
}

bool has_varying_record_set(Node* node, void* = nullptr) {
  if (node == nullptr) return false;
  if (IsA(node, FuncExpr) && castNode(FuncExpr, node)->funcretset &&
      get_expr_result_type(node, nullptr, nullptr) == TYPEFUNC_RECORD) {
    foreach_ptr(Node, argument, castNode(FuncExpr, node)->args) {
      const bool is_record =
          exprType(argument) == RECORDOID || exprType(argument) == RECORDARRAYOID;
      if (is_record && !IsA(argument, RowExpr) && !IsA(argument, Const)) return true;
    }
  }
  return expression_tree_walker(node, has_varying_record_set, nullptr);
}

}  // namespace

void check_name_assignments(const PlannerCall& call) {
  if (!assigns_name_element(reinterpret_cast<Node*>(call.query))) return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("assignment to an element of a value of type name is not supported by Nyala"),
          errhint("Use overlay."));
}

void check_record_sets(Query* query) {
  if (!query->hasTargetSRFs || !has_varying_record_set(reinterpret_cast<Node*>(query->targetList)))
    return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("a set-returning function in a select list cannot take its row type from a "
                 "variable of type record"),
          errhint("Call the function in FROM."));
}

void check_unsafe_function(Oid function_id) {
  if ((function_id != F_TS_DELETE_TSVECTOR_TEXT && function_id != F_TS_DELETE_TSVECTOR__TEXT) ||
      superuser()) {
    return;
  }
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("ts_delete is supported by Nyala only for superusers"));
}

void check_output_parameters(Oid function_id) {
  CommandCounterIncrement();
  const HeapTuple tuple = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function_id));
  if (static_cast<Form_pg_proc>(GETSTRUCT(tuple))->prolang != SQLlanguageId) return;
  Oid* type_ids = nullptr;
  char** names = nullptr;
  char* modes = nullptr;
  const int parameter_count = get_func_arg_info(tuple, &type_ids, &names, &modes);
  for (int index = 0; index < parameter_count; ++index) {
    const Oid type_id = type_ids[index];
    // PostgreSQL rejects an input of type record.
    if (get_typtype(type_id) != TYPTYPE_PSEUDO || IsPolymorphicType(type_id) ||
        type_id == RECORDOID || type_id == RECORDARRAYOID) {
      continue;
    }
    ereport(ERROR, errcode(ERRCODE_INVALID_FUNCTION_DEFINITION),
            errmsg("SQL functions cannot have arguments of type %s", format_type_be(type_id)));
  }
}

}  // namespace nyala
