#include "gateway/catalog/partition_defaults.h"

#include <array>

#include "gateway/catalog/internal_objects.h"
#include "gateway/catalog/partition_views.h"

extern "C" {
#include <access/relation.h>
#include <catalog/pg_attrdef.h>
#include <parser/parsetree.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

/// Requires the range table of the query that has `node`.
Node* replace_calls(Node* node, void* range_table) {
  if (node == nullptr || IsA(node, Query)) return node;
  const FuncExpr* call = IsA(node, FuncExpr) ? castNode(FuncExpr, node) : nullptr;
  if (call == nullptr ||
      (call->funcid != F_PG_GET_EXPR_PG_NODE_TREE_OID &&
       call->funcid != F_PG_GET_EXPR_PG_NODE_TREE_OID_BOOL) ||
      !IsA(linitial(call->args), Var)) {
    return expression_tree_mutator(node, replace_calls, range_table);
  }
  const Var* expression = linitial_node(Var, call->args);
  if (expression->varlevelsup != 0 ||
      rt_fetch(expression->varno, static_cast<List*>(range_table))->relid !=
          AttrDefaultRelationId) {
    return node;
  }
  Var* column = makeVar(expression->varno, Anum_pg_attrdef_adnum, INT2OID, -1, InvalidOid, 0);
  column->varnullingrels = bms_copy(expression->varnullingrels);
  List* arguments = list_copy(call->args);
  if (list_length(arguments) == 2) arguments = lappend(arguments, makeBoolConst(false, false));
  constexpr std::array<Oid, 4> kArgumentTypes = {PG_NODE_TREEOID, OIDOID, BOOLOID, INT2OID};
  return reinterpret_cast<Node*>(makeFuncExpr(
      find_internal_function("format_default", kArgumentTypes), TEXTOID, lappend(arguments, column),
      call->funccollid, call->inputcollid, COERCE_EXPLICIT_CALL));
}

/// Returns nullptr if the table's column has no default, or is generated.
const char* find_table_default(Oid table_id, const char* column_name) {
  const Relation table = try_relation_open(table_id, AccessShareLock);
  if (table == nullptr) return nullptr;
  const AttrNumber attribute = get_attnum(table_id, column_name);
  const Node* expression = attribute > 0 && get_attgenerated(table_id, attribute) == '\0'
                               ? TupleDescGetDefault(RelationGetDescr(table), attribute)
                               : nullptr;
  relation_close(table, AccessShareLock);
  return expression != nullptr ? nodeToString(expression) : nullptr;
}

}  // namespace

void resolve_default_expressions(Query* query) {
  // A grouped query may not output adnum.
  if (query->commandType != CMD_SELECT || query->groupClause != NIL || query->groupingSets != NIL)
    return;
  query->targetList =
      castNode(List, replace_calls(reinterpret_cast<Node*>(query->targetList), query->rtable));
}

}  // namespace nyala

extern "C" {

/// The arguments are those of pg_get_expr, and the number of the column.
PG_FUNCTION_INFO_V1(nyala_format_default);
Datum nyala_format_default(PG_FUNCTION_ARGS) {
  const Oid relation_id = PG_GETARG_OID(1);
  if (const Oid table_id = nyala::find_partition_parent(relation_id); OidIsValid(table_id)) {
    const char* column_name = get_attname(relation_id, PG_GETARG_INT16(3), true);
    const char* expression =
        column_name != nullptr ? nyala::find_table_default(table_id, column_name) : nullptr;
    if (expression == nullptr) PG_RETURN_NULL();
    fcinfo->args[0].value = CStringGetTextDatum(expression);
    fcinfo->args[1].value = ObjectIdGetDatum(table_id);
    const Datum text = pg_get_expr_ext(fcinfo);
    // The executor keeps the constant arguments for its next call.
    fcinfo->args[1].value = ObjectIdGetDatum(relation_id);
    return text;
  }
  return pg_get_expr_ext(fcinfo);
}

}  // extern "C"
