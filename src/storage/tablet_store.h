// The versioned rows of one tablet replica. docs/internals/storage.md describes the design.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/data/key_encoding.h"
#include "common/data/row_change.h"
#include "common/data/row_operation.h"
#include "common/data/schema.h"
#include "common/ids.h"
#include "exec/block_cursor.h"
#include "exec/block_directory.h"
#include "exec/versioned_rows.h"
#include "io/environment.h"
#include "storage/write/tombstone_clock.h"

namespace nyala {

/// A hidden kInt64 column that cursors can read: the timestamp of the row's last applied write.
inline constexpr ColumnId kLastWriteColumnId{0xffffffff};

/// With this many rows, a page and its header just fit an allocation whose size is a power of two.
/// With kMaxBlockRows they would take the next size class, which is a quarter larger.
inline constexpr size_t kPreferredBlockRows = kMaxBlockRows / 64 * 59;

struct StorageOptions {
  size_t block_cache_bytes = size_t{1} << 30;
  /// While the changed pages of all stores exceed this, a write defers its changes instead of
  /// pinning the pages of another block.
  size_t dirty_page_limit_bytes = SIZE_MAX;
  /// Data files that stay open, for all stores together.
  size_t max_open_file_count = 512;
  /// At most kMaxBlockRows. Existing blocks keep their size.
  size_t rows_per_block = kPreferredBlockRows;
  /// The size at which a rowset stops growing. A merge reads at most 8 times as many rows.
  size_t max_rowset_row_count = size_t{1} << 18;
  /// The same for the strings of a rowset.
  size_t max_rowset_string_bytes = size_t{64} << 20;
  /// Writes wait for the split of a block whose strings they have grown past this size. Requires
  /// at least 10 MiB, because a split leaves blocks of up to that size.
  size_t max_block_string_bytes = size_t{128} << 20;
  /// While the string dictionaries of all stores have this size, none takes another string.
  size_t dictionary_limit_bytes = SIZE_MAX;
  /// Returns the size of all objects of the process. Thread-safe. While that exceeds
  /// heap_limit_bytes, the cache shrinks, and writes, flushes and merges run one at a time.
  size_t (*read_heap_bytes)() = [] { return size_t{0}; };
  size_t heap_limit_bytes = SIZE_MAX;
};

struct StorageMemoryUsage {
  /// Changed pages, deferred writes and undo in memory, and the metadata of their blocks. A flush
  /// releases what has not changed again since it began.
  size_t buffer_bytes = 0;
  /// The summaries of rowsets, and dictionaries.
  size_t metadata_bytes = 0;
  /// Unchanged pages, the metadata of blocks, key indexes and Bloom filters, and the working memory
  /// of flushes, merges and read-ahead, which displaces them.
  size_t block_cache_bytes = 0;
};

/// What the stores of one server share: the block cache, open files, memory accounting and
/// metrics. Thread-safe. It must outlive every store, snapshot, cursor, job and checkpoint.
class StorageContext {
 public:
  static std::unique_ptr<StorageContext> create_context(Environment& environment,
                                                        const StorageOptions& options);
  virtual ~StorageContext() = default;

  /// Takes no lock.
  virtual StorageMemoryUsage get_memory_usage() const = 0;
  /// Evicts down to the new limit.
  virtual void set_block_cache_limit(size_t limit_bytes) = 0;
  /// Replaces StorageOptions::dirty_page_limit_bytes.
  virtual void set_dirty_page_limit(size_t limit_bytes) = 0;
  /// Returns the total size of the files that flushes and merges have written.
  virtual uint64_t get_written_bytes() const = 0;
};

/// The rows to read: all of them by default. At most one of key_ranges and keys may be set.
struct RowSelection {
  /// Sorted and disjoint.
  std::span<const KeyRange> key_ranges;
  /// Encoded keys, sorted and distinct.
  std::span<const std::string> keys;
  /// Without `keys`: visits the blocks in reverse, which is roughly from the newest to the oldest.
  bool is_descending = false;
  /// With `keys`: the cursor returns kUnavailable instead of reading a file, for the event loop.
  bool is_cached_only = false;
  /// With `keys`: see these two in ScanPlan.
  Timestamp absent_since;
  bool checks_all_writes = false;
  /// A hint: the columns that will be read, so that a cache miss reads them in one batch.
  std::span<const ColumnId> columns;
};

/// A tablet's rows at one timestamp, under the schema that was current when it was opened.
/// Thread-safe. It retains the history that it needs, but only in this process.
/// Errors: kCorruption and kIoError, after which the replica must be rebuilt, and kSchemaMismatch
/// for a column that has been dropped since it was opened.
class TabletSnapshot {
 public:
  virtual ~TabletSnapshot() = default;

