// Splits a write into a source query and a WritePlan. Requires PostgreSQL mode.
#pragma once

#include "gateway/write/planner/write_plan.h"

namespace nyala {

/// Turns `query` into the SELECT of the source rows, and returns the rest of the statement, whose
/// expressions are not yet planned. The target stays in the range table even if it is not scanned,
/// so PostgreSQL still checks privileges, locks it and invalidates the plan. `statement` is
/// `query`, or an unchanged copy of the statement whose WITH clause has writes.
WritePlan split_statement(Query* query, Query* statement, Relation relation, List* key_attributes);

/// Makes the expressions of `plan` run uncorrelated subqueries when they first need the result, as
/// PostgreSQL does. `source`, the plan of the source query, would run them for its first row.
void defer_subqueries(WritePlan& plan, Plan* source);

/// Returns the numbers of the columns of `source`, which is not planned, that are subqueries of
/// RETURNING and call a stateful function.
List* list_stateful_returning_columns(const WritePlan& plan, const Query* source);
/// Moves the planned expressions of those columns to RETURNING, which follows the write of the row.
void defer_returning_columns(WritePlan& plan, Plan* source, const List* column_numbers);

}  // namespace nyala
