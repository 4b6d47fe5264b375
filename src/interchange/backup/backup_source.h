// The snapshot of a backup, and the definitions that were current at it.
#pragma once

#include <map>

#include "interchange/backup/backup.h"
#include "interchange/backup/backup_manifest.h"

namespace nyala {

/// Tables whose definitions were current at one leased snapshot.
struct BackupSource {
  /// Lacks the identity, the DDL log, and the tables' storage and row counts.
  pb::BackupManifest manifest;
  /// These two are in the order of the manifest's tables.
  std::vector<TableHandle> tables;
  std::vector<pb::TableStatistics> statistics;
  Snapshot snapshot;
  std::unique_ptr<SnapshotLease> lease;
  uint64_t catalog_version = 0;
};

/// Chooses the latest snapshot, which must follow `previous_snapshot` unless that is 0.
Result<BackupSource> open_source(BlockingClient& client, const BackupOptions& options,
                                 Timestamp previous_snapshot);
/// Opens the source of an unfinished point again. Fails if its snapshot is no longer readable.
Result<BackupSource> reopen_source(BlockingClient& client, const pb::BackupManifest& manifest);

/// Returns the DDL log through the manifest's ddl_position.
Result<pb::BackupDdlLog> fetch_ddl_log(BlockingClient& client, const pb::BackupManifest& manifest);

/// True if `error` has a code with which scans report DDL.
bool may_stem_from_ddl(const Error& error);
/// True if `error` may stem from DDL that has removed rows or columns of the source's snapshot.
bool is_interrupted_by_ddl(BlockingClient& client, const BackupSource& source, const Error& error);

}  // namespace nyala
