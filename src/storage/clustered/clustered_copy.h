// Keeps the rows of a clustered copy equal to those of its source blocks.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "exec/plan/range_pruning.h"
#include "storage/clustered/chunk_directory.h"
#include "storage/clustered/source_block.h"
#include "storage/clustered_copies.h"
#include "storage/mutex.h"
#include "storage/read/snapshot_directory.h"

namespace nyala::storage {

/// Scans do all of its work, so a write costs nothing more. Thread-safe. Its mutex is held while
/// the changes of a block are read, so it precedes every other mutex of storage.
///
/// Invariant: the copy's rows of a block are those at every timestamp from BlockState::valid_from
/// up to the greater of that and RowsetState::valid_until.
class ClusteredCopy {
 public:
  /// By tablet of a scan. Null elements are ignored.
  using Directories = std::span<SnapshotDirectory* const>;

  /// `columns` are of `layout`. Every directory must have its schema version.
  ClusteredCopy(const ClusteredCopyOptions& options, size_t rows_per_chunk,
                std::shared_ptr<MemoryAccount> account, std::shared_ptr<const ColumnLayout> layout,
                std::vector<const ColumnInfo*> columns, size_t clustering_index);

  /// Applies the writes up to the snapshots, and removes the blocks from `directories` that the
  /// copy then has. Returns their rows that may have one of `hashes`, or nothing if it removed
  /// none.
  std::optional<ChunkSelection> select_rows(Directories directories,
                                            std::span<const uint32_t> hashes);
  /// Records that a scan must read `ranges`, and adds a few blocks for which that is frequent.
  void add_missed_blocks(Directories directories, std::span<const exec::SelectedRange> ranges);
  /// Records that a scan needs `ranges`, which include copied blocks. Removes the blocks that have
  /// been absent from many calls.
  void expire_blocks(Directories directories, std::span<const exec::SelectedRange> ranges);

 private:
  struct BlockState {
    Timestamp valid_from;
    /// The scan number at which the block's corrections so far have been paid for.
    uint64_t paid_scan_number = 0;
    /// The last expiry check at or after which a scan needed the block.
    uint64_t used_check_number = 0;
    /// 0 unless it is copied.
    SourceId source = 0;
    uint32_t miss_count = 0;
    /// How often it was removed or rejected.
    uint32_t failure_count = 0;
  };

  struct RowsetState {
    BlockSet copied_blocks;
    Timestamp valid_until;
    Timestamp max_valid_from;
    uint64_t last_scan_number = 0;
    std::vector<BlockState> blocks;
  };

  struct BlockReference {
    const SnapshotDirectory* directory = nullptr;
    uint32_t rowset_index = 0;
    uint32_t block_index = 0;
  };

  using RowsetKey = std::pair<uint64_t, uint64_t>;
  static RowsetKey get_rowset_key(const BlockDirectory& directory, uint32_t rowset_index);

  /// Returns the blocks of the rowset that the copy has at the directory's timestamp.
  BlockSet update_rowset(const SnapshotDirectory& directory, uint32_t rowset_index,
                         RowsetState& rowset) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  /// Returns false, and changes no row, if reading the block is necessary or cheaper.
  bool correct_block(BlockReference block, Timestamp origin, BlockState& state)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void apply_changes(SourceId source) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  /// Returns the number of blocks that it removed from `directory`.
  size_t substitute_blocks(SnapshotDirectory& directory, SourceSet& excluded)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  /// Adds the state if it is absent.
  RowsetState& get_rowset(BlockReference block) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  /// Returns the blocks that the caller must add. If there is one, it sets is_adding_blocks_.
  std::vector<BlockReference> count_misses(Directories directories,
                                           std::span<const exec::SelectedRange> ranges);
  /// The most that reading the copy's columns of one block of `directory` takes.
  size_t estimate_source_bytes(const SnapshotDirectory& directory) const;
  /// Raises `reservation`, unless the account would exceed ClusteredCopyOptions::limit_bytes.
  bool try_reserve_bytes(MemoryCharge& reservation, size_t size_bytes) const;
  /// Returns 0, and counts a failure, if the block cannot be added.
  SourceId reserve_source(BlockReference block, bool is_suitable) ABSL_LOCKS_EXCLUDED(mutex_);
  /// Other scans run meanwhile. `source_ids` are reserved and ascending.
  void insert_rows(std::span<const SourceBlock> sources, std::span<const SourceId> source_ids)
      ABSL_LOCKS_EXCLUDED(mutex_);
  void register_block(BlockReference block, SourceId source) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  /// Its rows stay until a pass of collect_garbage has ended.
  void remove_block(RowsetState& rowset, size_t block_index) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void collect_garbage() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);
  void update_charge() ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex_);

  const ClusteredCopyOptions options_;
  const std::shared_ptr<MemoryAccount> account_;
  const std::shared_ptr<const ColumnLayout> layout_;
  const std::vector<const ColumnInfo*> columns_;
  const std::vector<ColumnId> column_ids_;
  const size_t clustering_index_;
  const size_t rows_per_block_;

  Mutex mutex_;
  MemoryCharge charge_ ABSL_GUARDED_BY(mutex_);
  ClusteredRows rows_ ABSL_GUARDED_BY(mutex_);
  absl::btree_map<RowsetKey, RowsetState> rowsets_ ABSL_GUARDED_BY(mutex_);
  size_t block_state_count_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t scan_number_ ABSL_GUARDED_BY(mutex_) = 0;
  uint64_t check_number_ ABSL_GUARDED_BY(mutex_) = 0;
  /// Of the current block. Its cost is that of the current scan.
  RowChanges changes_ ABSL_GUARDED_BY(mutex_);

  SourceId last_source_ ABSL_GUARDED_BY(mutex_) = 0;
  std::vector<SourceId> free_sources_ ABSL_GUARDED_BY(mutex_);
  /// One scan at a time adds blocks. The others ignore their rows until all are inserted.
  bool is_adding_blocks_ ABSL_GUARDED_BY(mutex_) = false;
  std::vector<SourceId> reserved_sources_ ABSL_GUARDED_BY(mutex_);
  /// The sources of removed blocks: those for the next pass, and those of the current one.
  std::vector<SourceId> removed_sources_ ABSL_GUARDED_BY(mutex_);
  std::vector<SourceId> collected_sources_ ABSL_GUARDED_BY(mutex_);
  /// The current pass has removed the rows below this key.
  uint64_t collected_key_ ABSL_GUARDED_BY(mutex_) = 0;
};

}  // namespace nyala::storage
