#include "gateway/write/planner/blind_write.h"

#include <algorithm>
#include <array>

#include "gateway/catalog/version_column.h"
#include "gateway/postgres/column_types.h"
#include "gateway/write/executor/row_constraints.h"
#include "gateway/write/executor/speculative_evaluation.h"
#include "gateway/write/planner/blind_program.h"
#include "gateway/write/planner/expression_forms.h"
#include "gateway/write/planner/function_calls.h"

extern "C" {
#include <access/stratnum.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

constexpr std::array<Oid, 12> kAdditions = {F_INT2PL, F_INT24PL,  F_INT28PL,  F_INT42PL,
                                            F_INT4PL, F_INT48PL,  F_INT82PL,  F_INT84PL,
                                            F_INT8PL, F_FLOAT4PL, F_FLOAT8PL, F_NUMERIC_ADD};
constexpr std::array<Oid, 12> kSubtractions = {F_INT2MI, F_INT24MI,  F_INT28MI,  F_INT42MI,
                                               F_INT4MI, F_INT48MI,  F_INT82MI,  F_INT84MI,
                                               F_INT8MI, F_FLOAT4MI, F_FLOAT8MI, F_NUMERIC_SUB};
/// The assignment casts that only check the range of an exact sum.
constexpr std::array<Oid, 4> kRangeChecks = {F_INT2_INT4, F_INT2_INT8, F_INT4_INT8,
                                             F_NUMERIC_NUMERIC_INT4};

bool uses_target(void* node, Relation relation) {
  return find_used_attributes(static_cast<Node*>(node), kTargetVarno, relation) != nullptr;
}

bool is_stored_as_text(Relation relation, AttrNumber attribute) {
  return resolve_column_type(*TupleDescAttr(RelationGetDescr(relation), attribute - 1))
      .is_stored_as_text();
}

std::optional<BlindValue> match_increment(const TargetEntry* entry, Relation relation) {
  if (is_stored_as_text(relation, entry->resno)) return std::nullopt;
  auto* node = reinterpret_cast<Node*>(entry->expr);
  if (IsA(node, FuncExpr) &&
      std::ranges::contains(kRangeChecks, castNode(FuncExpr, node)->funcid)) {
    node = static_cast<Node*>(linitial(castNode(FuncExpr, node)->args));
  }
  if (!IsA(node, OpExpr)) return std::nullopt;
  const OpExpr* operation = castNode(OpExpr, node);
  const bool is_negated = std::ranges::contains(kSubtractions, operation->opfuncid);
  if (!is_negated && !std::ranges::contains(kAdditions, operation->opfuncid)) return std::nullopt;
  for (int side = 0; side < (is_negated ? 1 : 2); ++side) {
    auto* column = static_cast<Node*>(list_nth(operation->args, side));
    auto* increment = static_cast<Expr*>(list_nth(operation->args, 1 - side));
    if (get_column_attribute(column, kTargetVarno) == entry->resno &&
        !uses_target(increment, relation)) {
      return BlindValue{.attribute = entry->resno,
                        .action = UpdateAction::kIncrement,
                        .is_negated = is_negated,
                        .expression = increment};
    }
  }
  return std::nullopt;
}

std::optional<BlindValue> match_assignment(const TargetEntry* entry, Relation relation) {
  if (uses_target(entry->expr, relation)) return match_increment(entry, relation);
  return BlindValue{
      .attribute = entry->resno, .action = UpdateAction::kSet, .expression = entry->expr};
}

std::optional<BlindValue> match_guard(Node* condition, Relation relation) {
  const auto comparison = match_comparison(condition, kTargetVarno, relation);
  // The order of text would depend on the collation.
  if (!comparison || comparison->strategy > BTLessEqualStrategyNumber ||
      OidIsValid(castNode(OpExpr, condition)->inputcollid) ||
      is_stored_as_text(relation, comparison->attribute)) {
    return std::nullopt;
  }
  return BlindValue{.attribute = comparison->attribute,
                    .guard = comparison->strategy == BTLessStrategyNumber
                                 ? VersionGuard::kGreater
                                 : VersionGuard::kGreaterOrEqual,
                    .expression = comparison->value};
}

/// False if BlindWriter would evaluate something observable for a row that does not change.
bool can_speculate(const WritePlan& plan, Relation relation) {
  List* checks = list_affected_checks(relation, plan.assignments);
  // The proposed row has passed them. plan_row_program examines those that need the stored row.
  if (!has_computed_value(plan.assignments) && !calls_stateful_function(checks)) checks = NIL;
  return std::ranges::all_of(std::array{plan.assignments, plan.conditions, checks}, [](List* list) {
    return is_safe_to_speculate(reinterpret_cast<Node*>(list));
  });
}

bool uses_old_row(Node* node, void*) {
  if (node == nullptr) return false;
  if (IsA(node, Var)) return castNode(Var, node)->varreturningtype == VAR_RETURNING_OLD;
  return IsA(node, ReturningExpr) || IsA(node, Query) || IsA(node, SubPlan) ||
         expression_tree_walker(node, uses_old_row, nullptr);
}

/// True if RETURNING has the same result for the proposed row as for the row that is written.
bool is_returning_known(const WritePlan& plan, Relation relation, List* key_attributes) {
  if (plan.returning == NIL) return true;
  auto* returning = reinterpret_cast<Node*>(plan.returning);
  if (plan.command != SqlWriteCommand::kUpsert || plan.conditions != NIL ||
      uses_old_row(returning, nullptr) || has_version_column(relation))
    return false;
  Bitmapset* unknown_attributes = find_used_attributes(returning, kTargetVarno, relation);
  foreach_int(attribute, key_attributes) {
    if (!has_signed_zeros(relation, attribute))
      unknown_attributes = bms_del_member(unknown_attributes, attribute);
  }
  foreach_node(TargetEntry, entry, plan.assignments) {
    if (get_column_attribute(reinterpret_cast<Node*>(entry->expr), INNER_VAR) == entry->resno) {
      unknown_attributes = bms_del_member(unknown_attributes, entry->resno);
    }
  }
  return unknown_attributes == nullptr;
}

/// True if RETURNING lists only columns of the new row, whose conversion cannot fail.
bool returns_plain_columns(const WritePlan& plan, Relation relation) {
  if (plan.command == SqlWriteCommand::kDelete || has_version_column(relation)) return false;
  foreach_node(TargetEntry, entry, plan.returning) {
    if (!IsA(entry->expr, Var)) return false;
    const Var* variable = castNode(Var, entry->expr);
    if (variable->varno != kTargetVarno || variable->varattno <= 0 ||
        variable->varreturningtype == VAR_RETURNING_OLD ||
        is_stored_as_text(relation, variable->varattno)) {
      return false;
    }
  }
  return true;
}

}  // namespace

