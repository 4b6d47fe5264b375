// Writes one point of a backup.
#pragma once

#include <mutex>

#include "interchange/backup/backup_parts.h"
#include "interchange/backup/backup_source.h"
#include "interchange/backup/held_history.h"

namespace nyala {

/// Call plan_parts or adopt_progress, and then save_point. All references must outlive the object.
class PointWriter {
 public:
  struct Context {
    BlockingClient& client;
    const BackupStore& store;
    const BackupOptions& options;
    const ProgressObserver& observer;
    /// Null for a backup in the format of release 0.6.0, which has one point and one part per
    /// table.
    HeldHistory* history;
    /// The last manifest, or null.
    const pb::BackupManifest* previous;
  };

  /// The manifest of `source` has the backup's identity, if it needs one.
  PointWriter(const Context& context, PointDirectory directory, const BackupSource& source);

  /// Decides which tables need a base, and saves those of `urgent_names` first.
  Result<void> plan_parts(std::span<const std::string> urgent_names);
  /// Continues an earlier attempt.
  void adopt_progress(pb::BackupProgress progress);
  /// Returns the manifest, which may be intermediate, once it is durable. After an error, another
  /// attempt can continue.
  Result<pb::BackupManifest> save_point();
  /// The name of a table that has ended save_point, or made its manifest intermediate.
  const std::string& get_failed_table_name() const { return failed_table_name_; }

 private:
  pb::BackupManifest::Table& get_table(uint32_t index);
  const pb::BackupManifest::Table* find_previous_table(uint32_t index) const;
  Result<void> plan_table(uint32_t index);
  void plan_base(uint32_t index);
  /// Returns false if the table has none of the ranges of `previous`.
  bool plan_changes(uint32_t index, const pb::BackupManifest::Table& previous);
  /// Adds the next parts of a spread base, which it begins if `is_new`. Requires plan_changes.
  void plan_next_base(uint32_t index, bool is_new);
  size_t count_parts(uint32_t index) const;
  Result<void> add_ddl_log();
  Result<void> save_pending_parts();
  /// Repeats save_part after DDL. Returns nothing if the table has been dropped or rewritten.
  Result<std::optional<SavedPart>> save_remaining_rows(BlockingClient& client,
                                                       const BackupPart& part) const;
  Result<void> record_part(const BackupPart& part, Result<std::optional<SavedPart>> saved);
  /// Makes the manifest intermediate, or fails if no later point could build on it.
  Result<void> accept_removal(uint32_t index);
  /// Writes the progress if it has changed, unless `may_wait` and the last write is recent.
  Result<void> write_progress(bool may_wait);
  Result<void> complete_table(uint32_t index);
  /// Replaces many inherited objects of `chain` by a reference to them.
  Result<void> shorten_chain(uint32_t index, pb::BackupChain& chain);

  const Context context_;
  const PointDirectory directory_;
  const BackupSource& source_;
  /// For the point at the top.
  pb::BackupDdlLog ddl_log_;
  std::chrono::steady_clock::time_point next_progress_time_;
  /// The cluster holds the snapshot on every table.
  bool is_snapshot_held_ = true;
  /// Earlier attempts may have left objects.
  bool may_have_unused_objects_ = false;
  bool has_progress_file_ = false;

  /// Guards the rest while parts are being saved.
  std::mutex mutex_;
  pb::BackupProgress progress_;
  bool has_new_progress_ = false;
  /// The tables whose changes could not be read, and why.
  std::map<uint32_t, std::string> lost_histories_;
  std::string failed_table_name_;
};

}  // namespace nyala