  virtual const Schema& get_schema() const = 0;
  /// An upper bound on the number of rows.
  virtual size_t get_row_count_bound() const = 0;
  /// About the size of the strings in the largest block, which a cursor may hold in memory.
  virtual size_t get_block_string_bytes() const { return 0; }

  /// Returns the cursor over part `part_index` of `part_count`. For one snapshot and selection, the
  /// parts are disjoint, cover the selection and have similar cost. The cursor keeps the snapshot
  /// alive and borrows `selection`. Opening reads no file; the cursor's methods may.
  virtual std::unique_ptr<BlockCursor> open_cursor(const RowSelection& selection = {},
                                                   size_t part_index = 0,
                                                   size_t part_count = 1) const = 0;
  /// Returns the blocks of `selection`, which has no `keys`, or null if there are none. The result
  /// keeps the snapshot alive and borrows `selection`.
  virtual std::unique_ptr<BlockDirectory> open_directory(const RowSelection& selection) const = 0;

  /// Returns a key above `start_key` such that [start_key, key) holds about `row_count` rows, or ""
  /// if about that many or fewer remain. May read files.
  virtual Result<std::string> find_chunk_end(std::string_view start_key,
                                             size_t row_count) const = 0;
};

/// The snapshots that stay servable: all from (log time - window) on, and the leased ones.
struct HistoryPolicy {
  Duration window = std::chrono::seconds(60);
  std::vector<Timestamp> leased_timestamps;
};

/// What a flush saves besides the rows.
struct FlushMark {
  LogIndex applied_index;
  /// Opaque to the store.
  std::string caller_state;
};

struct StoreStatus {
  /// This store's share of StorageMemoryUsage::buffer_bytes.
  size_t buffer_bytes = 0;
  /// The same for metadata_bytes, without the dictionaries.
  size_t metadata_bytes = 0;
  uint64_t disk_bytes = 0;
  /// Undo and replaced rowsets, in memory and on disk.
  uint64_t history_bytes = 0;
  /// The part of disk_bytes that the latest rows use, without those in inherited rowsets.
  uint64_t row_bytes = 0;
  /// disk_bytes without the share of inherited files that other successors of a split count too.
  uint64_t own_bytes = 0;
  /// Includes deleted rows that are not yet purged.
  uint64_t row_count_bound = 0;
  size_t rowset_count = 0;
  size_t file_count = 0;
  /// From 1 up, run_compaction has work to do; a higher score is more urgent.
  double compaction_score = 0;
  /// While compaction is due: the most rowsets that overlap at one key, plus the rowsets that are
  /// due because of their deleted rows. Otherwise 0.
  size_t merge_backlog = 0;
  /// Rows that the key filter hides are still stored, until run_compaction has removed them.
  bool has_inherited_rows = false;
  /// A block exceeds max_block_string_bytes, so the next slice should wait for run_compaction.
  bool needs_split = false;
  /// From 1 up, a flush is due even without new writes: it would save the result of a compaction,
  /// build or drop an index, or free expired history or unreferenced file space.
  double cleanup_score = 0;
};

/// Appends to FlushMark::caller_state.
using CallerStateEncoder = std::move_only_function<void(std::string&)>;

/// The second half of a flush. Destroying it without running it abandons the flush.
class FlushJob {
 public:
  virtual ~FlushJob() = default;

  /// Blocks, concurrently with the writer and with scans. Writes and syncs one file. On
  /// success the state at begin_flush is durable. After a resource error the store is unchanged and
  /// the flush may be repeated; after another error the replica must be rebuilt.
  virtual Result<void> run_flush() = 0;
};

/// The state at the last successful flush, as immutable files in the store's directory.
struct StoreCheckpoint {
  struct FileEntry {
    std::string name;
    uint64_t size_bytes = 0;
  };

