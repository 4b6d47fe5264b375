// Finds the blocks and rows of a rowset that may have a value.
#pragma once

#include <span>

#include "storage/read/snapshot.h"

namespace nyala::storage {

/// The arguments of BlockDirectory::search_index.
struct IndexSearch {
  uint32_t rowset_index = 0;
  ColumnId column;
  std::span<const uint32_t> hashes;
  IndexAccess access = IndexAccess::kMayBlock;
};

// These implement the methods of BlockDirectory, and take the store's mutex.

bool search_rowset_index(const Snapshot& snapshot, const IndexSearch& search,
                         IndexMatches& matches);
void prefetch_index_entries(const Snapshot& snapshot, std::span<const BlockRange> ranges,
                            ColumnId column, std::span<const uint32_t> hashes);

}  // namespace nyala::storage
