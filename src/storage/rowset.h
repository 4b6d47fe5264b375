// Rowsets, and the search for the ones that may hold a key.
#pragma once

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/block.h"
#include "storage/cache/stored_rowset.h"
#include "storage/read/rowset_statistics.h"
#include "storage/unique_id.h"

namespace nyala::storage {

/// Concurrent writers of ascending keys give blocks that overlap their neighbors. Up to this depth,
/// a lookup probes each of them.
inline constexpr size_t kMaxClusteredDepth = 4;

struct KeySegment;

/// How a flush has changed the write runs of a rowset that it did not fold.
struct FlushedRuns {
  size_t kept_count = 0;
  /// Of the run that follows the kept ones, if there is one.
  std::vector<RunIndex> added;
};

/// A sequence of blocks: the unit that merges replace. A key occurs at most once in it.
/// Guarded by the mutex of its store. Its blocks are evicted together, once none has slots, and
/// load_rowset brings them back. Their unsaved deferred writes stay in the rowset meanwhile.
struct Rowset {
  /// It gets the indexes of `layout`, which are complete only if `is_new`.
  Rowset(MemoryAccounts& accounts, const ColumnLayout& layout, bool is_new);
  ~Rowset() { blocks.clear(); }

  bool is_loaded() const { return !blocks.empty(); }
  size_t get_block_count() const {
    return is_loaded() ? blocks.size() : stored_->shape.block_count;
  }
  /// Ignores deferred writes. May be true after writes that changed nothing, until the next flush.
  bool has_unsaved_blocks() const { return group_.charge.is_unsaved(); }
  bool has_runs() const { return group_.has_runs; }
  bool has_costly_reads() const { return group_.has_costly_reads(); }
  /// Returns Block::deferred, also while the block is evicted.
  const DeferredWrites* find_deferred_writes(size_t block_index) const;
  /// Returns true if one of those has a write at or before `timestamp`.
  bool has_deferred_write(Timestamp timestamp) const;
  /// Returns a summary of their cells in a slot while the blocks are evicted, and else an empty
  /// one.
  PageSummary get_evicted_summary(size_t slot_index) const;
  /// Null until the first flush. Only the maintenance operation replaces these two.
  const std::shared_ptr<const StoredRowset>& get_stored() const { return stored_; }
  /// Has every column of get_stored(), and gives their slots.
  const std::shared_ptr<const ColumnLayout>& get_stored_layout() const { return stored_layout_; }
  /// A rowset that is not loaded takes its row count and key bounds from `stored`.
  void set_stored(std::shared_ptr<const StoredRowset> stored,
                  std::shared_ptr<const ColumnLayout> layout);
  /// set_stored for a flush that has folded the rowset. Block::complete_flush must follow.
  void complete_fold(std::shared_ptr<const StoredRowset> stored,
                     std::shared_ptr<const ColumnLayout> layout);
  /// set_stored for a flush that has saved the deferred writes up to `flush_timestamp` as a run.
  /// `images` is empty, or by block.
  void complete_run_flush(std::shared_ptr<const StoredRowset> stored,
                          std::shared_ptr<const ColumnLayout> layout, const FlushedRuns& runs,
                          std::span<const BlockImage> images, Timestamp flush_timestamp);
  /// Requires !is_loaded(), and the blocks and the runs of get_stored().
  void restore_blocks(std::vector<std::unique_ptr<Block>> stored_blocks,
                      std::shared_ptr<const SavedWrites> saved_writes);
  /// One step of the eviction policy, after one for each block.
  void age_blocks();
  /// Counts deferred writes as strings in max_splittable_string_bytes.
  RowsetShape get_shape() const;

  // These require is_loaded(), or a new rowset.
  /// Takes the row count and the key bounds of `block`.
  Block& add_block(std::unique_ptr<Block> block);
  /// Counts a new row of the last block, and adds its key to the bounds and the cached indexes.
  void append_key(const HashedKey& key);
  /// Appends the blocks whose key bounds include `key`. Once that has cost as much as building one
  /// index for the rowset would, and while that index is cached, it appends the whole rowset.
  void collect_segments(std::string_view key, std::vector<KeySegment>& segments);
  /// Prefetches the members that collect_segments reads.
  [[gnu::always_inline]] void prefetch_lookup_state() const {
    __builtin_prefetch(this);
    __builtin_prefetch(&keys);
    __builtin_prefetch(&keys.excess_probe_count);
    __builtin_prefetch(&block_prefixes_);
  }
  bool is_visible_at(Timestamp timestamp) const {
    return created_at <= timestamp && timestamp < retired_at;
  }
  /// Returns the size relative to the limits on blocks and bytes. From 1 up it takes no further
  /// block.
  double get_fullness(const StorageOptions& options) const;

