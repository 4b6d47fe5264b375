#include "gateway/read/range_conditions.h"

#include <algorithm>
#include <array>
#include <string_view>

#include "gateway/read/aggregate_rewrite.h"
#include "gateway/read/partial_aggregation.h"
#include "gateway/read/query_rewrites.h"

extern "C" {
#include <access/transam.h>
#include <catalog/namespace.h>
#include <optimizer/optimizer.h>
#include <parser/parse_coerce.h>
#include <parser/parse_oper.h>
#include <parser/parse_relation.h>
#include <parser/parsetree.h>
#include <rewrite/rewriteManip.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

/// Returns InvalidOid for a type that is not supported.
Oid find_min_function(Oid type) {
  constexpr std::array<std::pair<Oid, Oid>, 8> kFunctions = {{{INT2OID, F_MIN_INT2},
                                                              {INT4OID, F_MIN_INT4},
                                                              {INT8OID, F_MIN_INT8},
                                                              {NUMERICOID, F_MIN_NUMERIC},
                                                              {FLOAT8OID, F_MIN_FLOAT8},
                                                              {DATEOID, F_MIN_DATE},
                                                              {TIMESTAMPOID, F_MIN_TIMESTAMP},
                                                              {TIMESTAMPTZOID, F_MIN_TIMESTAMPTZ}}};
  const auto* entry = std::ranges::find(kFunctions, type, &std::pair<Oid, Oid>::first);
  return entry != kFunctions.end() ? entry->second : InvalidOid;
}

/// True if every evaluation of `input`, which is in `query`, gives the same rows. A limit or a
/// floating-point sum may not.
bool is_repeatable(const RangeTblEntry& input, const Query& query) {
  const Query* subquery = input.subquery;
  if (input.rtekind == RTE_CTE) {
    foreach_node(CommonTableExpr, definition, input.ctelevelsup == 0 ? query.cteList : NIL) {
      if (strcmp(definition->ctename, input.ctename) == 0)
        subquery = castNode(Query, definition->ctequery);
    }
    if (subquery == nullptr) return false;
  }
  if (query.hasSubLinks || input.tablesample != nullptr || input.securityQuals != NIL) return false;
  if (subquery == nullptr) return true;
  foreach_node(RangeTblEntry, entry, subquery->rtable) {
    if (!is_repeatable(*entry, *subquery)) return false;
  }
  return subquery->commandType == CMD_SELECT && !subquery->hasAggs && !subquery->hasWindowFuncs &&
         !subquery->hasDistinctOn && subquery->limitCount == nullptr &&
         subquery->limitOffset == nullptr && subquery->rowMarks == NIL;
}

bool has_outer_column(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  if (IsA(node, Var)) return castNode(Var, node)->varlevelsup > 0;
  return expression_tree_walker(node, has_outer_column, nullptr);
}

struct Comparison {
  Var* column = nullptr;
  /// The column, perhaps with a cast.
  Node* operand = nullptr;
  Oid operator_id = InvalidOid;
  Node* bound = nullptr;
};

std::optional<Comparison> match_comparison(Node* condition, int table_index) {
  if (!IsA(condition, OpExpr)) return std::nullopt;
  const OpExpr* operation = castNode(OpExpr, condition);
  if (!is_builtin_comparison(operation->opno)) return std::nullopt;
  if (const std::string_view name = get_opname(operation->opno); name == "=" || name == "<>") {
    return std::nullopt;
  }
  foreach_ptr(Node, operand, operation->args) {
    Node* column = strip_implicit_coercions(operand);
    if (!IsA(column, Var) || castNode(Var, column)->varno != table_index) continue;
    const bool is_left = foreach_current_index(operand) == 0;
    return Comparison{castNode(Var, column), operand,
                      is_left ? operation->opno : get_commutator(operation->opno),
                      static_cast<Node*>(list_nth(operation->args, is_left ? 1 : 0))};
  }
  return std::nullopt;
}

/// True for a column, perhaps with a constant interval added or subtracted.
bool is_plain_bound(Node* bound) {
  bound = strip_implicit_coercions(bound);
  if (!IsA(bound, OpExpr)) return IsA(bound, Var);
  const OpExpr* operation = castNode(OpExpr, bound);
  return operation->opno < FirstGenbkiObjectId && IsA(linitial(operation->args), Var) &&
         IsA(llast(operation->args), Const) &&
         llast_node(Const, operation->args)->consttype == INTERVALOID;
}

struct RestrictionSearch {
  int table_index = 0;
  int input_index = 0;
};

/// True if a part of a join tree may remove rows of the input before their bounds are evaluated.
bool restricts_input(Node* node, RestrictionSearch* search) {
  if (node == nullptr || match_comparison(node, search->table_index)) return false;
  if (IsA(node, Var)) return castNode(Var, node)->varno == search->input_index;
  return expression_tree_walker(node, restricts_input, search);
}

Node* cast_implicitly(Node* expression, Oid type) {
  return coerce_to_target_type(nullptr, expression, exprType(expression), type, -1,
                               COERCION_IMPLICIT, COERCE_IMPLICIT_CAST, -1);
}

/// Returns ARRAY(SELECT bound FROM input WHERE bound IS NOT NULL ORDER BY 1).
Node* make_bound_array(Node* bound, const Query& query, int input_index) {
  Query* bounds = makeNode(Query);
  bounds->commandType = CMD_SELECT;
  bounds->canSetTag = true;
  auto* input = castNode(RangeTblEntry, copyObjectImpl(rt_fetch(input_index, query.rtable)));
  bounds->rtable = lappend(NIL, input);
  IncrementVarSublevelsUp_rtable(bounds->rtable, 2, 0);
  if (input->perminfoindex != 0) {
    bounds->rteperminfos = lappend(NIL, getRTEPermissionInfo(query.rteperminfos, input));
    input->perminfoindex = 1;
  }
  bounds->targetList = make_target_list(lappend(NIL, bound));
  TargetEntry* output = linitial_node(TargetEntry, bounds->targetList);
  ChangeVarNodes(reinterpret_cast<Node*>(output), input_index, kInputIndex, 0);

  NullTest* is_known = makeNode(NullTest);
  is_known->arg = static_cast<Expr*>(copyObjectImpl(output->expr));
  is_known->nulltesttype = IS_NOT_NULL;
  RangeTblRef* reference = makeNode(RangeTblRef);
  reference->rtindex = kInputIndex;
  bounds->jointree = makeFromExpr(lappend(NIL, reference), reinterpret_cast<Node*>(is_known));

  SortGroupClause* order = makeNode(SortGroupClause);
  order->tleSortGroupRef = output->ressortgroupref = 1;
  get_sort_group_operators(exprType(bound), true, true, false, &order->sortop, &order->eqop,
                           nullptr, &order->hashable);
  bounds->sortClause = lappend(NIL, order);

  SubLink* array = makeNode(SubLink);
  array->subLinkType = ARRAY_SUBLINK;
  array->subselect = reinterpret_cast<Node*>(bounds);
  return reinterpret_cast<Node*>(array);
}

Node* make_any_test(Oid operator_id, List* arguments) {
  ScalarArrayOpExpr* test = makeNode(ScalarArrayOpExpr);
  test->opno = operator_id;
  test->opfuncid = get_opcode(operator_id);
  test->useOr = true;
  test->args = arguments;
  return reinterpret_cast<Node*>(test);
}

}  // namespace

