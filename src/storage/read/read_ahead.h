// The cache misses of a reader that visits blocks in a known order.
#pragma once

#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <vector>

#include "storage/cache/page_loader.h"

namespace nyala::storage {

/// On a miss it reads what the reader will need from the next blocks too, in one batch. While the
/// cache is full, it admits only a sample of the blocks, and those that another reader has missed
/// since the last sweep. So one pass over a large table evicts little, and what is read repeatedly
/// gets in at its second read. Not thread-safe.
///
/// `blocks` is always the current block and then the next ones, in pinned rowsets. The methods that
/// take `lock` may release it meanwhile.
class ReadAhead {
 public:
  static constexpr size_t kMaxBlockCount = KeyIndex::kMaxBlockCount;
  using BlockList = absl::InlinedVector<Block*, kMaxBlockCount>;

  explicit ReadAhead(StoreState& state) : state_(state), buffer_(state.context.working_memory) {}
  ReadAhead(const ReadAhead&) = delete;
  /// May take the store's mutex. Requires that the rowset of the last load_slots is still pinned.
  ~ReadAhead();

  /// Call it for each block.
  void count_block() {
    if (++block_count_ % kMaxBlockCount == 0) is_sampled_.reset();
  }
  /// Adds a column to those that a miss reads. It must outlive this object.
  void expect_column(const ColumnInfo& column);

  /// Tries to load the slots of `blocks`, which are in `rowset`.
  Result<void> load_slots(StoreLock& lock, Rowset& rowset, std::span<Block* const> blocks);
  /// Evicts the slots from the last load_slots, unless they were admitted or are in use. Call it
  /// before their rowset is unpinned. Requires the store's mutex.
  void release_slots();
  /// Returns the page that the current block's slot has or would have, until `lock` is released.
  /// Requires that the block's slots are pinned. If `is_sparse`, few of its rows are needed, so the
  /// next blocks may need none. Errors: those of load_pages.
  Result<Page> load_page(StoreLock& lock, std::span<Block* const> blocks, const ColumnInfo& column,
                         bool is_sparse = false);
  /// Returns one row of that page, and adds nothing to the cache.
  Result<Value> load_cell(StoreLock& lock, Block& block, const ColumnInfo& column, size_t row);
  /// Returns true if what is loaded for `block`, the current one, stays in the cache. Requires the
  /// store's mutex.
  bool should_admit(Block& block);
  /// Makes a full cache admit every block.
  void require_admission() { requires_admission_ = true; }

 private:
  /// Counts a miss of a sparse column. Returns true if the column is expected, or missed so often
  /// that its unneeded pages cost less than a request for each needed one.
  bool should_read_ahead(const Block& block, const ColumnInfo& column);
  /// Fills the buffer if it lacks the current block's page of `column`.
  Result<void> prepare_buffer(StoreLock& lock, std::span<Block* const> blocks,
                              const ColumnInfo& column);
  Result<void> fill_buffer(StoreLock& lock, std::span<Block* const> blocks);

  StoreState& state_;
  ExtentBuffer buffer_;
  std::vector<const ColumnInfo*> columns_;
  size_t block_count_ = 0;
  /// By slot.
  std::vector<uint32_t> sparse_miss_counts_;
  /// Whether the current blocks are admitted to a full cache. Drawn on first use.
  std::optional<bool> is_sampled_;
  /// The last block that was offered to a full cache, and its has_recent_miss before that.
  std::optional<uint64_t> missed_block_id_;
  bool is_repeated_miss_ = false;
  bool requires_admission_ = false;
  Rowset* transient_rowset_ = nullptr;
  std::vector<Block*> transient_blocks_;
};

}  // namespace nyala::storage
