#include "gateway/catalog/partition_defaults.h"

#include <array>

extern "C" {
#include <catalog/pg_attrdef.h>
#include <catalog/pg_authid_d.h>
#include <parser/analyze.h>
#include <parser/parse_param.h>
#include <parser/parser.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

/// The parameters are those of pg_get_expr, and the number of the column. It calls no function of
/// the schema nyala, because the role may lack that privilege.
constexpr char kDefaultSql[] = R"sql(
  SELECT CASE WHEN pg_catalog.starts_with($1::pg_catalog.text, '{SETTODEFAULT ') THEN (
      SELECT pg_catalog.pg_get_expr(adbin, adrelid, $3)
      FROM pg_catalog.pg_inherits, pg_catalog.pg_attribute own, pg_catalog.pg_attribute parent,
        pg_catalog.pg_attrdef
      WHERE inhrelid OPERATOR(pg_catalog.=) $2 AND own.attrelid OPERATOR(pg_catalog.=) $2
        AND own.attnum OPERATOR(pg_catalog.=) $4
        AND parent.attrelid OPERATOR(pg_catalog.=) inhparent
        AND parent.attname OPERATOR(pg_catalog.=) own.attname
        AND parent.attgenerated OPERATOR(pg_catalog.=) ''
        AND adrelid OPERATOR(pg_catalog.=) inhparent AND adnum OPERATOR(pg_catalog.=) parent.attnum)
    ELSE pg_catalog.pg_get_expr($1, $2, $3) END)sql";

struct Substitution {
  List* arguments = NIL;
  int query_depth = 0;
};

Node* substitute_arguments(Node* node, void* context) {
  if (node == nullptr) return nullptr;
  const Substitution& substitution = *static_cast<Substitution*>(context);
  if (IsA(node, Param)) {
    auto* argument = static_cast<Node*>(
        copyObjectImpl(list_nth(substitution.arguments, castNode(Param, node)->paramid - 1)));
    IncrementVarSublevelsUp(argument, substitution.query_depth, 0);
    return argument;
  }
  if (!IsA(node, Query)) return expression_tree_mutator(node, substitute_arguments, context);
  Substitution nested{substitution.arguments, substitution.query_depth + 1};
  Query* query = query_tree_mutator(castNode(Query, node), substitute_arguments, &nested, 0);
  query->hasSubLinks = checkExprHasSubLink(reinterpret_cast<Node*>(substitution.arguments));
  foreach_node(RTEPermissionInfo, permission, query->rteperminfos) permission->checkAsUser =
      BOOTSTRAP_SUPERUSERID;
  return reinterpret_cast<Node*>(query);
}

Node* make_default_expression(List* arguments) {
  constexpr std::array<Oid, 4> kTypes = {PG_NODE_TREEOID, OIDOID, BOOLOID, INT2OID};
  RawStmt* statement = linitial_node(RawStmt, raw_parser(kDefaultSql, RAW_PARSE_DEFAULT));
  ParseState* parser = make_parsestate(nullptr);
  setup_parse_fixed_parameters(parser, kTypes.data(), kTypes.size());
  const Query* query = transformTopLevelStmt(parser, statement);
  free_parsestate(parser);
  Substitution substitution{arguments};
  return substitute_arguments(
      reinterpret_cast<Node*>(linitial_node(TargetEntry, query->targetList)->expr), &substitution);
}

/// `context` is the query that has `node`.
Node* replace_calls(Node* node, void* context) {
  if (node == nullptr || IsA(node, Query)) return node;
  const FuncExpr* call = IsA(node, FuncExpr) ? castNode(FuncExpr, node) : nullptr;
  if (call == nullptr ||
      (call->funcid != F_PG_GET_EXPR_PG_NODE_TREE_OID &&
       call->funcid != F_PG_GET_EXPR_PG_NODE_TREE_OID_BOOL) ||
      !IsA(linitial(call->args), Var)) {
    return expression_tree_mutator(node, replace_calls, context);
  }
  Query* query = static_cast<Query*>(context);
  const Var* expression = linitial_node(Var, call->args);
  if (expression->varlevelsup != 0 ||
      rt_fetch(expression->varno, query->rtable)->relid != AttrDefaultRelationId ||
      contain_aggs_of_level(node, 0) || contain_windowfuncs(node) || expression_returns_set(node)) {
    return node;
  }
  Var* column = makeVar(expression->varno, Anum_pg_attrdef_adnum, INT2OID, -1, InvalidOid, 0);
  column->varnullingrels = bms_copy(expression->varnullingrels);
  List* arguments = list_copy(call->args);
  if (list_length(arguments) == 2) arguments = lappend(arguments, makeBoolConst(false, false));
  query->hasSubLinks = true;
  return make_default_expression(lappend(arguments, column));
}

}  // namespace

void resolve_default_expressions(Query* query) {
  // A grouped query may not output adnum.
  if (query->commandType != CMD_SELECT || query->groupClause != NIL || query->groupingSets != NIL)
    return;
  query->targetList =
      castNode(List, replace_calls(reinterpret_cast<Node*>(query->targetList), query));
}

}  // namespace nyala
