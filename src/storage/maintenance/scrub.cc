#include "storage/maintenance/scrub.h"

namespace nyala::storage {
namespace {

Result<void> verify_extents(SharedContext& context, std::vector<Extent>& extents) {
  std::erase_if(extents, [](const Extent& extent) { return !extent; });
  std::ranges::sort(extents, {}, [](const Extent& extent) {
    return std::pair(extent.file->number, extent.offset);
  });
  ExtentBuffer buffer(context.working_memory);
  std::string scratch;
  for (std::span rest(extents); !rest.empty(); rest = rest.subspan(1)) {
    if (!buffer.contains_extent(rest.front())) {
      RETURN_IF_ERROR(buffer.load_extents(rest, context.get_read_ahead_bytes()));
    }
    RETURN_IF_ERROR(buffer.read_contents(rest.front(), scratch));
  }
  return {};
}

Result<void> collect_extents(SharedContext& context, BlockImage image,
                             std::vector<Extent>& extents) {
  if (image.pages == nullptr) {
    ASSIGN_OR_RETURN(image.pages, read_page_list(*image.block, ExtentBuffer(context.working_memory),
                                                 [](size_t, const PageSummary&) {}));
  }
  for (size_t slot = 0; slot < image.pages->get_slot_count(); ++slot) {
    const StoredPage page = image.pages->get_page(slot);
    extents.insert(extents.end(), {page.base, page.delta});
  }
  extents.push_back(image.block->bloom_filter);
  for (const UndoSegment& segment : image.block->undo_segments) extents.push_back(segment.extent);
  return {};
}

/// Returns the size of the write runs of `rowset`.
Result<size_t> verify_write_runs(SharedContext& context, const StoredRowset& rowset) {
  size_t size_bytes = 0;
  for (const WriteRun& run : rowset.runs) {
    ASSIGN_OR_RETURN(const RunIndex index, read_run_index(run, rowset.shape.block_count,
                                                          ExtentBuffer(context.working_memory)));
    std::vector<Extent> extents;
    for (const RunSection& section : index) extents.push_back(section.location.get_extent(run));
    RETURN_IF_ERROR(verify_extents(context, extents));
    size_bytes += run.get_size_bytes();
  }
  return size_bytes;
}

/// Returns the size of the saved indexes of `rowset`.
Result<size_t> verify_indexes(const StoreState& state, const Rowset& rowset) {
  std::vector<StoredIndex> indexes;
  StoreLock lock(state.mutex);
  for (const auto& index : rowset.indexes.get_indexes()) {
    if (index->is_complete()) indexes.push_back(index->get_stored());
  }
  lock.unlock();
  size_t size_bytes = 0;
  for (const StoredIndex& index : indexes) {
    std::vector<IndexEntry> entries;
    RETURN_IF_ERROR(read_index_run(index.base, entries));
    RETURN_IF_ERROR(read_index_run(index.delta, entries));
    size_bytes += index.base.get_size_bytes() + index.delta.get_size_bytes();
  }
  return size_bytes;
}

}  // namespace

// It reads the metadata from the files too, which verifies it and leaves the cache alone.
Result<bool> scrub_blocks(const StoreState& state, size_t target_bytes, ScrubPosition& position) {
  ScrubPosition next = position;
  for (size_t size_bytes = 0; size_bytes < target_bytes;) {
    StoreLock lock(state.mutex);
    const RowsetList rowsets = state.get_all_rowsets();
    if (next.rowset_index >= rowsets.size()) {
      position = {};
      return true;
    }
    const std::shared_ptr<const StoredRowset> stored = rowsets[next.rowset_index]->get_stored();
    const auto layout = rowsets[next.rowset_index]->get_stored_layout();
    lock.unlock();
    std::vector<BlockImage> blocks;
    if (stored != nullptr) {
      ASSIGN_OR_RETURN(blocks, read_directory(*stored, layout));
    }
    std::vector<Extent> extents;
    while (next.block_index < blocks.size() && size_bytes < target_bytes) {
      const size_t first_index = extents.size();
      RETURN_IF_ERROR(collect_extents(state.context, blocks[next.block_index++], extents));
      for (const Extent& extent : std::span(extents).subspan(first_index))
        size_bytes += extent.size;
    }
    RETURN_IF_ERROR(verify_extents(state.context, extents));
    if (next.block_index < blocks.size()) continue;
    ASSIGN_OR_RETURN(const size_t index_bytes, verify_indexes(state, *rowsets[next.rowset_index]));
    size_bytes += index_bytes;
    if (stored != nullptr) {
      ASSIGN_OR_RETURN(const size_t run_bytes, verify_write_runs(state.context, *stored));
      size_bytes += run_bytes;
    }
    next = {next.rowset_index + 1};
  }
  position = next;
  return false;
}

}  // namespace nyala::storage
