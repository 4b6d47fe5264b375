#include "storage/index/key_lookup.h"

#include <absl/container/inlined_vector.h>

#include <ranges>

#include "storage/index/stored_key_search.h"

namespace nyala::storage {
namespace {

/// The index of a growing block or rowset has room for this multiple of its rows.
constexpr size_t kTailIndexGrowthFactor = 2;
constexpr size_t kMinTailIndexKeyCount = 1024;
/// This many keys are indexed without releasing the lock, so that a build overtakes the writer.
constexpr size_t kMaxLockedKeyCount = 256;
/// Building a block's index costs about as much as this many searches of its key page.
constexpr size_t kSearchesPerIndexBuild = 128;
/// A Bloom filter repays its read if it excludes one key for this many that exist.
constexpr int kAbsentKeyWeight = 8;

/// The key encoding of one kInt64 column, as get_string_prefix reads it.
uint64_t get_key_prefix(int64_t value) {
  return static_cast<uint64_t>(value) ^ (uint64_t{1} << 63);
}
/// The same as a little-endian word.
uint64_t encode_integer_key(int64_t value) { return std::byteswap(get_key_prefix(value)); }

bool has_key(const ColumnLayout& layout, const Block& block, size_t row, std::string_view key) {
  for (const ColumnInfo* column : layout.get_key_columns()) {
    const Page& page = block.slots[column->slot].page;
    if (column->physical_type == PhysicalType::kInt64) {
      if (key.size() < sizeof(uint64_t) ||
          load_unaligned<uint64_t>(key.data()) != encode_integer_key(page.get_int64(row))) {
        return false;
      }
      key.remove_prefix(sizeof(uint64_t));
      continue;
    }
    thread_local std::string encoded;
    encoded.clear();
    append_key_column(encoded, page.get_value(row));
    if (!key.starts_with(encoded)) return false;
    key.remove_prefix(encoded.size());
  }
  return key.empty();
}

/// Leaves the index absent if the segment outgrows it during the build.
Result<void> try_build_index(StoreState& state, StoreLock& lock, const ColumnLayout& layout,
                             const KeySegment& segment) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  const auto get_block_count = [&] { return segment.block ? 1 : segment.rowset->blocks.size(); };
  size_t key_count = segment.block ? segment.block->summary.row_count : segment.rowset->row_count;
  if (const Rowset* tail = state.live->get_tail(); segment.rowset == tail) {
    const size_t grown_count = std::max(kMinTailIndexKeyCount, key_count * kTailIndexGrowthFactor);
    if (segment.block == nullptr) {
      key_count = grown_count;
    } else if (segment.block == tail->blocks.back().get()) {
      key_count = std::max(key_count, std::min(grown_count, state.context.options.rows_per_block));
    }
  }
  KeyIndex index = run_unlocked(lock, [&] {
    state.context.evict_excess();
    state.context.metrics.key_index_builds.Increment();
    return KeyIndex(key_count);
  });
  for (size_t block_index = 0; block_index < get_block_count(); ++block_index) {
    const size_t first_position = block_index * kMaxBlockRows;
    Block& block = segment.get_block(first_position);
    for (size_t row = 0; row < block.summary.row_count;) {
      const bool was_cached = block.has_page(layout.get_key_columns().front()->slot);
      ASSIGN_OR_RETURN(KeyReader keys, KeyReader::open_reader(state, lock, layout, block));
      // The keys of a whole rowset are many times the size of their index.
      if (segment.block == nullptr && !was_cached && !state.context.has_spare_cache())
        block.evict_clean_pages();
      const size_t new_key_count = keys.get_row_count() - row;
      if (new_key_count > index.get_free_key_count()) return {};
      const auto add_keys = [&] {
        for (; row < keys.get_row_count(); ++row) {
          index.add_key(hash_bytes(keys.read_key(row)), first_position + row);
        }
      };
      new_key_count > kMaxLockedKeyCount ? run_unlocked(lock, add_keys) : add_keys();
    }
  }
  if (KeyCache& cache = segment.get_cache(); !cache.index) {
    cache.clear_cache();
    cache.index = std::move(index);
    cache.update_charge();
  }
  return {};
}

/// Returns true if the segment's Bloom filter excludes `hash`.
Result<bool> is_key_excluded(StoreState& state, StoreLock& lock, const KeySegment& segment,
                             uint64_t hash, LoadMode mode)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  KeyCache& cache = segment.get_cache();
  if (should_load_filter(segment)) {
    if (mode == LoadMode::kCachedOnly) return make_not_cached_error();
    const Extent extent = segment.block->stored->bloom_filter;
    ASSIGN_OR_RETURN(cache.bloom_filter, run_unlocked(lock, [&] {
                       state.context.evict_excess();
                       return extent.read_contents();
                     }));
    cache.update_charge();
  }
  return !may_contain_hash(cache.bloom_filter, hash);
}

