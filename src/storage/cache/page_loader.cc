#include "storage/cache/page_loader.h"

#include "storage/allocation_scope.h"
#include "storage/format/page_codec.h"

namespace nyala::storage {
namespace {

/// Leaves the page absent if the block changed while it was read.
Result<void> try_load_page(StoreState& state, StoreLock& lock, Block& block,
                           const ColumnInfo& column) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  if (state.is_column_released(column)) {
    return make_error(ErrorCode::kSchemaMismatch, "load_page: column_id={} has been dropped",
                      column.id);
  }
  const std::shared_ptr<const StoredBlock> stored_block = block.stored;
  const size_t row_count = block.summary.row_count;
  ASSIGN_OR_RETURN(Page page, run_unlocked(lock, [&] {
                     state.context.evict_excess();
                     return read_stored_page(state.context, stored_block.get(), column, row_count);
                   }));
  if (!block.slots[column.slot].page && block.stored == stored_block &&
      block.summary.row_count == row_count && !state.is_column_released(column)) {
    block.cache_page(column.slot, std::move(page));
  }
  return {};
}

}  // namespace

Result<Page> read_stored_page(SharedContext& context, const StoredBlock* block,
                              const ColumnInfo& column, size_t row_count) {
  const StoredPage stored = block != nullptr ? block->pages.get_page(column.slot) : StoredPage();
  if (!stored.base) return column.create_default_page(row_count);
  context.metrics.page_loads.Increment();
  // The strings are decompressed, and then copied into the page.
  const int64_t string_bytes =
      column.physical_type == PhysicalType::kBytes ? block->summary.string_bytes : 0;
  AllocationScope::prepare_allocation(2 * std::max<int64_t>(stored.base.size, string_bytes));
  ASSIGN_OR_RETURN(const std::string base, stored.base.read_contents());
  ASSIGN_OR_RETURN(Page page, decode_page(base, column.physical_type, column.dictionary.get()));
  if (stored.delta) {
    ASSIGN_OR_RETURN(const std::string delta, stored.delta.read_contents());
    RETURN_IF_ERROR(apply_delta(delta, column.physical_type, page));
  }
  if (page.get_row_count() != block->summary.row_count) {
    return make_error(ErrorCode::kCorruption,
                      "read_stored_page: wrong row count: path={} expected={} actual={}",
                      stored.base.file->path, block->summary.row_count, page.get_row_count());
  }
  return page;
}

Result<void> load_absent_pages(StoreState& state, StoreLock& lock, Block& block, ColumnSpan columns,
                               LoadMode mode) {
  if (mode == LoadMode::kCachedOnly) return make_not_cached_error();
  const ScopedPin pin(block.pin_count);
  for (const ColumnInfo* column : columns) {
    while (!block.slots[column->slot].page) {
      RETURN_IF_ERROR(try_load_page(state, lock, block, *column));
    }
  }
  return {};
}

}  // namespace nyala::storage
