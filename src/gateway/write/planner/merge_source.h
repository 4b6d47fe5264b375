// The source query of MERGE joins its source to the target, and chooses the WHEN clause of each
// joined row. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Stands for whichever clause writes a row.
inline constexpr int kAnyClause = -1;

/// Trivially destructible.
class MergeSource {
 public:
  /// Makes the join the FROM clause of `merge`. `key_column` is NULL only without a target row.
  MergeSource(Query* merge, Var* key_column);

  /// Returns the expression of the source column that WritePlan::merge_clauses describes.
  Node* get_clause_index() const { return clause_index_; }
  /// Returns all conditions that decide which clause applies to a row.
  List* get_conditions() const { return conditions_; }

  /// Returns `expression`, which has a subquery, as a source column that is evaluated only for the
  /// rows of the clause `clause_index`, which may be kAnyClause.
  Node* restrict_to_clause(Node* expression, int clause_index) const;
  /// Returns the value of merge_action(). `clause_column` has the index of the clause.
  Node* make_action_name(Var* clause_column) const;
  /// Returns a copy of `source_columns` that can be evaluated above the join.
  List* mark_nullable_columns(List* source_columns) const;

 private:
  const List* actions_;
  List* conditions_ = NIL;
  Node* clause_index_ = nullptr;
  int join_index_ = 0;
  Bitmapset* nullable_relations_ = nullptr;
};

}  // namespace nyala
