// Evaluates NOT NULL, CHECK and partition constraints. Requires PostgreSQL mode.
#pragma once

#include "gateway/write/planner/write_plan.h"

namespace nyala {

/// Returns the expressions of all enforced CHECK constraints.
List* list_checks(Relation relation);
/// Returns the attributes of `assignments` (TargetEntry).
Bitmapset* get_assigned_attributes(List* assignments);
/// Returns the expression of `check`, or nullptr if a write of `attributes` cannot violate it.
Node* find_affected_check(Relation relation, const ConstrCheck& check, const Bitmapset* attributes);
/// Returns the expressions of the CHECK constraints that `assignments` (TargetEntry) can violate.
List* list_affected_checks(Relation relation, List* assignments);
/// Returns the attributes that those expressions use.
Bitmapset* find_checked_attributes(Relation relation, List* assignments);

/// Trivially destructible. It allocates in the executor's memory.
class RowConstraints {
 public:
  /// The constraints on a new row.
  static RowConstraints create_for_insert(const WritePlan& plan, Relation relation,
                                          EState* executor);
  /// The constraints that `assignments` (TargetEntry) can violate.
  static RowConstraints create_for_update(const WritePlan& plan, Relation relation,
                                          EState* executor, List* assignments);

  bool has_checks() const { return check_states_ != NIL; }
  /// `row` is a virtual tuple of the relation, with at least the attributes that are checked.
  bool is_satisfied(TupleTableSlot* row) const { return check_row(row, false); }
  void enforce_constraints(TupleTableSlot* row) const { check_row(row, true); }

 private:
  RowConstraints(const WritePlan& plan, Relation relation, EState* executor,
                 const Bitmapset* attributes);
  bool check_row(TupleTableSlot* row, bool should_raise) const;

  Relation relation_;
  ExprContext* context_;
  List* not_null_attributes_ = NIL;
  /// For each of check_states_: the String with its name, or the WithCheckOption of a partition.
  List* check_sources_ = NIL;
  List* check_states_ = NIL;
};

}  // namespace nyala
