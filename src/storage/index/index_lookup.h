// Finds the blocks of a rowset that may have a value.
#pragma once

#include <span>

#include "storage/store_state.h"

namespace nyala::storage {

/// Returns a superset of the blocks in which `column` has a value with one of the sorted `hashes`
/// at `timestamp`. Requires that every write at or before it is complete. Blocks.
/// Errors: kCorruption, kIoError.
Result<BlockSet> find_candidate_blocks(StoreState& state, const Rowset& rowset, ColumnId column,
                                       Timestamp timestamp, std::span<const uint32_t> hashes)
    ABSL_LOCKS_EXCLUDED(state.mutex);

/// Prefetches the cached entries that find_candidate_blocks would read for each of `rowsets`.
void prefetch_index_entries(StoreState& state, const RowsetList& rowsets, ColumnId column,
                            uint32_t hash) ABSL_LOCKS_EXCLUDED(state.mutex);

}  // namespace nyala::storage
