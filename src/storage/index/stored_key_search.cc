#include "storage/index/stored_key_search.h"

#include "common/data/key_encoding.h"
#include "storage/format/cell_codec.h"

namespace nyala::storage {
namespace {

/// A full cache admits the pages of a block after this many recent searches.
constexpr size_t kSearchesPerAdmission = 16;
/// Restoring slots replays the deferred writes, which from this count on costs more than the rest.
constexpr size_t kMinCostlyRecordCount = 8;

Result<size_t> search_key_pages(const StoredPageList& pages, ColumnSpan columns, bool is_sorted,
                                std::string_view key, const ExtentBuffer& buffer) {
  // The rows that match in the previous columns.
  RowBitmap candidates;
  candidates.fill(~uint64_t{0});
  size_t last_match = kMaxBlockRows;
  for (const ColumnInfo* column : columns) {
    const StoredPage page = pages.get_page(column->slot);
    std::string base_scratch, delta_scratch, key_scratch;
    ASSIGN_OR_RETURN(const std::string_view base, page.read_base(buffer, base_scratch));
    std::string_view delta;
    if (page.delta) {
      ASSIGN_OR_RETURN(delta, buffer.read_contents(page.delta, delta_scratch));
    }
    const PhysicalType type = column->physical_type;
    const ValueView value = decode_key_column(split_key_column(key, type), type, key_scratch);
    RowBitmap matches{};
    last_match = kMaxBlockRows;
    RETURN_IF_ERROR(visit_equal_cells(base, delta, type, is_sorted && columns.size() == 1, value,
                                      [&](size_t row) {
                                        if (!is_bit_set(candidates.data(), row)) return false;
                                        set_bit(matches.data(), row);
                                        last_match = row;
                                        return column == columns.back();
                                      }));
    if (last_match == kMaxBlockRows) break;
    candidates = matches;
  }
  return last_match;
}

/// Returns false for a malformed key, and for a double, whose equal values can differ in their
/// bits.
bool is_searchable(ColumnSpan columns, std::string_view key) {
  const auto consume_column = [&](const ColumnInfo* column) {
    return column->physical_type != PhysicalType::kDouble &&
           !split_key_column(key, column->physical_type).empty();
  };
  return std::ranges::all_of(columns, consume_column) && key.empty();
}

KeyLocationCache::BlockKey make_block_key(const Block& block, HashedKey key) {
  // This separates the equal keys of different tables. Unlike the ID, it repeats in simulations.
  key.hash ^= block.summary.created_at.value;
  return {block.id, key};
}

}  // namespace

std::optional<size_t> find_cached_location(const StoreState& state, const Block& block,
                                           const HashedKey& key) {
  return state.context.key_locations.find_row(make_block_key(block, key));
}

bool should_cache_lookup(const StoreState& state, const Block& block) {
  if (state.context.environment.should_inject_fault("storage.bypass_cache")) return false;
  return block.keys.index || block.keys.excess_probe_count >= kSearchesPerAdmission ||
         !state.context.is_cache_full();
}

Result<std::optional<size_t>> search_stored_keys(StoreState& state, StoreLock& lock,
                                                 const ColumnLayout& layout, Block& block,
                                                 const HashedKey& key, const ExtentBuffer* buffer) {
  const ColumnSpan columns = layout.get_key_columns();
  RETURN_IF_ERROR(load_slots(state, lock, block, LoadMode::kMayBlock));
  if (block.deferred != nullptr && block.deferred->get_record_count() >= kMinCostlyRecordCount) {
    block.slot_usage.record_costly_use();
  } else {
    block.slot_usage.record_use();
  }
  block.page_list_usage.record_costly_use();
  // An insert makes all pages dirty, so the saved ones have every key unless all are present.
  const auto is_present = [&](const ColumnInfo* column) { return block.has_page(column->slot); };
  if (std::ranges::all_of(columns, is_present)) return std::nullopt;
  if (const std::optional<size_t> row = find_cached_location(state, block, key)) return row;
  if (!is_searchable(columns, key.key)) return std::nullopt;
  const std::shared_ptr<const StoredPageList> pages = block.stored_pages;
  SharedContext& context = state.context;
  return run_unlocked(
      lock, [&, is_sorted = block.summary.is_sorted, block_key = make_block_key(block, key)] {
        context.metrics.cell_reads.Increment();
        const ExtentBuffer empty_buffer(context.working_memory);
        Result<size_t> row = search_key_pages(*pages, columns, is_sorted, key.key,
                                              buffer != nullptr ? *buffer : empty_buffer);
        if (row && *row != kMaxBlockRows)
          context.key_locations.add_row(block_key, *row, context.get_key_location_bytes());
        return row;
      });
}

}  // namespace nyala::storage
