#include "gateway/write/executor/row_constraints.h"

#include <span>

extern "C" {
#include <optimizer/optimizer.h>
}

namespace nyala {
namespace {

std::span<const ConstrCheck> get_checks(Relation relation) {
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  if (constraints == nullptr) return {};
  return {constraints->check, constraints->num_check};
}

Bitmapset* get_all_attributes(Relation relation) {
  return bms_add_range(nullptr, 1, RelationGetNumberOfAttributes(relation));
}

List* list_checks_of_attributes(Relation relation, const Bitmapset* attributes) {
  List* expressions = NIL;
  for (const ConstrCheck& check : get_checks(relation)) {
    if (Node* expression = find_affected_check(relation, check, attributes)) {
      expressions = lappend(expressions, expression);
    }
  }
  return expressions;
}

}  // namespace

Bitmapset* get_assigned_attributes(List* assignments) {
  Bitmapset* attributes = nullptr;
  foreach_node(TargetEntry, entry, assignments) attributes =
      bms_add_member(attributes, entry->resno);
  return attributes;
}

Node* find_affected_check(Relation relation, const ConstrCheck& check,
                          const Bitmapset* attributes) {
  if (!check.ccenforced || attributes == nullptr) return nullptr;
  auto* expression = static_cast<Node*>(stringToNode(check.ccbin));
  const Bitmapset* used_attributes = find_used_attributes(expression, kTargetVarno, relation);
  const bool is_still_satisfied = check.ccvalid && used_attributes != nullptr &&
                                  !bms_overlap(used_attributes, attributes) &&
                                  !contain_mutable_functions(expression);
  return is_still_satisfied ? nullptr : expression;
}

List* list_checks(Relation relation) {
  return list_checks_of_attributes(relation, get_all_attributes(relation));
}

List* list_affected_checks(Relation relation, List* assignments) {
  return list_checks_of_attributes(relation, get_assigned_attributes(assignments));
}

Bitmapset* find_checked_attributes(Relation relation, List* assignments) {
  return find_used_attributes(reinterpret_cast<Node*>(list_affected_checks(relation, assignments)),
                              kTargetVarno, relation);
}

RowConstraints RowConstraints::create_for_insert(const WritePlan& plan, Relation relation,
                                                 EState* executor) {
  return {plan, relation, executor, get_all_attributes(relation)};
}

RowConstraints RowConstraints::create_for_update(const WritePlan& plan, Relation relation,
                                                 EState* executor, List* assignments) {
  return {plan, relation, executor, get_assigned_attributes(assignments)};
}

RowConstraints::RowConstraints(const WritePlan& plan, Relation relation, EState* executor,
                               const Bitmapset* attributes)
    : relation_(relation), context_(GetPerTupleExprContext(executor)) {
  if (attributes == nullptr) return;
  for (int attribute = -1; (attribute = bms_next_member(attributes, attribute)) >= 0;) {
    if (TupleDescAttr(RelationGetDescr(relation), attribute - 1)->attnotnull) {
      not_null_attributes_ = lappend_int(not_null_attributes_, attribute);
    }
  }
  for (const ConstrCheck& check : get_checks(relation)) {
    if (Node* expression = find_affected_check(relation, check, attributes)) {
      check_sources_ = lappend(check_sources_, makeString(pstrdup(check.ccname)));
      check_states_ =
          lappend(check_states_, ExecPrepareExpr(reinterpret_cast<Expr*>(expression), executor));
    }
  }
  foreach_node(WithCheckOption, check, plan.partition_checks) {
    if (!bms_overlap(find_used_attributes(check->qual, kTargetVarno, relation), attributes))
      continue;
    check_sources_ = lappend(check_sources_, check);
    check_states_ =
        lappend(check_states_, ExecPrepareExpr(reinterpret_cast<Expr*>(check->qual), executor));
  }
}

bool RowConstraints::check_row(TupleTableSlot* row, bool should_raise) const {
  foreach_int(attribute, not_null_attributes_) {
    if (!row->tts_isnull[attribute - 1]) continue;
    if (!should_raise) return false;
    ereport(ERROR, errcode(ERRCODE_NOT_NULL_VIOLATION),
            errmsg("null value in column \"%s\" of relation \"%s\" violates not-null constraint",
                   NameStr(TupleDescAttr(RelationGetDescr(relation_), attribute - 1)->attname),
                   RelationGetRelationName(relation_)),
            errtablecol(relation_, attribute));
  }
  context_->ecxt_scantuple = row;
  foreach_ptr(ExprState, state, check_states_) {
    if (ExecCheck(state, context_)) continue;
    if (!should_raise) return false;
    auto* source = static_cast<Node*>(list_nth(check_sources_, foreach_current_index(state)));
    if (IsA(source, WithCheckOption)) {
      ereport(ERROR, errcode(ERRCODE_CHECK_VIOLATION),
              errmsg("new row for relation \"%s\" violates partition constraint",
                     castNode(WithCheckOption, source)->relname));
    }
    const char* name = strVal(source);
    ereport(ERROR, errcode(ERRCODE_CHECK_VIOLATION),
            errmsg("new row for relation \"%s\" violates check constraint \"%s\"",
                   RelationGetRelationName(relation_), name),
            errtableconstraint(relation_, name));
  }
  return true;
}

}  // namespace nyala
