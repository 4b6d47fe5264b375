#include "storage/history/leased_versions.h"

#include "storage/read/block_reader.h"

namespace nyala::storage {
namespace {

/// This much saved undo is about five writes to each row, and several times the size of the pages.
constexpr uint64_t kMinUndoBytesPerRow = 256;

bool has_much_undo_after(const StoredBlock& block, Timestamp timestamp) {
  uint64_t size_bytes = 0;
  for (const UndoSegment& segment : block.undo_segments) {
    if (segment.last_timestamp > timestamp) size_bytes += segment.extent.size;
  }
  return size_bytes >= kMinUndoBytesPerRow * block.summary.row_count;
}

}  // namespace

Result<void> cache_leased_version(StoreState& state, const ColumnLayout& layout,
                                  std::span<const Timestamp> leases, Block& block) {
  StoreLock lock(state.mutex);
  OldVersionCache& versions = block.old_versions;
  const auto lease = std::ranges::upper_bound(
      leases, std::max(versions.last_prepared_timestamp, block.summary.created_at - 1));
  // The pages of a block that is mostly long strings would displace too much.
  if (lease == leases.end() || !block.has_slots() || !versions.can_add_leased_version() ||
      block.summary.string_bytes > kMaxBlockStringBytes ||
      !(has_much_undo_after(*block.stored, *lease) ||
        state.context.environment.should_inject_fault("storage.cache_leased_version"))) {
    return {};
  }
  versions.last_prepared_timestamp = *lease;
  std::vector<const ColumnInfo*> columns;
  for (const ColumnInfo& column : layout.get_columns()) {
    if (block.slots[column.slot].updated_at > *lease) columns.push_back(&column);
  }
  BlockReader reader(state, layout, *lease);
  reader.expect_columns(columns);
  ASSIGN_OR_RETURN(const size_t row_count, reader.open_block(lock, block));
  for (const ColumnInfo* column : columns) {
    ASSIGN_OR_RETURN(const Page page,
                     run_unlocked(lock, [&] { return reader.read_page(*column); }));
    versions.add_page(*lease, row_count, column->slot, page);
    versions.mark_leased_versions(leases);
  }
  return {};
}

}  // namespace nyala::storage