  /// Empty unless is_loaded().
  std::vector<std::unique_ptr<Block>> blocks;
  /// The blocks stay while this is positive.
  PinCount pin_count = 0;
  UsageCounter usage;
  /// Includes deleted rows.
  size_t row_count = 0;
  std::string min_key;
  std::string max_key;
  /// The rowset has stopped growing, with an overlap depth of at most kMaxClusteredDepth.
  bool is_clustered = false;
  /// See TabletStore::clone_store. Such a rowset does not grow.
  bool is_inherited = false;
  KeyCache keys;
  RowsetIndexes indexes;
  /// The rowset serves the snapshots in [created_at, retired_at). A merge retires its inputs, which
  /// keep their history and no longer change, and creates its outputs at the same timestamp.
  Timestamp created_at;
  Timestamp retired_at = kMaxTimestamp + 1;
  RowsetStatistics statistics;
  const uint64_t id = allocate_unique_id();

 private:
  /// The first bytes of a block's key bounds.
  struct PrefixRange {
    uint64_t min = 0;
    uint64_t max = 0;
    /// The least `min` of this block and the later ones.
    uint64_t later_min = 0;
  };

  /// The unsaved deferred writes of the evicted blocks.
  struct EvictedWrites {
    explicit EvictedWrites(MemoryAccount& account) : charge(account) {}

    /// By block.
    std::vector<std::unique_ptr<DeferredWrites>> writes;
    /// Of their cells, and of those that flushes have taken since.
    std::vector<std::pair<uint32_t, PageSummary>> slot_summaries;
    MemoryCharge charge;
  };

  void update_key_bounds();
  /// Moves them from the blocks to evicted_writes_.
  void retain_deferred_writes();

  /// By block.
  std::vector<PrefixRange> block_prefixes_;
  /// By block: the greatest PrefixRange::max of that block and the earlier ones.
  std::vector<uint64_t> running_max_prefixes_;
  std::shared_ptr<const StoredRowset> stored_;
  std::shared_ptr<const ColumnLayout> stored_layout_;
  /// The runs of stored_. Null without one, and unless is_loaded().
  std::shared_ptr<const SavedWrites> saved_writes_;
  /// Null without one, and if is_loaded().
  std::unique_ptr<EvictedWrites> evicted_writes_;
  MemoryAccounts& accounts_;
  BlockGroup group_;
  MemoryCharge pinned_charge_;
};

using RowsetList = std::vector<std::shared_ptr<Rowset>>;

/// The rows that share one key index.
struct KeySegment {
  KeyCache& get_cache() const { return block != nullptr ? block->keys : rowset->keys; }
  /// Returns the block of an index position.
  Block& get_block(size_t position) const {
    return block != nullptr ? *block : *rowset->blocks[position / kMaxBlockRows];
  }

  Rowset* rowset = nullptr;
  /// Null for the whole rowset.
  Block* block = nullptr;
};

/// A fixed set of rowsets. Guarded by the mutex of its store.
class RowsetVersion {
 public:
  /// `tail` is null, or the one of `rowsets` that may still grow.
  RowsetVersion(RowsetList rowsets, Rowset* tail)
      : rowsets_(std::move(rowsets)),
        tail_(tail),
        has_inherited_rowset_(std::ranges::any_of(rowsets_, &Rowset::is_inherited)) {}

  const RowsetList& get_rowsets() const { return rowsets_; }
  Rowset* get_tail() const { return tail_; }
  size_t get_row_count() const;
  bool has_inherited_rowset() const { return has_inherited_rowset_; }

  /// Returns the tail, and the other rowsets whose key bounds include `key`.
  absl::InlinedVector<Rowset*, 16> find_rowsets(std::string_view key);

 private:
  /// Rowsets with disjoint key bounds, in key order.
  struct Layer {
    /// Searched first, because they are contiguous.
    std::vector<uint64_t> max_key_prefixes;
    std::vector<uint64_t> min_key_prefixes;
    std::vector<Rowset*> rowsets;
  };

  void build_layers();

  RowsetList rowsets_;
  Rowset* tail_;
  bool has_inherited_rowset_;
  /// Built on first use, from every rowset but the tail.
  std::optional<std::vector<Layer>> layers_;
};

}  // namespace nyala::storage
