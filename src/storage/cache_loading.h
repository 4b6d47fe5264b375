// Loads secondary indexes and pages into the block cache before lookups need them.
#pragma once

#include "exec/block_directory.h"

namespace nyala {

inline constexpr size_t kMaxIndexBytesPerRow = 7;

/// Loads the index of `column` in one rowset, if it has one and the cache has room for it. Blocks.
/// It ignores errors, which a lookup or the scrub reports.
void load_index(const BlockDirectory& directory, uint32_t rowset_index, ColumnId column);
/// Makes the pages that `cursor` loads stay in the cache, even if that is full.
void require_cache_admission(BlockCursor& cursor);

}  // namespace nyala