/// Returns the result of find_row, or nullopt if the block's index should be built instead.
Result<std::optional<RowLocation>> search_block(StoreState& state, StoreLock& lock,
                                                const ColumnLayout& layout, Block& block,
                                                const HashedKey& key, LoadMode mode,
                                                const ExtentBuffer* buffer)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  std::optional<size_t> row;
  if (mode == LoadMode::kMayBlock && !should_cache_lookup(state, block)) {
    ASSIGN_OR_RETURN(row, search_stored_keys(state, lock, layout, block, key, buffer));
  }
  // In a full cache, most indexes would be evicted before they have repaid their cost.
  if (!row && !state.context.has_spare_cache() &&
      block.keys.excess_probe_count < kSearchesPerIndexBuild) {
    RETURN_IF_ERROR(load_pages(state, lock, block, layout.get_key_columns(), mode));
    ASSIGN_OR_RETURN(KeyReader keys, KeyReader::open_reader(state, lock, layout, block));
    row = keys.search_key(key.key);
  }
  if (!row) return std::nullopt;
  ++block.keys.excess_probe_count;
  return *row < kMaxBlockRows ? RowLocation{&block, *row} : RowLocation();
}

/// For a segment without an index. Returns the result of find_row, or nullopt after building the
/// index.
Result<std::optional<RowLocation>> find_row_or_build_index(StoreState& state, StoreLock& lock,
                                                           const ColumnLayout& layout,
                                                           const KeySegment& segment,
                                                           const HashedKey& key, LoadMode mode,
                                                           const ExtentBuffer* buffer)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  KeyCache& cache = segment.get_cache();
  const ScopedPin pin(cache.pin_count);
  ASSIGN_OR_RETURN(const bool is_excluded, is_key_excluded(state, lock, segment, key.hash, mode));
  if (is_excluded) return RowLocation();
  if (segment.block != nullptr) {
    ASSIGN_OR_RETURN(const std::optional<RowLocation> location,
                     search_block(state, lock, layout, *segment.block, key, mode, buffer));
    if (location) return location;
  }
  if (mode == LoadMode::kCachedOnly) return make_not_cached_error();
  while (!cache.index) RETURN_IF_ERROR(try_build_index(state, lock, layout, segment));
  return std::nullopt;
}

/// find_row for a segment with an index.
[[gnu::always_inline]] inline Result<RowLocation> find_indexed_row(
    StoreState& state, StoreLock& lock, const ColumnLayout& layout, const KeySegment& segment,
    const HashedKey& key, LoadMode mode) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  // Loading a page releases the lock, so candidates are verified there only after the probe.
  absl::InlinedVector<RowLocation, 2> uncached_candidates;
  RowLocation match;
  segment.get_cache().index.visit_candidates(key.hash, [&](size_t position) {
    const RowLocation candidate{&segment.get_block(position), position % kMaxBlockRows};
    lock.assert_held(state.mutex);
    if (!load_pages(state, lock, *candidate.block, layout.get_key_columns(),
                    LoadMode::kCachedOnly)) {
      uncached_candidates.push_back(candidate);
    } else if (has_key(layout, *candidate.block, candidate.row, key.key)) {
      match = candidate;
    }
    return static_cast<bool>(match);
  });
  if (match) return match;
  for (const RowLocation& candidate : uncached_candidates) {
    RETURN_IF_ERROR(load_pages(state, lock, *candidate.block, layout.get_key_columns(), mode));
    if (has_key(layout, *candidate.block, candidate.row, key.key)) return candidate;
  }
  return RowLocation();
}

}  // namespace

Result<KeyReader> KeyReader::open_reader(StoreState& state, StoreLock& lock,
                                         const ColumnLayout& layout, Block& block) {
  RETURN_IF_ERROR(load_pages(state, lock, block, layout.get_key_columns()));
  KeyReader reader;
  reader.is_sorted_ = block.summary.is_sorted;
  for (const ColumnInfo* column : layout.get_key_columns()) {
    reader.pages_.push_back(block.slots[column->slot].page);
  }
  return reader;
}

std::string_view KeyReader::read_key(size_t row) {
  if (pages_.size() == 1 && pages_.front().get_kind() == PageKind::kInteger) {
    const uint64_t word = encode_integer_key(pages_.front().get_int64(row));
    if (key_.empty()) key_.resize(sizeof word);
    std::memcpy(key_.data(), &word, sizeof word);
    return key_;
  }
  key_.clear();
  for (const Page& page : pages_) append_key_column(key_, page.get_value(row));
  return key_;
}

