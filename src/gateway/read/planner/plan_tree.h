// Inspects and extends finished plans. Requires PostgreSQL mode.
#pragma once

#include <absl/functional/function_ref.h>

#include "gateway/postgres.h"

namespace nyala {

/// `visit` may replace the child.
void visit_children(Plan* plan, absl::FunctionRef<void(Plan*&)> visit);
/// Calls `visit` for the nodes of `plan`, children first. `plan` may be null.
void visit_nodes(Plan* plan, absl::FunctionRef<void(Plan*)> visit);
/// The same for the main plan and all subplans.
void visit_statement_nodes(const PlannedStmt& statement, absl::FunctionRef<void(Plan*)> visit);
bool contains_node(Plan* plan, absl::FunctionRef<bool(Plan*)> is_match);
bool is_custom_node(const Plan* plan, const CustomScanMethods& methods);
/// Returns the expressions of one node that can be volatile or have a subquery.
List* list_expressions(Plan* plan);

/// Returns a node that has `input` as its outer child, and the same columns and parameters.
CustomScan* make_parent_node(Plan* input, const CustomScanMethods& methods);
/// Does the same for the new node `plan` of any type.
void initialize_parent_node(Plan& plan, Plan* input);

}  // namespace nyala
