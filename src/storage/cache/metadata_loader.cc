#include "storage/cache/metadata_loader.h"

#include "storage/format/extent_buffer.h"

namespace nyala::storage {
namespace {

struct LoadedSlots {
  Block* block = nullptr;
  BlockImage image;
  std::vector<Slot> slots;
};

Result<void> read_slots(SharedContext& context, const ColumnLayout& layout,
                        std::span<LoadedSlots> blocks) {
  context.evict_excess();
  std::vector<Extent> extents;
  for (const LoadedSlots& loaded : blocks) {
    if (loaded.image.pages == nullptr) extents.push_back(loaded.image.block->page_list);
  }
  ExtentBuffer buffer(context.working_memory);
  if (extents.size() > 1)
    RETURN_IF_ERROR(buffer.load_extents(extents, context.get_read_ahead_bytes()));
  context.metrics.page_list_loads.Increment(static_cast<double>(extents.size()));
  for (LoadedSlots& loaded : blocks) {
    if (loaded.image.pages != nullptr) {
      loaded.slots = create_slots(layout, *loaded.image.pages);
      continue;
    }
    loaded.slots = create_slots(layout, {});
    const auto set_summary = [&](size_t slot, const PageSummary& summary) {
      loaded.slots[slot].bounds = summary.bounds;
      loaded.slots[slot].updated_at = summary.updated_at;
    };
    ASSIGN_OR_RETURN(loaded.image.pages, read_page_list(*loaded.image.block, buffer, set_summary));
  }
  return {};
}

}  // namespace

Result<void> load_directory(StoreState& state, StoreLock& lock, Rowset& rowset, LoadMode mode) {
  if (mode == LoadMode::kCachedOnly) return make_not_cached_error();
  while (!rowset.is_loaded()) {
    const std::shared_ptr<const StoredRowset> stored = rowset.get_stored();
    const std::shared_ptr<const ColumnLayout> layout = rowset.get_stored_layout();
    std::vector<std::unique_ptr<Block>> blocks;
    std::shared_ptr<const SavedWrites> saved_writes;
    RETURN_IF_ERROR(run_unlocked(lock, [&]() -> Result<void> {
      state.context.evict_excess();
      state.context.metrics.directory_loads.Increment();
      ASSIGN_OR_RETURN(const std::vector<BlockImage> images, read_directory(*stored, layout));
      for (const BlockImage& image : images) blocks.push_back(state.create_block(image, *layout));
      ASSIGN_OR_RETURN(saved_writes, SavedWrites::read_indexes(state.context, state.accounts.cache,
                                                               stored, layout));
      return {};
    }));
    if (rowset.is_loaded() || rowset.get_stored() != stored) continue;
    rowset.restore_blocks(std::move(blocks), std::move(saved_writes));
  }
  return {};
}

Result<void> try_load_slots(StoreState& state, StoreLock& lock, std::span<Block* const> blocks) {
  std::vector<LoadedSlots> absent;
  for (Block* block : blocks) {
    if (!block->has_slots()) absent.push_back({block, block->get_image()});
  }
  if (absent.empty()) return {};
  const std::shared_ptr<const ColumnLayout> layout = state.layout;
  RETURN_IF_ERROR(run_unlocked(lock, [&] { return read_slots(state.context, *layout, absent); }));
  for (auto& [block, image, slots] : absent) {
    if (block->has_slots() || block->stored != image.block || state.layout != layout) continue;
    block->restore_slots(std::move(image.pages), std::move(slots));
  }
  return {};
}

}  // namespace nyala::storage
