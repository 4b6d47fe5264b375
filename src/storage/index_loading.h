// Loads secondary indexes into the block cache before lookups need them.
#pragma once

#include "exec/block_directory.h"

namespace nyala {

inline constexpr size_t kMaxIndexBytesPerRow = 7;

/// Loads the index of `column` in one rowset, if it has one and the cache has spare memory. Blocks.
/// It ignores errors, which a lookup or the scrub reports.
void load_index(const BlockDirectory& directory, uint32_t rowset_index, ColumnId column);

}  // namespace nyala
