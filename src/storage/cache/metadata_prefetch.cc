#include "storage/cache/metadata_prefetch.h"

namespace nyala::storage {
namespace {

/// The objects on the path from a store to its pages. Each holds the address of the next.
enum Depth : uint8_t { kState, kVersion, kRowsetList, kRowset, kBlockList, kBlock, kSlot };
static_assert(kSlot == TabletStore::kColumnDepth);

/// In a larger tablet, the cursor's own prefetching hides these cache misses.
constexpr size_t kMaxBlockCount = 8;

[[gnu::always_inline]] inline void prefetch_range(const void* begin, const void* end) {
  for (const char* line = static_cast<const char*>(begin); line < end; line += kCacheLineBytes) {
    __builtin_prefetch(line);
  }
  __builtin_prefetch(end);
}

[[gnu::always_inline]] inline void prefetch_block(const Block& block, size_t depth,
                                                  const ColumnLayout& layout,
                                                  std::span<const ColumnId> columns) {
  if (depth == kBlock) return prefetch_range(&block, &block.summary.appended_at);
  if (!block.has_slots()) return;
  __builtin_prefetch(&block.slots[ColumnLayout::kDeletedSlot]);
  for (const ColumnId column_id : columns) {
    if (const ColumnInfo* column = layout.find_column(column_id)) {
      __builtin_prefetch(&block.slots[column->slot]);
    }
  }
}

}  // namespace

void prefetch_store_metadata(const StoreState& state, size_t depth,
                             std::span<const ColumnId> columns) {
  if (depth == kState) return prefetch_range(&state, &state.flush_layout);
  const StoreLock lock(state.mutex);
  if (depth == kVersion) {
    __builtin_prefetch(state.open_snapshot_timestamps.data());
    return prefetch_range(state.live.get(), state.live.get() + 1);
  }
  const RowsetList& rowsets = state.live->get_rowsets();
  if (depth == kRowsetList) return prefetch_range(rowsets.data(), rowsets.data() + rowsets.size());
  size_t block_count = 0;
  for (const auto& rowset : rowsets) {
    if (depth == kRowset) {
      prefetch_range(rowset.get(), &rowset->row_count);
      continue;
    }
    block_count += rowset->blocks.size();
    if (block_count > kMaxBlockCount) return;
    __builtin_prefetch(rowset->blocks.data());
    if (depth == kBlockList) continue;
    for (const auto& block : rowset->blocks) prefetch_block(*block, depth, *state.layout, columns);
  }
}

}  // namespace nyala::storage
