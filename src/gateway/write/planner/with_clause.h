// Writes in WITH. PostgreSQL plans the source query of each as a materialized WITH query, and a
// write node is then put above that plan. Requires PostgreSQL mode.
#pragma once

#include "gateway/write/planner/write_plan.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// Returns the elements of the WITH clause of `statement` that `part` reads, even indirectly.
/// `part` is the statement, or the query of such an element.
List* list_with_inputs(const Query* statement, Query* part);

/// Makes PostgreSQL plan `definition`, whose query is now the source query of `plan`, even if
/// nothing reads it, and without assuming that the source's columns are its result.
void materialize_write_source(CommonTableExpr* definition, const WritePlan& plan);
/// The hook step for the final paths of any query level. The order of such a source query is not
/// that of the result columns with the same numbers.
void hide_write_source_order(PlannerInfo* root, RelOptInfo* output);

/// Returns the index in `planned->subplans` of the element `name` of the outermost WITH clause.
int find_with_subplan(const PlannedStmt* planned, const char* name);

}  // namespace nyala
