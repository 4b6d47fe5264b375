#include "gateway/postgres/sql_function_results.h"

extern "C" {
#include <catalog/indexing.h>
#include <catalog/pg_proc.h>
#include <executor/functions.h>
}

namespace nyala {
namespace {

/// Wraps each whole-row variable that the conversion would expand in a cast to its own type, which
/// the planner removes. Returns true if there was one.
bool wrap_record_variables(Expr** expression) {
  check_stack_depth();
  bool has_changed = false;
  if (IsA(*expression, RowExpr)) {
    List* fields = castNode(RowExpr, *expression)->args;
    for (int index = 0; index < list_length(fields); ++index) {
      has_changed |=
          wrap_record_variables(reinterpret_cast<Expr**>(&lfirst(list_nth_cell(fields, index))));
    }
  } else if (IsA(*expression, Var) && castNode(Var, *expression)->varattno == InvalidAttrNumber &&
             castNode(Var, *expression)->vartype == RECORDOID) {
    *expression = reinterpret_cast<Expr*>(
        makeRelabelType(*expression, RECORDOID, -1, InvalidOid, COERCE_EXPLICIT_CAST));
    has_changed = true;
  }
  return has_changed;
}

/// `body` is a Query, or a List of bodies.
bool wrap_result_variables(Node* body) {
  if (body == nullptr) return false;
  bool has_changed = false;
  if (IsA(body, List)) {
    foreach_ptr(Node, element, castNode(List, body)) has_changed |= wrap_result_variables(element);
    return has_changed;
  }
  const Query* query = castNode(Query, body);
  foreach_node(TargetEntry, entry,
               query->commandType == CMD_SELECT ? query->targetList : query->returningList) {
    // PostgreSQL converts a sort or group key in an outer query, where it is an ordinary column.
    if (entry->ressortgroupref == 0) has_changed |= wrap_record_variables(&entry->expr);
  }
  return has_changed;
}

bool is_sql_function(const ParseState* state) {
  ParseState function_state{};
  sql_fn_parser_setup(&function_state, nullptr);
  return state->p_paramref_hook == function_state.p_paramref_hook;
}

}  // namespace

void wrap_sql_function_results(const ParseState* state, Query* query) {
  if (is_sql_function(state)) wrap_result_variables(reinterpret_cast<Node*>(query));
}

void wrap_stored_function_results(Oid function_id) {
  CommandCounterIncrement();
  const HeapTuple tuple = SearchSysCacheCopy1(PROCOID, ObjectIdGetDatum(function_id));
  int attribute_number = Anum_pg_proc_prosqlbody;
  bool is_null = false;
  Datum stored_body = SysCacheGetAttr(PROCOID, tuple, Anum_pg_proc_prosqlbody, &is_null);
  if (is_null) return;
  auto* body = static_cast<Node*>(stringToNode(TextDatumGetCString(stored_body)));
  if (!wrap_result_variables(body)) return;
  stored_body = CStringGetTextDatum(nodeToString(body));
  const Relation catalog = table_open(ProcedureRelationId, RowExclusiveLock);
  CatalogTupleUpdate(catalog, &tuple->t_self,
                     heap_modify_tuple_by_cols(tuple, RelationGetDescr(catalog), 1,
                                               &attribute_number, &stored_body, &is_null));
  table_close(catalog, RowExclusiveLock);
}

}  // namespace nyala
