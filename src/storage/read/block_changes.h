// Derives the changed rows of a block from its undo log and its deferred writes.
#pragma once

#include "exec/block_directory.h"
#include "storage/read/snapshot.h"

namespace nyala::storage {

/// Implements BlockDirectory::read_changes. It reads the rows under the store's mutex, so it copies
/// no page and retains no history. It loads the pages that are absent.
Result<bool> read_block_changes(const Snapshot& snapshot, Rowset& rowset, uint32_t block_index,
                                Timestamp origin, RowChanges& changes);

}  // namespace nyala::storage