std::optional<RangeCondition> analyze_range_condition(Node* condition, const Query& query,
                                                      int table_index) {
  const std::optional<Comparison> comparison = match_comparison(condition, table_index);
  if (!comparison || has_outer_column(condition, nullptr)) return std::nullopt;
  auto [column, operand, operator_id, bound] = *comparison;
  RestrictionSearch search{table_index};
  if (!bms_get_singleton_member(pull_varnos(nullptr, bound), &search.input_index) ||
      search.input_index == table_index || !OidIsValid(find_min_function(column->vartype)) ||
      !OidIsValid(find_min_function(exprType(bound)))) {
    return std::nullopt;
  }
  const RangeTblEntry& input = *rt_fetch(search.input_index, query.rtable);
  if (input.rtekind == RTE_JOIN || !is_repeatable(input, query) ||
      (!is_plain_bound(bound) &&
       restricts_input(reinterpret_cast<Node*>(query.jointree), &search))) {
    return std::nullopt;
  }
  if (Node* converted = cast_implicitly(bound, exprType(operand))) bound = converted;
  const Oid type = exprType(bound);
  operand = cast_implicitly(operand, type);
  if (operand == nullptr) return std::nullopt;

  const auto find_operator = [=](const char* name) {
    return OpernameGetOprid(
        lappend(lappend(NIL, makeString(pstrdup("pg_catalog"))), makeString(pstrdup(name))), type,
        type);
  };
  const std::string_view name = get_opname(operator_id);
  List* arguments =
      lappend(lappend(NIL, operand), make_bound_array(bound, query, search.input_index));
  List* keys = lappend(NIL, makeFuncExpr(F_WIDTH_BUCKET_ANYCOMPATIBLE_ANYCOMPATIBLEARRAY, INT4OID,
                                         arguments, InvalidOid, InvalidOid, COERCE_EXPLICIT_CALL));
  // These tell a bound from the values just above it.
  if (name == ">" || name == "<=")
    keys = lappend(keys, make_any_test(find_operator("="), arguments));
  return RangeCondition{.column = column,
                        .restriction = make_any_test(find_operator(name.data()), arguments),
                        .group_keys = keys,
                        .representative = make_aggregate_call(find_min_function(column->vartype),
                                                              reinterpret_cast<Node*>(column))};
}

}  // namespace nyala
