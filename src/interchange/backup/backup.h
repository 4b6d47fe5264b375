// Backup and restore. See docs/guide/backup.md and journal/design/incremental-backups.md.
#pragma once

#include <chrono>
#include <optional>
#include <string>
#include <vector>

#include "client/blocking_client.h"
#include "interchange/progress.h"
#include "io/file_system.h"

namespace nyala {

struct BackupSelection {
  /// A local path or the URI of a prefix of objects.
  std::string directory;
  /// All tables if empty.
  std::vector<std::string> table_names;
  /// Leaves out the SQL definitions of the DDL log, as table_names does. Without either, a command
  /// that cannot include them fails.
  bool is_tables_only = false;
  /// The objects that are written or loaded at once.
  size_t job_count = 8;

  bool includes_ddl_log() const { return table_names.empty() && !is_tables_only; }
};

struct BackupOptions : BackupSelection {
  /// How long after a point's snapshot the cluster holds it, so that the next point can have only
  /// the changes and an unfinished one can be resumed. 0 holds nothing.
  std::chrono::milliseconds history_duration = std::chrono::days(2);
  /// Gives every table a new base.
  bool is_full = false;
  /// If a table's changes can be read, a point saves at most job_count parts of its new base, and
  /// leaves the others to the next points.
  bool spreads_bases = false;
};

struct RestoreOptions : BackupSelection {
  /// The last point at or before it is restored.
  Timestamp time = kMaxTimestamp;
  /// The name that the only table gets instead of its own, if it is not empty.
  std::string new_name;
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

/// Describes one point.
struct BackupSummary {
  size_t table_count = 0;
  uint64_t row_count = 0;
  Timestamp snapshot_timestamp;
  /// The size of the rows, changes and tombstones that the point has added.
  uint64_t added_bytes = 0;
  /// The tables for which it has completed a base.
  size_t base_count = 0;
};

/// Adds points to a backup. The caller's umask decides the permissions of the files.
class BackupWriter {
 public:
  /// The references must outlive the result. It locks a local directory against other writers.
  static Result<std::unique_ptr<BackupWriter>> create_writer(BlockingClient& client,
                                                             FileSystem& file_system,
                                                             BackupOptions options,
                                                             const ProgressObserver& observer);
  virtual ~BackupWriter() = default;

  /// Finishes an interrupted point if it can, and then adds one at the latest snapshot, which is
  /// durable on return. Requires a directory that is absent, is empty, or has a backup of the same
  /// cluster and selection. It may be called again after an error.
  virtual Result<BackupSummary> add_point() = 0;
  /// 0 until the writer has read or added a point. Thread-safe.
  virtual Timestamp get_last_snapshot() const = 0;
};

/// Verifies the files, loads staging tables, and gives them their names in one catalog change.
/// After an error it drops the staging tables; if it cannot, the next attempt does.
Result<BackupSummary> restore_tables(BlockingClient& client, FileSystem& file_system,
                                     const RestoreOptions& options,
                                     const ProgressObserver& observer);

}  // namespace nyala
