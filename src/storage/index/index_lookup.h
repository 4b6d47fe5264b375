// Finds the blocks that may satisfy an IndexFilter.
#pragma once

#include <bitset>

#include "storage/index/index_filter.h"
#include "storage/store_state.h"

namespace nyala::storage {

/// By block index within a rowset.
using BlockSet = std::bitset<KeyIndex::kMaxBlockCount>;

/// Returns a superset of the blocks that have a row which satisfies `filter` at `timestamp`.
/// Requires that every write at or before it is complete. Blocks. Errors: kCorruption, kIoError.
Result<BlockSet> find_candidate_blocks(const StoreState& state, const Rowset& rowset,
                                       const ColumnLayout& layout, Timestamp timestamp,
                                       const IndexFilter& filter) ABSL_LOCKS_EXCLUDED(state.mutex);

}  // namespace nyala::storage
