// Rewrites of a query, before it is planned, that let the tablet servers do more of its work. They
// keep its results and errors. Requires PostgreSQL mode.
#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/postgres.h"

namespace nyala {

/// Inlines shared WITH queries and applies aggregate_union_branches at every level, in place.
void rewrite_for_pushdown(Query* statement);

/// If `query` aggregates a UNION ALL, aggregates each branch first.
void aggregate_union_branches(Query* query);

/// Returns the plan of `statement`, or that after aggregate_before_joins if it costs less.
PlannedStmt* plan_cheaper_form(Query* statement,
                               absl::FunctionRef<PlannedStmt*(Query*)> plan_query);

/// If `original` aggregates a join, aggregates its largest table first. Returns false if it has
/// changed nothing. The second function is a quick necessary condition.
bool aggregate_before_joins(Query* original);
bool may_aggregate_before_joins(const Query* query);

/// True for one of PostgreSQL's own six comparisons, which no column value makes fail.
bool is_builtin_comparison(Oid operator_id);

}  // namespace nyala
