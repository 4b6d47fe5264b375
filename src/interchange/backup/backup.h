// Backup and restore. See docs/guide/import-export.md.
#pragma once

#include <string>
#include <vector>

#include "client/blocking_client.h"
#include "interchange/progress.h"
#include "io/file_system.h"

namespace nyala {

struct BackupOptions {
  std::string directory;
  /// All tables if empty.
  std::vector<std::string> table_names;
  /// Leaves out the SQL definitions of the DDL log, as table_names does. Without either, a command
  /// that cannot include them fails.
  bool is_tables_only = false;

  bool includes_ddl_log() const { return table_names.empty() && !is_tables_only; }
};

struct RestoreOptions : BackupOptions {
  /// 0 is the cluster's default.
  uint32_t replication_factor = 0;
  /// See supplied_details.h.
  std::vector<std::string> sql_names;
  std::vector<std::string> sequence_definitions;
  /// Leaves row security disabled where the backup does not record it.
  bool assumes_no_row_security = false;
  /// Drops the staging tables of an earlier attempt, and then fails.
  bool is_cleanup = false;
};

struct BackupSummary {
  size_t table_count = 0;
  uint64_t row_count = 0;
  Timestamp snapshot_timestamp;
};

/// Requires a directory that is absent or empty. The backup is complete once its manifest exists,
/// and durable on return. The caller's umask decides the permissions of the files.
Result<BackupSummary> back_up_tables(BlockingClient& client, FileSystem& file_system,
                                     const BackupOptions& options,
                                     const ProgressObserver& observer);

/// Verifies the files, loads staging tables, and gives them their names in one catalog change.
/// After an error it drops the staging tables; if it cannot, the next attempt does.
Result<BackupSummary> restore_tables(BlockingClient& client, FileSystem& file_system,
                                     const RestoreOptions& options,
                                     const ProgressObserver& observer);

}  // namespace nyala