  FlushMark mark;
  std::vector<FileEntry> files;
  /// The argument of install_checkpoint.
  std::string manifest;
  /// The store does not remove the files while this is held.
  std::shared_ptr<const void> file_pin;
};

enum class LoadFileOutcome : uint8_t {
  kApplied,
  /// The slice has ended. The next write must be the same call, with `is_continued`.
  kPartlyApplied,
  /// A key has a live row or an unexpired tombstone. Nothing has changed.
  kRejected,
};

/// The method of an OperationEvaluator that must get every piece of the sequence next.
enum class EvaluatorPass : uint8_t { kDeclaration, kEvaluation, kNone };

/// Predicts the outcomes of a sequence of operations and changes nothing. Its methods are writer
/// methods of its store. Other writer methods may run between two calls, but must neither change
/// the schema nor write the keys of the sequence. The evaluators of a server stay within a part of
/// the block cache, by dividing their keys among several passes over their sequences.
class OperationEvaluator {
 public:
  virtual ~OperationEvaluator() = default;

  /// Sets the timestamp of the operations that follow.
  virtual void set_timestamp(Timestamp timestamp) = 0;
  /// Makes the sequence follow that of `predecessor`, which must be of the same store, and have
  /// needed no declaration and no second pass. The store may apply that one at any time.
  virtual void set_predecessor(std::shared_ptr<const OperationEvaluator> predecessor) = 0;
  /// Makes each later evaluation with kInserted or kUpdated append the row's new values of
  /// `columns` to `output`, with write_value. Requires columns of the schema, and no declaration.
  virtual void set_returned_columns(std::span<const ColumnId> columns, std::string& output) = 0;
  /// The first pass may be a declaration. The evaluator then keeps only the changed cells that a
  /// later operation may read, and so needs fewer passes. Does not block.
  virtual void declare_operations(std::string_view operations) = 0;
  /// Call it after the last piece of each pass. Returns the next pass.
  virtual EvaluatorPass finish_pass() = 0;
  /// False if this pass leaves `key` to another one. It then gives the outcome kUnknown, and the
  /// caller may omit its operations. The result can become false within a pass.
  virtual bool is_key_evaluated(std::string_view key) const = 0;
  /// Appends the outcomes that TabletStore::apply_operations would give after the operations of the
  /// earlier calls, and has its requirements. Unless `may_block`, it returns false and appends
  /// nothing if it would have to wait or read a file. Discard the evaluator then, or after an
  /// error.
  virtual Result<bool> evaluate_operations(std::string_view operations, bool may_block,
                                           std::vector<RowOutcome>& outcomes) = 0;
  /// As evaluate_operations, but a row with an expression can end the store's slice. It appends an
  /// outcome for exactly the rows that it has evaluated, and evaluates at least one.
  virtual Result<bool> evaluate_slice(std::string_view operations, bool may_block,
                                      std::vector<RowOutcome>& outcomes) = 0;
  /// Returns the failed expression or check that caused an outcome of the last evaluation.
  virtual std::optional<Error> find_error(size_t outcome_index) const = 0;
};

/// Thread ownership:
/// - Writer methods run one at a time, on any thread, in log order.
/// - At most one maintenance operation (begin_flush until its job is destroyed, or run_compaction)
///   is in progress. It may overlap writer methods.
/// - The other methods are thread-safe, and only get_checkpoint and check_load_file read a file.
/// Snapshots and jobs may outlive the store. Destroying the store writes nothing. To delete it,
/// wait for its maintenance operation, destroy it and remove the directory; snapshots that are
/// still open then return the right rows or an error.
class TabletStore : public VersionedRows {
 public:
  /// Creates an empty store in memory, without a file operation. The first flush creates
  /// `directory`, which must be absent or empty, and makes the store durable.
  static std::unique_ptr<TabletStore> create_store(StorageContext& context, std::string directory,
                                                   Schema schema);
  /// Opens the state of the last flush and removes leftover files. Blocks.
  /// Errors: kNotFound if no flush has completed, kCorruption, kUnsupported.
  static Result<std::unique_ptr<TabletStore>> open_store(StorageContext& context,
                                                         std::string directory);
  /// Opens `directory`, which holds synced copies of the files of a checkpoint under the same
  /// names, and verifies every checksum. Blocks. A crash while files are being copied may leave a
  /// directory that opens at an older state, so copy into a staging directory and rename it.
  static Result<std::unique_ptr<TabletStore>> install_checkpoint(StorageContext& context,
                                                                 std::string directory,
                                                                 std::string_view manifest);
  /// Gives the empty `directory` the last flush in `source_directory`, with the mark that
  /// `convert_mark` returns, durably. The files are linked, so the time does not depend on their
  /// size. The new store has *inherited* all rows: see set_key_filter. Blocks. The source may be
  /// open, and its next flush can then cause an error. Errors: those of open_store.
  static Result<void> clone_store(
      StorageContext& context, const std::string& source_directory, const std::string& directory,
      const std::function<Result<FlushMark>(const FlushMark&)>& convert_mark);

