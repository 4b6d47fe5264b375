// The facts about a plan that let a scan drop groups before the final merge.
#pragma once

#include "common/data/column_batch.h"
#include "common/data/partition.h"
#include "exec/scan_plan.h"

namespace nyala {

// These require a valid plan.

/// True for the top N groups by a descending count or sum, for which group_pruning.h applies.
bool is_prunable_plan(const ScanPlan& plan);

/// True if the plan's limit or group filter can be applied to the groups of each tablet by itself,
/// because the group keys determine the tablet.
bool can_select_groups_by_tablet(const ScanPlan& plan, const Schema& schema,
                                 const PartitionSchema& partition_schema);

/// Returns `plan` for at least the groups whose keys are the rows of `keys`, and usually few more.
ScanPlan restrict_to_groups(ScanPlan plan, const ColumnBatch& keys);

}  // namespace nyala
