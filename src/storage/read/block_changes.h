// Derives the rows that differ between two snapshots from the undo and the deferred writes.
#pragma once

#include "exec/versioned_rows.h"
#include "storage/store_state.h"

namespace nyala::storage {

/// See VersionedRows::read_changes. May release `lock` meanwhile.
Result<void> read_row_changes(StoreState& state, StoreLock& lock, Timestamp origin,
                              Timestamp target, RowChanges& changes)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

}  // namespace nyala::storage