  // Writer methods.

  /// Applies `operations` and appends one outcome per row to `outcomes`. The outcomes depend only
  /// on the sequence of writer calls. Requires that validate_operations accepted `operations` under
  /// the current schema, and that `timestamp` is at least the log time, which it becomes.
  /// Calls with equal timestamps act as one, even with a flush or a restart between them.
  /// May read files. After an error, every method fails and the replica must be rebuilt.
  virtual Result<void> apply_operations(Timestamp timestamp, std::string_view operations,
                                        std::vector<RowOutcome>& outcomes) = 0;
  /// The same without blocking, for the event loop: returns false, having changed nothing, if it
  /// would have to read a file. Then call apply_operations on the Executor.
  virtual Result<bool> try_apply_operations(Timestamp timestamp, std::string_view operations,
                                            std::vector<RowOutcome>& outcomes) = 0;
  /// Starts a *slice*: a sequence of rows that ends once they have grown the buffers by 4 MiB, or
  /// have set StoreStatus::needs_split. The caller may flush or compact between two slices.
  virtual void start_slice() = 0;
  virtual bool has_slice_ended() const = 0;
  /// Ends the slice if it has run for 100 ms. apply_slice does that by itself.
  virtual void observe_slice_time() = 0;
  /// Returns the greatest timestamp, since the store was opened, of an update that has stored a
  /// value above kMaxUncountedCellBytes, or an insert with one of a row above kMaxRowBytes / 2.
  virtual Timestamp get_last_row_growth_time() const = 0;
  /// As apply_operations, or as try_apply_operations unless `may_block`, for the rows from
  /// `first_row_index` on. Also returns false if the slice ends before
  /// the last row. It appends an outcome for exactly the rows that it has applied.
  virtual Result<bool> apply_slice(Timestamp timestamp, std::string_view operations,
                                   size_t first_row_index, bool may_block,
                                   std::vector<RowOutcome>& outcomes) = 0;
  /// Inserts all rows of a file of LoadFileWriter, or none, which depends only on the sequence of
  /// writer calls. It links the file, unless a deleted row with one of its keys is still stored,
  /// and then inserts the rows in slices. `is_continued` also applies after a restart from a flush
  /// between those. Requires the file's schema. Blocks. See apply_operations for the rest.
  virtual Result<LoadFileOutcome> apply_load_file(Timestamp timestamp, const std::string& path,
                                                  bool is_continued) = 0;
  /// Starts a dry run of writes at `timestamp`. The evaluator may outlive the store.
  virtual std::unique_ptr<OperationEvaluator> create_evaluator(Timestamp timestamp) = 0;
  /// Adds, drops and renames columns, matched by ID. Snapshots that are opened later use `schema`
  /// whatever their timestamp, and read an added column's default from older rows.
  virtual void alter_schema(Schema schema) = 0;
  /// The policy is not saved: set it after opening and before any maintenance operation. The set of
  /// servable timestamps is saved, and a lease on a timestamp outside that set has no effect.
  virtual void set_history_policy(HistoryPolicy policy) = 0;
  /// Hides the inherited rows for whose keys `contains_key` is false, from every snapshot, and
  /// makes the compactions due that remove them. It is not saved: set it after opening and before
  /// any other call. It must be thread-safe, and true for every key that is written.
  virtual void set_key_filter(std::function<bool(std::string_view key)> contains_key) = 0;
  /// Raises the log time without a write, so that the history of an idle tablet expires. Requires
  /// that later writes have no lower timestamp. Ignores a `timestamp` below the log time.
  virtual void advance_log_time(Timestamp timestamp) = 0;
  /// Makes the following writes judge the expiry of tombstones at `timestamp`, if that is below
  /// their own, so that they agree with a dry run at that time.
  virtual void set_decision_time(Timestamp timestamp) = 0;
  /// Replaces the clock that maps the timestamps at which tombstones are judged. It is not saved.
  virtual void set_tombstone_clock(const TombstoneClock& clock) = 0;
  /// Lets merges purge the tombstones that expire by `timestamp`. Requires that no later write or
  /// dry run judges them at an earlier time. It is not saved.
  virtual void set_tombstone_horizon(Timestamp timestamp) = 0;
  /// Counts memory of the caller as a write buffer, because the next flush frees it.
  virtual void set_caller_buffer_bytes(size_t size_bytes) = 0;
  /// Starts a flush of the present state, in microseconds and without a file operation. The flush
  /// also discards the history that the policy no longer requires. The job runs `finish_state`,
  /// unless it is null, so that a large state does not delay the writer.
  virtual std::unique_ptr<FlushJob> begin_flush(FlushMark mark,
                                                CallerStateEncoder finish_state = nullptr) = 0;

