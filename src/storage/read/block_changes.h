// Derives the rows that differ between two snapshots from the undo and the deferred writes.
#pragma once

#include "exec/versioned_rows.h"
#include "storage/read/snapshot.h"

namespace nyala::storage {

/// See VersionedRows::read_changes. May release `lock` meanwhile.
Result<void> read_row_changes(StoreState& state, StoreLock& lock, Timestamp origin,
                              Timestamp target, RowChanges& changes)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

/// The same for one block, from the store timestamp of an earlier snapshot that has the rowset.
Result<void> read_block_changes(const Snapshot& snapshot, Rowset& rowset, size_t block_index,
                                Timestamp origin, RowChanges& changes);

}  // namespace nyala::storage
