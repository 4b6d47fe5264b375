#include "storage/write/candidate_loader.h"

#include "storage/index/key_lookup.h"
#include "storage/index/stored_key_search.h"

namespace nyala::storage {
namespace {

/// A smaller cache would evict the first pages of a batch before they are used.
constexpr size_t kMinReadAheadBytes = 256 << 10;

bool is_excluded(const KeyCandidate& candidate) {
  const KeyCache& keys = candidate.segment.block->keys;
  if (!keys.index) return !may_contain_hash(keys.bloom_filter, candidate.key.hash);
  bool has_match = false;
  keys.index.visit_candidates(candidate.key.hash, [&](size_t) { return has_match = true; });
  return !has_match;
}

Result<void> load_filters(StoreState& state, StoreLock& lock,
                          std::span<const KeyCandidate> candidates, ExtentBuffer& buffer)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  std::vector<KeySegment> segments;
  std::vector<Extent> extents;
  for (const KeyCandidate& candidate : candidates) {
    if (!should_load_filter(candidate.segment)) continue;
    segments.push_back(candidate.segment);
    extents.push_back(candidate.segment.block->stored->bloom_filter);
  }
  if (segments.empty()) return {};
  std::vector<std::string> filters;
  RETURN_IF_ERROR(run_unlocked(lock, [&]() -> Result<void> {
    state.context.evict_excess();
    RETURN_IF_ERROR(buffer.load_extents(extents, state.context.get_read_ahead_bytes()));
    for (std::string scratch; const Extent& extent : extents) {
      if (!buffer.contains_extent(extent)) break;
      ASSIGN_OR_RETURN(filters.emplace_back(), buffer.read_contents(extent, scratch));
    }
    return {};
  }));
  for (size_t index = 0; index < filters.size(); ++index) {
    if (!should_load_filter(segments[index])) continue;
    KeyCache& keys = segments[index].get_cache();
    keys.bloom_filter = std::move(filters[index]);
    keys.usage.record_use();
    keys.update_charge();
  }
  return {};
}

/// Overlaps the dependent cache misses of the candidates' page lists.
[[gnu::always_inline]] inline void prefetch_page_lists(const ColumnLayout& layout,
                                                       std::span<const KeyCandidate> candidates) {
  for (const size_t depth : {0, 1}) {
    for (const KeyCandidate& candidate : candidates) {
      const StoredPageList* pages = candidate.segment.block->stored_pages.get();
      if (pages == nullptr) continue;
      for (const ColumnSpan columns :
           {layout.get_key_columns(), ColumnSpan(candidate.plan->input_columns)}) {
        for (const ColumnInfo* column : columns) pages->prefetch_page(column->slot, depth);
      }
    }
  }
}

struct AbsentPage {
  Block* block = nullptr;
  const ColumnInfo* column = nullptr;
  Extent base;
};

Result<void> load_candidate_pages(StoreState& state, StoreLock& lock,
                                  std::span<const KeyCandidate> candidates, ExtentBuffer& buffer)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  std::vector<AbsentPage> pages;
  std::vector<Extent> extents;
  for (const KeyCandidate& candidate : candidates) {
    Block& block = *candidate.segment.block;
    if (!block.has_slots() || block.stored_pages == nullptr) continue;
    const bool is_admitted = should_cache_lookup(state, block);
    const auto add_page = [&](const ColumnInfo* column) {
      if (block.has_page(column->slot)) return;
      StoredPage page = block.stored_pages->get_page(column->slot);
      if (is_admitted) pages.push_back({&block, column, page.base});
      extents.push_back(std::move(page.base));
      if (page.delta) extents.push_back(std::move(page.delta));
    };
    if (is_admitted || !find_cached_location(state, block, candidate.key))
      std::ranges::for_each(state.layout->get_key_columns(), add_page);
    for (const ColumnInfo* column : candidate.plan->input_columns) {
      if (is_admitted || !candidate.plan->find_equivalent_cell(
                             *column, block.slots[column->slot].bounds, candidate.values)) {
        add_page(column);
      }
    }
    if (block.summary.deleted_row_count != 0) add_page(&state.layout->get_deleted_column());
  }
  if (extents.empty()) return {};
  RETURN_IF_ERROR(run_unlocked(
      lock, [&] { return buffer.load_extents(extents, state.context.get_read_ahead_bytes()); }));
  for (const auto& [block, column, base] : pages) {
    if (!buffer.contains_extent(base)) break;
    RETURN_IF_ERROR(
        load_absent_pages(state, lock, *block, std::array{column}, LoadMode::kMayBlock, &buffer));
    block->slots[column->slot].usage.record_use();
  }
  return {};
}

}  // namespace

bool needs_loading(const ColumnLayout& layout, const KeyCandidate& candidate) {
  const Block& block = *candidate.segment.block;
  if (should_load_filter(candidate.segment)) return true;
  const auto is_absent = [&](const ColumnInfo* column) { return !block.has_page(column->slot); };
  return (std::ranges::any_of(layout.get_key_columns(), is_absent) ||
          std::ranges::any_of(candidate.plan->input_columns, is_absent)) &&
         !is_excluded(candidate);
}

Result<void> load_candidates(StoreState& state, StoreLock& lock,
                             std::vector<KeyCandidate> candidates, ExtentBuffer& buffer) {
  if (candidates.size() < 2 || state.context.get_read_ahead_bytes() < kMinReadAheadBytes) return {};
  RETURN_IF_ERROR(load_filters(state, lock, candidates, buffer));
  std::erase_if(candidates, is_excluded);
  std::vector<Block*> blocks;
  for (const KeyCandidate& candidate : candidates) {
    if (!std::ranges::contains(blocks, candidate.segment.block))
      blocks.push_back(candidate.segment.block);
  }
  RETURN_IF_ERROR(try_load_slots(state, lock, blocks));
  prefetch_page_lists(*state.layout, candidates);
  return load_candidate_pages(state, lock, candidates, buffer);
}

}  // namespace nyala::storage