  // Maintenance.

  /// Merges some rowsets, if compaction_score is at least 1. Blocks for up to a few seconds. The
  /// result becomes durable with the next flush. Errors are those of run_flush.
  virtual Result<void> run_compaction() = 0;

  /// Verifies the checksums of the saved blocks that follow those of the last call, until it has
  /// read `target_bytes`. Returns true after the last block, and then starts over. Blocks. It may
  /// overlap any other method but itself. Errors: kCorruption, kIoError.
  virtual Result<bool> scrub_files(size_t target_bytes) = 0;

  // Thread-safe methods.

  /// Requires that every write at or before `timestamp` has been applied; it may exceed the log
  /// time. Returns kSnapshotTooOld if its history has been discarded.
  virtual Result<std::shared_ptr<const TabletSnapshot>> open_snapshot(Timestamp timestamp) = 0;
  /// The same for the changes up to `timestamp`, which must be at least `selection.since`. Both
  /// need their history. The cursors can read kChangeColumnId too, and open_directory must not be
  /// called.
  virtual Result<std::shared_ptr<const TabletSnapshot>> open_changes(
      const ChangeSelection& selection, Timestamp timestamp) = 0;
  /// Does most of the lookups of the next apply_load_file of `path`, so that later writes and reads
  /// do not wait for them. No other file may ever have that path. Returns false if the file would
  /// be rejected now. Blocks. An error, such as that of another schema, leaves the store usable.
  virtual Result<bool> check_load_file(const std::string& path) = 0;
  /// A hint that a scan follows. It reaches a page through a chain of dependent loads, of which
  /// this prefetches number `depth`, up to kColumnDepth. Only that one uses `columns`. Call it for
  /// all stores at depth 0, then at depth 1 and so on, so that their cache misses overlap.
  virtual void prefetch_metadata(size_t depth, std::span<const ColumnId> columns) const = 0;
  static constexpr size_t kColumnDepth = 6;
  virtual std::shared_ptr<const Schema> get_schema() const = 0;
  /// Blocks, to read the mark, which is too large to keep in memory.
  /// Errors: kNotFound if no flush has completed, and those of open_store.
  virtual Result<StoreCheckpoint> get_checkpoint() const = 0;
  /// Returns about the size of the largest block, which one row may make dirty.
  virtual size_t estimate_block_bytes() const = 0;
  /// Returns StoreStatus::needs_split. Takes no lock.
  virtual bool needs_split() const = 0;
  /// Takes about 100 ns.
  virtual StoreStatus get_status() const = 0;
};

}  // namespace nyala
