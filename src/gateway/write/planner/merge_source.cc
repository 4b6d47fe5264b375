#include "gateway/write/planner/merge_source.h"

#include "gateway/write/planner/write_plan.h"

extern "C" {
#include <catalog/pg_collation_d.h>
#include <optimizer/optimizer.h>
#include <optimizer/prep.h>
#include <rewrite/rewriteManip.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

Node* make_integer(int value) {
  return reinterpret_cast<Node*>(
      makeConst(INT4OID, -1, InvalidOid, sizeof(int32), Int32GetDatum(value), false, true));
}

/// Returns a CASE over `branches`, which alternate between a condition and its result. Without
/// `default_result`, the default is NULL.
Node* make_case(const List* branches, void* default_result = nullptr) {
  const auto* result = static_cast<Node*>(branches != NIL ? llast(branches) : default_result);
  CaseExpr* choice = makeNode(CaseExpr);
  choice->casetype = exprType(result);
  choice->casecollid = exprCollation(result);
  for (int index = 0; index < list_length(branches); index += 2) {
    CaseWhen* branch = makeNode(CaseWhen);
    branch->expr = static_cast<Expr*>(list_nth(branches, index));
    branch->result = static_cast<Expr*>(list_nth(branches, index + 1));
    choice->args = lappend(choice->args, branch);
  }
  if (default_result == nullptr)
    default_result = makeNullConst(choice->casetype, exprTypmod(result), choice->casecollid);
  choice->defresult = static_cast<Expr*>(default_result);
  return reinterpret_cast<Node*>(choice);
}

List* make_node_pair(void* first, void* second) { return lappend(lappend(NIL, first), second); }

FuncExpr* compare_integer(Oid function_id, const void* expression, int value) {
  return makeFuncExpr(function_id, BOOLOID,
                      make_node_pair(copyObjectImpl(expression), make_integer(value)), InvalidOid,
                      InvalidOid, COERCE_EXPLICIT_CALL);
}

/// Returns the clause index of a row of `kind`, or NULL if it is not written. PostgreSQL does not
/// lock such a row either.
Node* choose_clause(const List* actions, MergeMatchKind kind) {
  const auto make_skip = []() -> void* { return makeNullConst(INT4OID, -1, InvalidOid); };
  List* branches = NIL;
  int clause_index = 0;
  foreach_node(MergeAction, action, actions) {
    void* result = action->commandType == CMD_NOTHING ? make_skip() : make_integer(clause_index++);
    if (action->matchKind != kind) continue;
    Node* condition = action->qual != nullptr ? action->qual : makeBoolConst(true, false);
    branches = list_concat(branches, make_node_pair(condition, result));
  }
  return make_case(branches, make_skip());
}

}  // namespace

MergeSource::MergeSource(Query* merge, Var* key_column) : actions_(merge->mergeActionList) {
  // The second is the condition of a view.
  conditions_ = make_node_pair(merge->mergeJoinCondition, merge->jointree->quals);
  transform_MERGE_to_join(merge);
  const JoinExpr* join = linitial_node(JoinExpr, merge->jointree->fromlist);
  join_index_ = join->rtindex;
  List* branches = NIL;
  if (join->jointype == JOIN_RIGHT || join->jointype == JOIN_FULL) {
    nullable_relations_ = bms_make_singleton(merge->resultRelation);
    NullTest* lacks_target = makeNode(NullTest);
    lacks_target->arg = reinterpret_cast<Expr*>(key_column);
    lacks_target->nulltesttype = IS_NULL;
    branches =
        make_node_pair(lacks_target, choose_clause(actions_, MERGE_WHEN_NOT_MATCHED_BY_TARGET));
  }
  if (join->jointype == JOIN_LEFT || join->jointype == JOIN_FULL) {
    nullable_relations_ =
        bms_join(nullable_relations_, get_relids_in_jointree(join->rarg, true, true));
    // transform_MERGE_to_join has put this test before the join condition.
    auto* has_source =
        static_cast<Expr*>(linitial(castNode(BoolExpr, merge->mergeJoinCondition)->args));
    branches = list_concat(
        branches, make_node_pair(make_notclause(has_source),
                                 choose_clause(actions_, MERGE_WHEN_NOT_MATCHED_BY_SOURCE)));
  }
  clause_index_ = make_case(branches, choose_clause(actions_, MERGE_WHEN_MATCHED));
  foreach_node(MergeAction, action, actions_) conditions_ = lappend(conditions_, action->qual);
  merge->mergeActionList = NIL;
  merge->mergeJoinCondition = nullptr;
  merge->mergeTargetRelation = 0;
}

Node* MergeSource::restrict_to_clause(Node* expression, int clause_index) const {
  if (contain_volatile_functions(clause_index_)) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("MERGE into a Nyala table cannot have both a VOLATILE function in a WHEN "
                   "condition and a correlated subquery in a value"),
            errhint("Call the function in the USING clause."));
  }
  auto* condition = reinterpret_cast<Node*>(compare_integer(
      clause_index == kAnyClause ? F_INT4NE : F_INT4EQ, clause_index_, clause_index));
  if (!IsA(expression, SubLink) || castNode(SubLink, expression)->subLinkType != MULTIEXPR_SUBLINK)
    return make_case(make_node_pair(condition, expression));
  // PostgreSQL runs this kind of subquery before any CASE around it, so other rows get LIMIT 0.
  Query* subquery = castNode(Query, castNode(SubLink, expression)->subselect);
  IncrementVarSublevelsUp(condition, 1, 0);
  subquery->hasSubLinks |= checkExprHasSubLink(condition);
  void* limit = subquery->limitCount;
  if (limit == nullptr) limit = makeNullConst(INT8OID, -1, InvalidOid);
  subquery->limitCount =
      make_case(make_node_pair(condition, limit),
                makeConst(INT8OID, -1, InvalidOid, sizeof(int64), Int64GetDatum(0), false, true));
  return expression;
}

Node* MergeSource::make_action_name(Var* clause_column) const {
  List* branches = NIL;
  int clause_index = 0;
  foreach_node(MergeAction, action, actions_) {
    if (action->commandType == CMD_NOTHING) continue;
    const char* name = action->commandType == CMD_INSERT   ? "INSERT"
                       : action->commandType == CMD_UPDATE ? "UPDATE"
                                                           : "DELETE";
    branches = lappend(branches, compare_integer(F_INT4EQ, clause_column, clause_index++));
    branches = lappend(branches, makeConst(TEXTOID, -1, DEFAULT_COLLATION_OID, -1,
                                           CStringGetTextDatum(name), false, false));
  }
  return make_case(branches, makeNullConst(TEXTOID, -1, DEFAULT_COLLATION_OID));
}

List* MergeSource::mark_nullable_columns(List* source_columns) const {
  if (nullable_relations_ == nullptr) return source_columns;
  return castNode(List, add_nulling_relids(reinterpret_cast<Node*>(source_columns),
                                           nullable_relations_, bms_make_singleton(join_index_)));
}

}  // namespace nyala