size_t KeyReader::find_lower_bound(std::string_view key, size_t row_count) {
  const auto rows = std::views::iota(size_t{0}, row_count);
  return std::ranges::partition_point(rows, [&](size_t row) { return read_key(row) < key; }) -
         rows.begin();
}

std::optional<size_t> KeyReader::search_key(std::string_view key) {
  const size_t row_count = get_row_count();
  size_t row = 0;
  if (is_sorted_) {
    row = find_lower_bound(key, row_count);
  } else if (pages_.size() == 1 && pages_.front().get_kind() == PageKind::kInteger) {
    row = pages_.front().find_integer(
        static_cast<int64_t>(get_string_prefix(key) ^ get_key_prefix(0)));
  } else {
    return std::nullopt;
  }
  return row < row_count && read_key(row) == key ? row : kMaxBlockRows;
}

void KeyReader::select_rows(std::span<const KeyRange> ranges, size_t row_count, uint64_t* bitmap) {
  if (is_sorted_) {
    for (const KeyRange& range : ranges) {
      const size_t end = range.upper.empty() ? row_count : find_lower_bound(range.upper, row_count);
      for (size_t row = find_lower_bound(range.lower, row_count); row < end; ++row) {
        set_bit(bitmap, row);
      }
    }
    return;
  }
  const auto is_selected = [&](size_t row) {
    const std::string_view key = read_key(row);
    const auto range = find_range_ending_after(ranges, key);
    return range != ranges.end() && key >= range->lower;
  };
  // A leading integer is the key's prefix, which decides most rows without encoding the key.
  const Page& page = pages_.front();
  const bool has_integer_prefix = page.get_kind() == PageKind::kInteger;
  const uint64_t min = get_string_prefix(ranges.front().lower);
  const std::string& upper = ranges.back().upper;
  const uint64_t width =
      std::max(min, upper.empty() ? ~uint64_t{0} : get_string_prefix(upper)) - min;
  for (size_t first_row = 0; first_row < row_count; first_row += 64) {
    uint64_t inside_bits = 0;
    uint64_t undecided_bits = 0;
    for (size_t bit = 0; bit < std::min<size_t>(64, row_count - first_row); ++bit) {
      const uint64_t offset =
          has_integer_prefix ? get_key_prefix(page.get_int64(first_row + bit)) - min : 0;
      inside_bits |= uint64_t{offset <= width} << bit;
      undecided_bits |= (uint64_t{offset == 0} | uint64_t{offset == width}) << bit;
    }
    if (ranges.size() > 1) undecided_bits = inside_bits;
    for (; undecided_bits != 0; undecided_bits &= undecided_bits - 1) {
      const int bit = std::countr_zero(undecided_bits);
      if (!is_selected(first_row + bit)) clear_bit(&inside_bits, bit);
    }
    bitmap[first_row / 64] = inside_bits;
  }
}

Result<RowLocation> find_row(StoreState& state, StoreLock& lock, const ColumnLayout& layout,
                             const KeySegment& segment, const HashedKey& key, LoadMode mode,
                             const ExtentBuffer* buffer) {
  KeyCache& cache = segment.get_cache();
  cache.usage.record_use();
  if (cache.index) [[likely]] {
    return find_indexed_row(state, lock, layout, segment, key, mode);
  }
  ASSIGN_OR_RETURN(std::optional<RowLocation> location,
                   find_row_or_build_index(state, lock, layout, segment, key, mode, buffer));
  if (!location) {
    ASSIGN_OR_RETURN(location, find_indexed_row(state, lock, layout, segment, key, mode));
  }
  uint8_t& score = segment.rowset->keys.absent_key_score;
  score = std::clamp(score + (*location ? -1 : kAbsentKeyWeight), 0, UINT8_MAX);
  return *location;
}

Result<void> load_contained_rows(StoreState& state, StoreLock& lock, const ColumnLayout& layout,
                                 Block& block) {
  if (block.contained_rows != nullptr) return {};
  ASSIGN_OR_RETURN(KeyReader keys, KeyReader::open_reader(state, lock, layout, block));
  auto rows = std::make_unique<RowBitmap>();
  run_unlocked(lock, [&] {
    for (size_t row = 0; row < keys.get_row_count(); ++row) {
      if (state.contains_key(keys.read_key(row))) set_bit(rows->data(), row);
    }
  });
  block.contained_rows = std::move(rows);
  return {};
}

}  // namespace nyala::storage
