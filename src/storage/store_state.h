// The state that a store shares with its snapshots and maintenance jobs.
#pragma once

#include <atomic>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/cache/shared_context.h"
#include "storage/format/timestamp_map.h"
#include "storage/history/deleted_rows.h"
#include "storage/history/history_retention.h"
#include "storage/history/overwritten_cells.h"
#include "storage/maintenance/file_usage.h"
#include "storage/rowset.h"
#include "storage/slice.h"

namespace nyala::storage {

/// What the last successful flush saved.
struct DurableState {
  Timestamp log_time;
  /// The number of the file with the manifest, or 0 before the first flush.
  uint64_t manifest_file_number = 0;
  FileUsage file_usage;
  /// The timestamps before the horizon for which the flush kept history.
  std::vector<Timestamp> retained_timestamps;
};

/// Whoever holds a rowset must also hold this object, because the rowset refers to `accounts`.
/// Lock order: writer_mutex, then mutex. No file operation happens under `mutex`.
struct StoreState final : CacheMember {
  StoreState(SharedContext& context, std::string directory,
             std::shared_ptr<const ColumnLayout> layout);
  StoreState(const StoreState&) = delete;
  ~StoreState();

  bool sweep_cache() override;

  /// Returns a block without rows.
  std::unique_ptr<Block> create_block(const ColumnLayout& block_layout);
  /// See Block::restore_from.
  std::unique_ptr<Block> create_block(BlockImage image, const ColumnLayout& block_layout);
  /// Stops the tail from growing, so that the next insert starts a rowset. Requires both mutexes.
  void observe_slice_time() {
    slice.observe_time(context.environment.get_loop().get_monotonic_time());
  }
  void seal_tail() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);
  /// Returns true if the last flush that began discards the pages of `column`.
  bool is_column_released(const ColumnInfo& column) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    return column.slot < flush_layout->get_slot_count() &&
           flush_layout->find_column_in_slot(column.slot) == nullptr;
  }
  /// Returns a store timestamp that no write exceeds, even one from before the store was opened.
  Timestamp get_write_time_bound() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    return last_write_time ? last_write_time : flush_time;
  }
  /// Requires being a writer method.
  void alter_schema(Schema schema) ABSL_LOCKS_EXCLUDED(mutex);
  /// Only allocates the file's number.
  std::shared_ptr<DataFile> create_file(FileKind kind);
  /// Returns the live rowsets and then the retired ones.
  RowsetList get_all_rowsets() const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex);

  /// Only writer methods change the layout, so they read it without `mutex`.
  const std::shared_ptr<const ColumnLayout>& get_writer_layout() const
      ABSL_NO_THREAD_SAFETY_ANALYSIS {
    return layout;
  }
  /// `live` is replaced only under both mutexes.
  const RowsetVersion& get_writer_version() const
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(writer_mutex) ABSL_NO_THREAD_SAFETY_ANALYSIS {
    return *live;
  }

  // These require being the maintenance operation, and that `mutex` is not held.
  /// Only that operation changes `durable`.
  const DurableState& get_durable_state() const ABSL_NO_THREAD_SAFETY_ANALYSIS { return durable; }
  /// Makes the file of `writer` durable under its name, and adds it to unreferenced_files.
  Result<void> commit_file(DataFileWriter& writer) ABSL_LOCKS_EXCLUDED(mutex);

  /// Held throughout a write, and to replace `live`. So its holder sees no partly applied write,
  /// and `live` stays the same while it releases `mutex` to load a page.
  Mutex writer_mutex ABSL_ACQUIRED_BEFORE(mutex);
  /// Also guards the rowsets and their blocks, which the analysis cannot express.
  mutable Mutex mutex;

  std::shared_ptr<const ColumnLayout> layout ABSL_GUARDED_BY(mutex);
  /// The store timestamp of the last complete write, or later.
  Timestamp log_time ABSL_GUARDED_BY(mutex);
  /// Zero until the first write after the store was opened.
  Timestamp last_write_time ABSL_GUARDED_BY(mutex);
  TimestampMap timestamps ABSL_GUARDED_BY(mutex);
  /// The error after which a write was left incomplete.
  std::unique_ptr<const Error> failure ABSL_GUARDED_BY(mutex);
  MemoryAccounts accounts;
  DeletedRows deleted_rows ABSL_GUARDED_BY(mutex){accounts.metadata};
  /// Only writer methods use these two.
  Slice slice{accounts};
  Timestamp last_row_growth_time;
  /// See StoreStatus. The writer sets it, and each maintenance operation recomputes it.
  std::atomic<bool> needs_split = false;
  std::shared_ptr<RowsetVersion> live ABSL_GUARDED_BY(mutex);
  /// `live` serves the snapshots from this timestamp on.
  Timestamp last_merge_time ABSL_GUARDED_BY(mutex);
  RowsetList retired ABSL_GUARDED_BY(mutex);
  /// No rowset that has left `retired` has a later write. One that was created and merged at the
  /// same timestamp serves no snapshot, and so leaves within the history window.
  Timestamp last_rowset_discard_time ABSL_GUARDED_BY(mutex);
  /// No row was deleted after this store timestamp. It is not saved.
  Timestamp last_deletion_time ABSL_GUARDED_BY(mutex);
  /// See the setters of these two in TabletStore. Only writer methods use the first.
  Timestamp decision_time = kMaxTimestamp;
  Timestamp tombstone_horizon ABSL_GUARDED_BY(mutex);
  TombstoneClock tombstone_clock ABSL_GUARDED_BY(mutex);
  Timestamp get_tombstone_time(Timestamp timestamp) const ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
    return tombstone_clock.map_timestamp(timestamp, layout->get_schema().tombstone_retention);
  }

  HistoryPolicy policy ABSL_GUARDED_BY(mutex);
  TimestampSet servable ABSL_GUARDED_BY(mutex);
  std::vector<Timestamp> open_snapshot_timestamps ABSL_GUARDED_BY(mutex);
  /// The timestamp and layout of the last flush that began. It narrows Slot::bounds to the values
  /// at its timestamp, and releases the pages of the columns that its layout has dropped.
  Timestamp flush_time ABSL_GUARDED_BY(mutex);
  std::shared_ptr<const ColumnLayout> flush_layout ABSL_GUARDED_BY(mutex);
  /// The cells that got an undo record, or a deferred one, after flush_time.
  OverwrittenCells undo_cells ABSL_GUARDED_BY(mutex);
  OverwrittenCells deferred_cells ABSL_GUARDED_BY(mutex);

  /// Of the best merge at the end of the last maintenance operation.
  double merge_score ABSL_GUARDED_BY(mutex) = 0;
  size_t merge_backlog ABSL_GUARDED_BY(mutex) = 0;
  bool has_unordered_tail ABSL_GUARDED_BY(mutex) = false;
  /// Also true while directories are of a format version below 5.
  bool has_unsaved_merge ABSL_GUARDED_BY(mutex) = false;
  /// An index has been dropped since the last flush began, or a live rowset has an incomplete one.
  bool has_unsaved_index_change ABSL_GUARDED_BY(mutex) = false;
  /// A rowset has write runs and costly reads. Each further read of it sets this again.
  bool is_fold_due ABSL_GUARDED_BY(mutex) = false;
  /// Files that the manifest does not reference. A flush removes those that nothing else does.
  FileMap unreferenced_files ABSL_GUARDED_BY(mutex);
  DurableState durable ABSL_GUARDED_BY(mutex);

  /// See TabletStore::set_key_filter. Does not change once the store is in use.
  std::function<bool(std::string_view)> contains_key;
  std::atomic<uint64_t> last_file_number = 0;
  SharedContext& context;
  const std::string directory;
  /// The row bytes of `durable`.
  MemoryCharge stored_data ABSL_GUARDED_BY(mutex){context.stored_data};

 private:
  size_t sweep_rowset_index_ ABSL_GUARDED_BY(mutex) = 0;
  size_t sweep_block_index_ ABSL_GUARDED_BY(mutex) = 0;
  SharedContext::MemberHandle member_handle_;
};

}  // namespace nyala::storage
