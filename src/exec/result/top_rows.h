// Discards the blocks and rows that cannot be among the first rows of a sorted result, before
// their other columns are read.
#pragma once

#include <optional>

#include "exec/block_cursor.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// In these functions, `plan` has sort keys and a limit above 0, `threshold` is that of RowBuffer,
/// and `statistics` and `keys` belong to the first sort key.
bool can_precede_threshold(const ScanPlan& plan, const Value& threshold,
                           const BlockStatistics& statistics);

void keep_top_candidates(const ScanPlan& plan, const std::optional<Value>& threshold,
                         const Operand& keys, RowSet& rows, ScratchArena& arena);

}  // namespace nyala::exec
