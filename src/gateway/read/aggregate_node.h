// The NyalaAggregate executor node, and the NyalaGroups node that feeds its second level.
//
// The CustomScan has a packed ScanDescription in custom_private and the runtime values in
// custom_exprs. Its custom_plans are the fallback, the joined inputs, a subquery that it aggregates
// and, if it is regrouped, the second level. The fallback is PostgreSQL's plan for the same rows,
// and is initialized only when an execution cannot be pushed or fails on the servers.
#pragma once

#include "gateway/read/distributed_input.h"

namespace nyala {

extern const CustomScanMethods kAggregateScanMethods;
extern const CustomScanMethods kGroupScanMethods;

/// Returns the groups of a node that pass its conditions, with the outputs of its scan tuple.
/// Throws UnsupportedExpression. Requires C++ mode.
DistributedInput translate_aggregate_scan(CustomScanState& node);

}  // namespace nyala
