#include "storage/maintenance/scrub.h"

namespace nyala::storage {
namespace {

/// Appends the extents of the block at `position`, and advances it. Returns false at the end.
bool collect_next_extents(const StoreState& state, ScrubPosition& position,
                          std::vector<Extent>& extents) {
  const StoreLock lock(state.mutex);
  const RowsetList rowsets = state.get_all_rowsets();
  if (position.rowset_index >= rowsets.size()) return false;
  const auto& blocks = rowsets[position.rowset_index]->blocks;
  if (position.block_index >= blocks.size()) {
    position = {position.rowset_index + 1};
  } else if (const StoredBlock* stored = blocks[position.block_index++]->stored.get()) {
    for (size_t slot = 0; slot < stored->pages.get_slot_count(); ++slot) {
      const StoredPage page = stored->pages.get_page(slot);
      extents.insert(extents.end(), {page.base, page.delta});
    }
    extents.push_back(stored->bloom_filter);
    for (const UndoSegment& segment : stored->undo_segments) extents.push_back(segment.extent);
  }
  return true;
}

}  // namespace

Result<bool> scrub_blocks(const StoreState& state, size_t target_bytes, ScrubPosition& position) {
  std::vector<Extent> extents;
  ScrubPosition next_position = position;
  bool has_more_blocks = true;
  for (size_t size_bytes = 0; size_bytes < target_bytes && has_more_blocks;) {
    const size_t first_index = extents.size();
    has_more_blocks = collect_next_extents(state, next_position, extents);
    for (const Extent& extent : std::span(extents).subspan(first_index)) size_bytes += extent.size;
  }
  std::erase_if(extents, [](const Extent& extent) { return !extent; });
  std::ranges::sort(extents, {}, [](const Extent& extent) {
    return std::pair(extent.file->number, extent.offset);
  });
  for (const Extent& extent : extents) RETURN_IF_ERROR(extent.read_contents());
  position = has_more_blocks ? next_position : ScrubPosition{};
  return !has_more_blocks;
}

}  // namespace nyala::storage
