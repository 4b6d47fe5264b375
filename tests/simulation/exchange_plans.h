// Ways to compute a count and a sum that make the tablet servers exchange rows.
#pragma once

#include "client/distributed_plan.h"
#include "common/random.h"

namespace nyala::simulation {

/// `total` has no group keys, and its aggregates are the count of rows and the sum of
/// kCounterColumn. The results have the same two leading aggregates, over groups of the same rows.
ScanPlan draw_grouped_plan(const Schema& schema, ScanPlan total, Random& random);
DistributedPlan draw_distributed_plan(const TableHandle& table, const ScanPlan& total,
                                      Random& random);

}  // namespace nyala::simulation
