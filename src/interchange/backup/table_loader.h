// Loads one table of a backup's point.
#pragma once

#include "interchange/backup/backup_store.h"

namespace nyala {

struct TableLoad {
  /// An empty table with the columns and ranges of `source`.
  TableHandle table;
  const pb::BackupManifest::Table& source;
  /// The result of BackupStore::list_objects.
  std::span<const pb::BackupObject> objects;
  Timestamp snapshot;
  size_t job_count = 1;
};

/// Writes each key once, in its newest state, and returns once all rows are acknowledged. Applying
/// the objects in order instead would skip a row whose version column has fallen after its
/// tombstone expired. Each object's digest is checked before it is read.
Result<void> load_table_objects(BlockingClient& client, const BackupStore& store,
                                const TableLoad& load, const ProgressObserver& observer);

}  // namespace nyala
