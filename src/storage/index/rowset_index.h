// The secondary indexes of a rowset. See journal/design/secondary-indexes.md.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "storage/cache/memory_account.h"
#include "storage/cache/usage_counter.h"
#include "storage/format/column_layout.h"
#include "storage/index/entry_set.h"

namespace nyala::storage {

/// A run, and the part of it that is in the block cache. Guarded by the mutex of its store.
struct CachedRun {
  struct Chunk {
    /// Null unless it is cached.
    std::unique_ptr<char[]> bytes;
    ChunkLocation location;
  };

  CachedRun(IndexRun run, MemoryAccount& account) : run(std::move(run)), charge(account) {}

  const IndexRun run;
  /// Empty until the chunk table is loaded.
  std::vector<Chunk> chunks;
  /// The chunks that lookups have read singly since the table was loaded.
  uint32_t missed_chunk_count = 0;
  /// A lookup is reading all chunks.
  bool is_loading = false;
  UsageCounter usage;
  MemoryCharge charge;
  /// Its share of SharedContext::reserved_index_memory. While it has one, every chunk is admitted.
  std::optional<MemoryCharge> reservation;
};

/// For one column of one rowset, the blocks that have each value. Entries are only added, until a
/// flush builds the index again. Guarded by the mutex of its store.
///
/// Invariant: if is_complete(), every value other than NULL that a block has at any timestamp from
/// get_horizon() on has an entry in a run or in an unsaved set, with its row or kAnyRow. Only the
/// base has rows.
class RowsetIndex {
 public:
  /// `is_complete` is for a rowset without rows.
  RowsetIndex(MemoryAccounts& accounts, ColumnId column, bool is_complete);

  ColumnId get_column() const { return column_; }
  bool is_complete() const { return is_complete_; }
  Timestamp get_horizon() const { return horizon_; }
  /// These two are null for a run without entries.
  const std::shared_ptr<CachedRun>& get_base() const { return base_; }
  const std::shared_ptr<CachedRun>& get_delta() const { return delta_; }

  void add_entry(IndexEntry entry) {
    const size_t size_bytes = recent_entries_.get_size_bytes();
    recent_entries_.add_entry(entry);
    if (recent_entries_.get_size_bytes() != size_bytes) update_charge();
  }
  /// Adds the blocks that an unsaved entry has for `hash`.
  void find_unsaved_blocks(uint32_t hash, BlockSet& blocks) const {
    recent_entries_.find_blocks(hash, blocks);
    flushed_entries_.find_blocks(hash, blocks);
  }
  void prefetch_unsaved_entries(uint32_t hash) const {
    recent_entries_.prefetch_bucket(hash);
    flushed_entries_.prefetch_bucket(hash);
  }
  /// One step of the eviction policy.
  void age_runs();

  // Only the maintenance operation calls the rest. The first two need no mutex.

  /// Requires is_complete().
  StoredIndex get_stored() const;
  const EntrySet& get_flushed_entries() const { return flushed_entries_; }
  /// Moves every unsaved entry to get_flushed_entries().
  void begin_flush();
  /// Discards get_flushed_entries(). `stored` is absent only if the index stays incomplete.
  void complete_flush(const std::optional<StoredIndex>& stored);

 private:
  void set_run(std::shared_ptr<CachedRun>& cached, const IndexRun& run);
  void update_charge();

  const ColumnId column_;
  bool is_complete_;
  Timestamp horizon_;
  std::shared_ptr<CachedRun> base_;
  std::shared_ptr<CachedRun> delta_;
  EntrySet recent_entries_;
  EntrySet flushed_entries_;
  uint64_t delta_cost_ = 0;
  MemoryAccounts& accounts_;
  MemoryCharge unsaved_charge_;
  MemoryCharge pinned_charge_;
};

/// One index for each indexed column of the store's layout. An index that is dropped and created
/// again is a new object, so a flush that overlaps both cannot install stale runs.
class RowsetIndexes {
 public:
  /// Drops the indexes that `layout` lacks, and adds the missing ones. Returns true if it did.
  bool apply_layout(MemoryAccounts& accounts, const ColumnLayout& layout, bool is_rowset_empty);
  /// Returns null if there is none.
  RowsetIndex* find_index(ColumnId column) const {
    for (const auto& index : indexes_) {
      if (index->get_column() == column) return index.get();
    }
    return nullptr;
  }
  const std::vector<std::shared_ptr<RowsetIndex>>& get_indexes() const { return indexes_; }
  bool is_complete() const { return std::ranges::all_of(indexes_, &RowsetIndex::is_complete); }
  /// Records that a cell gets `value`. Has no effect without an index of `column`.
  void add_value(ColumnId column, const ValueView& value, size_t block_index);

 private:
  std::vector<std::shared_ptr<RowsetIndex>> indexes_;
};

}  // namespace nyala::storage
