// A write through a view must not read or replace a row that the view hides. PostgreSQL's rewriter
// ensures that for the rows that a scan finds, but not for those that an insertion finds by their
// key. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The kind of a WithCheckOption that the existing row of an inserted key must satisfy. It has the
/// value of WCO_VIEW_CONFLICT_CHECK, which the rewriter generates from PostgreSQL 18.7 on.
inline constexpr auto kViewConflictCheck = static_cast<WCOKind>(WCO_RLS_MERGE_DELETE_CHECK + 1);

/// The planner's hook step. Gives each statement that can replace a row of a Nyala table by an
/// insertion one such check for each filtered view, the innermost first, and no others.
PlannedStmt* plan_view_conflicts(const PlannerCall& call, NextPlanner plan_next);

}  // namespace nyala
