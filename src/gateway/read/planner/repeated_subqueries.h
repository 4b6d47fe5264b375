// Makes a subquery return one result for the same parameters, however often it is copied or
// rescanned within a statement. Requires PostgreSQL mode.
//
// PostgreSQL's nodes are deterministic if their inputs are, but the tablet servers return rows and
// add floating-point values in any order. So the inputs of a repeated node whose result depends on
// their order are sorted.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// The subtrees whose root depends on the order of its input, as Lists of Plans.
struct RepeatedSubtrees {
  /// Those that are copied, or rescanned with changing parameters.
  List* roots = NIL;
  /// Those that must agree with another one.
  List* copied_roots = NIL;
  /// The plan IDs of the WITH queries among the roots, whose readers depend on the order of rows.
  Bitmapset* cte_plan_ids = nullptr;
  /// The PARAM_EXEC parameters that have one value during the statement.
  Bitmapset* constant_parameters = nullptr;
};

RepeatedSubtrees find_repeated_subtrees(const PlannedStmt& statement);

/// Sorts the inputs of those subtrees, and leaves their floating-point sums to PostgreSQL.
void sort_repeated_inputs(PlannedStmt& statement);

/// True if another order of a table's rows can give `statement` other rows.
bool depends_on_row_order(const PlannedStmt& statement);
/// Like sort_repeated_inputs, for a statement that is repeated as a whole.
void sort_dependent_inputs(PlannedStmt& statement);

/// Returns the number of keys of `sort` that precede those of sort_repeated_inputs.
int count_original_keys(const Sort& sort);

}  // namespace nyala
