// The operators that run a ScanExecutor: aggregation, and the top N of each worker.
#pragma once

#include "exec/pipeline/stream.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

// These require a plan that is valid for the columns of the stream's cursors.

/// Adds an aggregation as SelectNode::is_partial defines it.
void add_partial_aggregation(Stream& stream, ScanPlan plan, TaskContext& context);

/// Keeps at least the rows that `plan`, which has sort keys and no aggregation, returns.
void add_partial_top_rows(Stream& stream, ScanPlan plan, TaskContext& context);

/// Adds the aggregation `plan` of each range of a PartitionQueue. Requires stored rows, whose
/// columns key_indexes are group keys.
void add_partition_aggregation(Stream& stream, ScanPlan plan, std::span<const uint32_t> key_indexes,
                               TaskContext& context);

}  // namespace nyala::exec
