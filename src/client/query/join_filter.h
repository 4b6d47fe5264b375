// Applies the keys of a join's finished input to the other input, below the nodes that would
// otherwise process all of its rows. Within one task, the executor does that by itself.
#pragma once

#include <span>

#include "client/query.h"
#include "client/query/plan_tree.h"

namespace nyala::client_internal {

/// Requires a JoinNode whose first side is a finished stage. Adds semi joins with that stage to the
/// other side, or key lists and bounds to its TableNodes. None of them changes the rows of the
/// join.
Result<void> push_join_filter(PlanNode& node, std::span<const TableHandle> tables,
                              const QueryThresholds& thresholds);

}  // namespace nyala::client_internal
