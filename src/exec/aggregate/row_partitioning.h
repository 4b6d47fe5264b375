// Splits a batch into one row set per key combination, when there are few combinations.
#pragma once

#include <span>
#include <vector>

#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

struct RowPartition {
  RowSet rows;
  size_t row_count = 0;
  uint32_t group = 0;  ///< For the caller to fill.
};

/// Fills `partitions` with the non-empty sets of rows that have equal packed integers in all keys.
/// Leaves it empty if the keys' ranges allow more than max_count <= 256 combinations. It may
/// tighten the known bounds of `keys`.
void partition_rows(std::span<Operand> keys, const RowSet& rows, size_t max_count,
                    std::vector<RowPartition>& partitions, ScratchArena& arena);

}  // namespace nyala::exec
