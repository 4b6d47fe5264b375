// Rowsets, and the search for the ones that may hold a key.
#pragma once

#include <algorithm>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/block.h"
#include "storage/read/rowset_statistics.h"
#include "storage/unique_id.h"

namespace nyala::storage {

/// Concurrent writers of ascending keys give blocks that overlap their neighbors. Up to this depth,
/// a lookup probes each of them.
inline constexpr size_t kMaxClusteredDepth = 4;

struct KeySegment;

/// A sequence of blocks: the unit that merges replace. A key occurs at most once in it.
/// Guarded by the mutex of its store.
struct Rowset {
  explicit Rowset(MemoryAccounts& accounts)
      : keys(accounts.cache), statistics(blocks, accounts.metadata) {}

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
  /// Returns the greatest number of blocks whose key bounds include one key.
  size_t get_overlap_depth() const;
  /// Returns the size relative to the limits on blocks and bytes. From 1 up it takes no further
  /// block.
  double get_fullness(const StorageOptions& options) const;

  std::vector<std::unique_ptr<Block>> blocks;
  /// Includes deleted rows.
  size_t row_count = 0;
  std::string min_key;
  std::string max_key;
  /// The rowset has stopped growing, with an overlap depth of at most kMaxClusteredDepth.
  bool is_clustered = false;
  /// See TabletStore::clone_store. Such a rowset does not grow.
  bool is_inherited = false;
  KeyCache keys;
  /// The rowset serves the snapshots in [created_at, retired_at). A merge retires its inputs, which
  /// keep their history and no longer change, and creates its outputs at the same timestamp.
  Timestamp created_at;
  Timestamp retired_at = kMaxTimestamp + 1;
  /// The saved list of blocks. Only the maintenance operation uses it.
  Extent directory;
  RowsetStatistics statistics;
  const uint64_t id = allocate_unique_id();

 private:
  /// The first bytes of a block's key bounds.
  struct PrefixRange {
    uint64_t min = 0;
    uint64_t max = 0;
  };

  void update_key_bounds();

  /// By block.
  std::vector<PrefixRange> block_prefixes_;
};

using RowsetList = std::vector<std::shared_ptr<Rowset>>;

/// The rows that share one key index.
struct KeySegment {
  KeyCache& get_cache() const { return block != nullptr ? block->keys : rowset->keys; }
  /// Returns the block of an index position.
  Block& get_block(size_t position) const {
    return block != nullptr ? *block : *rowset->blocks[position / kMaxBlockRows];
  }
  const std::string& get_min_key() const {
    return block ? block->summary.min_key : rowset->min_key;
  }
  const std::string& get_max_key() const {
    return block ? block->summary.max_key : rowset->max_key;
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

  /// Appends the segments that may hold `key`.
  void collect_segments(std::string_view key, std::vector<KeySegment>& segments);

 private:
  /// Segments with disjoint key bounds, in key order.
  struct Layer {
    /// Searched first, because they are contiguous.
    std::vector<uint64_t> max_key_prefixes;
    std::vector<uint64_t> min_key_prefixes;
    std::vector<KeySegment> segments;
  };

  void build_layers();

  RowsetList rowsets_;
  Rowset* tail_;
  bool has_inherited_rowset_;
  /// Built on first use, from every rowset but the tail.
  std::optional<std::vector<Layer>> layers_;
};

}  // namespace nyala::storage
