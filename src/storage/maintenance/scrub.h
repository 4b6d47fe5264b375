// Verifies the checksums of saved blocks, whether or not anything reads them.
#pragma once

#include "storage/store_state.h"

namespace nyala::storage {

/// A position in StoreState::get_all_rowsets. After a merge, a pass may repeat or miss a rowset.
struct ScrubPosition {
  size_t rowset_index = 0;
  size_t block_index = 0;
};

/// Reads the extents of the blocks from `position` on, until it has read `target_bytes`, and
/// advances `position`. Returns true after the last block. Errors: kCorruption, kIoError.
Result<bool> scrub_blocks(const StoreState& state, size_t target_bytes, ScrubPosition& position);

}  // namespace nyala::storage
