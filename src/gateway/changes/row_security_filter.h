// Applies a table's row security policies to rows that no scan node has produced.
// Requires PostgreSQL mode.
#pragma once

#include <span>

#include "gateway/postgres.h"

namespace nyala {

/// Returns the plan for filter_visible_rows, or null if the current role sees every row of
/// `relation`. Raises PostgreSQL's error if a policy applies while row_security is off. The plan
/// is valid only for the current StatementContext::policy_read_timestamp.
PlannedStmt* plan_row_security(Relation relation);

/// Sets `is_visible[index]` if a SELECT could return `rows[index]`, a value of the relation's row
/// type. The subqueries of a policy read StatementContext::policy_read_timestamp, whose time is the
/// value of now().
void filter_visible_rows(PlannedStmt* plan, Relation relation, std::span<Datum> rows,
                         bool* is_visible);

}  // namespace nyala
