// The differences between two snapshots of a store. See journal/design/change-scans.md.
#pragma once

#include "storage/read/snapshot.h"

namespace nyala::storage {

/// Implements TabletStore::open_changes. `earlier` is the snapshot at `selection.since`, or null if
/// that is 0. Takes the store's mutex.
std::shared_ptr<const TabletSnapshot> create_change_snapshot(const ChangeSelection& selection,
                                                             Timestamp until,
                                                             const Snapshot* earlier,
                                                             const Snapshot& later);

}  // namespace nyala::storage
