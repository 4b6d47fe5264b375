// Recognizes the tables and subqueries whose rows the tablet servers can consume themselves, in a
// join or an aggregation. distributed_input.h translates their plans. Requires PostgreSQL mode.
#pragma once

#include <optional>

#include "gateway/read/scan_path.h"

namespace nyala {

struct DistributedPath {
  /// The Vars of the relation's target that the servers can compute.
  List* columns = NIL;
  /// Of computing the rows and passing them to the next stage.
  Cost cost = 0;
  /// The first rows are so few that the two scans of group_limit.h are cheaper than an exchange.
  bool prefers_group_limit = false;
};

/// Describes relation->cheapest_total_path, if it is a table scan with only pushed conditions, or a
/// subquery with a pushed aggregation, DISTINCT ON or the first row_number of each partition. Such
/// a path can be planned twice, and has no effects.
std::optional<DistributedPath> find_distributed_path(PlannerInfo* root, RelOptInfo* relation);

/// True if the run conditions of a WindowAgg keep exactly the rows with row_number 1.
bool selects_first_rows(const List* run_conditions);

/// Returns the Vars of the target of `input` that a lookup table can hold.
List* find_lookup_columns(const RelOptInfo* input);

}  // namespace nyala
