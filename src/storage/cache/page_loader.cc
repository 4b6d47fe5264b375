#include "storage/cache/page_loader.h"

#include "storage/allocation_scope.h"
#include "storage/format/cell_codec.h"
#include "storage/format/page_codec.h"

namespace nyala::storage {
namespace {

/// Leaves the page absent if the block changed while it was read.
Result<void> try_load_page(StoreState& state, StoreLock& lock, Block& block,
                           const ColumnInfo& column, const ExtentBuffer& buffer)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  if (state.is_column_released(column)) {
    return make_error(ErrorCode::kSchemaMismatch, "load_page: column_id={} has been dropped",
                      column.id);
  }
  const BlockImage image = block.get_image();
  const size_t row_count = block.summary.row_count;
  ASSIGN_OR_RETURN(Page page, run_unlocked(lock, [&] {
                     state.context.evict_excess();
                     return read_stored_page(state.context, image, column, row_count, buffer);
                   }));
  if (!block.slots[column.slot].page && block.stored == image.block &&
      block.summary.row_count == row_count && !state.is_column_released(column)) {
    block.cache_page(column.slot, std::move(page));
  }
  return {};
}

/// Reads the absent pages of `columns`, if that takes more than one request.
Result<void> fill_buffer(StoreState& state, StoreLock& lock, const Block& block, ColumnSpan columns,
                         ExtentBuffer& buffer) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  std::vector<Extent> extents;
  for (const ColumnInfo* column : columns) {
    if (block.stored_pages == nullptr || block.has_page(column->slot)) continue;
    StoredPage page = block.stored_pages->get_page(column->slot);
    if (page.base) extents.push_back(std::move(page.base));
    if (page.delta) extents.push_back(std::move(page.delta));
  }
  if (extents.size() < 2) return {};
  return run_unlocked(
      lock, [&] { return buffer.load_extents(extents, state.context.get_read_ahead_bytes()); });
}

}  // namespace

Result<Page> read_stored_page(SharedContext& context, const BlockImage& image,
                              const ColumnInfo& column, size_t row_count,
                              const ExtentBuffer& buffer) {
  const StoredBlock* block = image.block.get();
  const StoredPage stored = image.pages ? image.pages->get_page(column.slot) : StoredPage();
  if (!stored.has_base()) return column.create_default_page(row_count);
  context.metrics.page_loads.Increment();
  // The strings are decompressed, and then copied into the page.
  const int64_t string_bytes =
      column.physical_type == PhysicalType::kBytes ? block->summary.string_bytes : 0;
  AllocationScope::prepare_allocation(2 * std::max<int64_t>(stored.base.size, string_bytes));
  std::string scratch;
  ASSIGN_OR_RETURN(const std::string_view base, stored.read_base(buffer, scratch));
  ASSIGN_OR_RETURN(Page page, decode_page(base, column.physical_type, column.dictionary.get()));
  if (stored.delta) {
    ASSIGN_OR_RETURN(const std::string_view delta, buffer.read_contents(stored.delta, scratch));
    RETURN_IF_ERROR(apply_delta(delta, column.physical_type, page));
  }
  if (page.get_row_count() != block->summary.row_count) {
    return make_error(ErrorCode::kCorruption,
                      "read_stored_page: wrong row count: path={} expected={} actual={}",
                      stored.base ? stored.base.file->path : "(inline)", block->summary.row_count,
                      page.get_row_count());
  }
  return page;
}

Result<Value> read_stored_cell(SharedContext& context, const BlockImage& image,
                               const ColumnInfo& column, size_t row, const ExtentBuffer& buffer) {
  const StoredPage stored = image.pages->get_page(column.slot);
  if (!stored.has_base()) return copy_value(column.default_value);
  context.metrics.cell_reads.Increment();
  std::string base_scratch;
  std::string delta_scratch;
  ASSIGN_OR_RETURN(const std::string_view base, stored.read_base(buffer, base_scratch));
  std::string_view delta;
  if (stored.delta) {
    ASSIGN_OR_RETURN(delta, buffer.read_contents(stored.delta, delta_scratch));
  }
  return decode_cell(base, delta, column.physical_type, row);
}

Result<void> load_absent_pages(StoreState& state, StoreLock& lock, Block& block, ColumnSpan columns,
                               LoadMode mode, const ExtentBuffer* buffer) {
  if (mode == LoadMode::kCachedOnly) return make_not_cached_error();
  const ScopedPin pin(block.pin_count);
  if (!block.has_slots()) {
    RETURN_IF_ERROR(load_slots(state, lock, block, mode));
    for (const ColumnInfo* column : columns) block.slots[column->slot].usage.record_use();
  }
  block.slot_usage.record_use();
  ExtentBuffer own_buffer(state.context.working_memory);
  if (buffer == nullptr) {
    RETURN_IF_ERROR(fill_buffer(state, lock, block, columns, own_buffer));
    buffer = &own_buffer;
  }
  // A flush that folds saved writes meanwhile evicts the pages that were loaded before.
  while (true) {
    const auto absent = std::ranges::find_if(
        columns, [&](const ColumnInfo* column) { return !block.slots[column->slot].page; });
    if (absent == columns.end()) return {};
    RETURN_IF_ERROR(try_load_page(state, lock, block, **absent, *buffer));
  }
}

}  // namespace nyala::storage