bool has_computed_value(List* assignments) {
  foreach_node(TargetEntry, entry, assignments) {
    if (get_column_attribute(reinterpret_cast<Node*>(entry->expr), INNER_VAR) != entry->resno) {
      return true;
    }
  }
  return false;
}

void plan_blind_write(WritePlan& plan, Relation relation, List* key_attributes,
                      bool is_single_row) {
  if (plan.command == SqlWriteCommand::kMerge || plan.condition_views != NIL) return;
  if (plan.command == SqlWriteCommand::kInsert || plan.command == SqlWriteCommand::kInsertOrSkip) {
    // RETURNING must not be evaluated for a skipped row.
    plan.is_blind = plan.command == SqlWriteCommand::kInsert || plan.returning == NIL;
    return;
  }
  const bool needs_stored_row = !is_returning_known(plan, relation, key_attributes);
  if ((needs_stored_row && !(is_single_row && returns_plain_columns(plan, relation))) ||
      plan.assumed_values != NIL || !can_speculate(plan, relation) ||
      (plan.has_volatile_source && !is_insertion(plan.command))) {
    return;
  }
  WritePlan blind_plan = plan;
  Bitmapset* known_attributes = nullptr;
  foreach_int(attribute, key_attributes) {
    if (attribute > 0 && !has_signed_zeros(relation, attribute))
      known_attributes = bms_add_member(known_attributes, attribute);
  }
  const Bitmapset* checked_attributes = find_checked_attributes(relation, plan.assignments);
  List* computed_assignments = NIL;
  foreach_node(TargetEntry, entry, plan.assignments) {
    if (list_member_int(key_attributes, entry->resno) &&
        get_column_attribute(reinterpret_cast<Node*>(entry->expr), INNER_VAR) != entry->resno) {
      return;
    }
    const std::optional<BlindValue> value = match_assignment(entry, relation);
    const bool is_known = value && value->action == UpdateAction::kSet;
    if (is_known) known_attributes = bms_add_member(known_attributes, entry->resno);
    if (is_known || (value && !bms_is_member(entry->resno, checked_attributes))) {
      append_blind_value(blind_plan, *value);
    } else {
      computed_assignments = lappend(computed_assignments, entry);
    }
  }
  // A tablet evaluates guards before the program, so only leading conditions become guards.
  List* conditions = NIL;
  foreach_ptr(Node, condition, plan.conditions) {
    const std::optional<BlindValue> guard = match_guard(condition, relation);
    if (guard && conditions == NIL && !list_member_int(key_attributes, guard->attribute)) {
      append_blind_value(blind_plan, *guard);
    } else {
      conditions = lappend(conditions, condition);
    }
  }
  if (!plan_row_program(blind_plan, relation, conditions, computed_assignments, known_attributes))
    return;
  plan = blind_plan;
  plan.is_blind = !needs_stored_row;
  plan.can_return_at_commit = needs_stored_row;
}

}  // namespace nyala
