// Plans an aggregation in two levels, for queries that the tablet servers cannot finish.
//
// The servers group by the largest pushable parts of the group keys, of the conditions that are not
// pushed, and of the aggregate arguments that are not pushed. PostgreSQL evaluates the rest
// once per such group, and aggregates again. Requires PostgreSQL mode.
#pragma once

#include "gateway/read/planner/scan_path.h"
#include "gateway/read/translation/pushdown_scope.h"

namespace nyala {

/// A GROUP BY or DISTINCT stage.
struct Grouping {
  PathTarget* target = nullptr;
  List* having_conditions = NIL;
  /// All SortGroupClauses, and their expressions.
  List* clauses = NIL;
  List* keys = NIL;
  /// The clauses that are not redundant, and the order that a sorted aggregation needs.
  List* processed_clauses = NIL;
  List* pathkeys = NIL;
  /// What `target` and `having_conditions` need besides `keys`: Aggrefs, and other Vars.
  List* aggregates = NIL;
  List* other_columns = NIL;
  /// Their subexpressions that are computed from those.
  List* computed_outputs = NIL;
  /// PostgreSQL's plan.
  Path* fallback = nullptr;
};

/// Completes `scan`, whose filters and joins are set, and appends the second level to its children.
/// Returns false if the query cannot be divided, or if that is unlikely to reduce the rows.
bool plan_regrouping(PlannerInfo* root, const Grouping& grouping, const PushdownScope& scope,
                     List* local_conditions, ScanPath& scan);

/// Returns a CustomScan whose scan tuple has the path's scan_expressions.
CustomScan* create_expression_scan(const ScanPath& path, List* target_list,
                                   const CustomScanMethods& methods);

}  // namespace nyala
