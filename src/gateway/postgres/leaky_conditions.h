// PostgreSQL 18.6 takes a condition for leakproof if only a CaseTestExpr passes a column to its
// leaky function, as in `texts::int[]` or `CASE secret WHEN ...` (CVE-2026-116327). It
// would evaluate that on the rows that a policy or a security barrier hides. Requires PostgreSQL
// mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

extern "C" {
#include <nodes/pathnodes.h>
}

namespace nyala {

/// The planner's hook step. In a statement with a policy or a barrier, it gives such expressions a
/// form that PostgreSQL treats as leaky.
void mark_leaky_expressions(const PlannerCall& call);

/// Rejects the conditions of a query level that the previous function could not see, because they
/// or their tables stem from an inlined function. Call it for each base relation.
void check_leaky_conditions(PlannerInfo* root, RelOptInfo* table, const RangeTblEntry* entry);

}  // namespace nyala
