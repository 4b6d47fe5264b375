// Sorts rows that fit in memory, in parallel.
#pragma once

#include <span>

#include "exec/pipeline/stored_rows.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// Positions in the sorted order, from `first` to before `end`.
struct PositionRange {
  uint64_t first = 0;
  uint64_t end = 0;
};

/// Appends the rows at `positions` to `output`, in order. A sample divides the rows into buckets of
/// consecutive keys, which the workers sort independently.
Phases sort_in_memory(RowsPointer input, std::span<const Type> types, std::span<const SortKey> keys,
                      PositionRange positions, TaskContext& context, StoredRows& output);

}  // namespace nyala::exec
