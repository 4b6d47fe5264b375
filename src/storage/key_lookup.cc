#include "storage/key_lookup.h"

#include <absl/container/inlined_vector.h>

#include "common/key_encoding.h"

namespace nyala::storage {
namespace {

/// The index of a growing rowset has room for this multiple of its rows.
constexpr size_t kTailIndexGrowthFactor = 2;
constexpr size_t kMinTailIndexKeyCount = 256;
/// This many keys are indexed without releasing the lock, so that a build overtakes the writer.
constexpr size_t kMaxLockedKeyCount = 256;

/// The key encoding of one kInt64 column, as a little-endian word.
uint64_t encode_integer_key(int64_t value) {
  return std::byteswap(static_cast<uint64_t>(value) ^ (uint64_t{1} << 63));
}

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
                             const KeySegment& segment) {
  const auto get_block_count = [&] { return segment.block ? 1 : segment.rowset->blocks.size(); };
  size_t key_count = segment.block ? segment.block->summary.row_count : segment.rowset->row_count;
  if (segment.rowset == state.live->get_tail()) {
    key_count = std::max(kMinTailIndexKeyCount, key_count * kTailIndexGrowthFactor);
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
      ASSIGN_OR_RETURN(KeyReader keys, KeyReader::open_reader(state, lock, layout, block));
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

/// Makes the index present and returns true, or returns false if the Bloom filter excludes `hash`.
Result<bool> load_index_unless_excluded(StoreState& state, StoreLock& lock,
                                        const ColumnLayout& layout, const KeySegment& segment,
                                        uint64_t hash, LoadMode mode) {
  KeyCache& cache = segment.get_cache();
  const ScopedPin pin(cache.pin_count);
  const Block* block = segment.block;
  if (cache.bloom_filter.empty() && block && block->stored && block->stored->bloom_filter) {
    if (mode == LoadMode::kCachedOnly) return make_not_cached_error();
    const Extent extent = block->stored->bloom_filter;
    ASSIGN_OR_RETURN(cache.bloom_filter, run_unlocked(lock, [&] {
                       state.context.evict_excess();
                       return extent.read_contents();
                     }));
    cache.update_charge();
  }
  if (!may_contain_hash(cache.bloom_filter, hash)) return false;
  if (mode == LoadMode::kCachedOnly) return make_not_cached_error();
  while (!cache.index) RETURN_IF_ERROR(try_build_index(state, lock, layout, segment));
  return true;
}

}  // namespace

Result<KeyReader> KeyReader::open_reader(StoreState& state, StoreLock& lock,
                                         const ColumnLayout& layout, Block& block) {
  RETURN_IF_ERROR(load_pages(state, lock, block, layout.get_key_columns()));
  KeyReader reader;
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

Result<RowLocation> find_row(StoreState& state, StoreLock& lock, const ColumnLayout& layout,
                             const KeySegment& segment, const HashedKey& key, LoadMode mode) {
  KeyCache& cache = segment.get_cache();
  cache.usage.record_use();
  if (!cache.index) [[unlikely]] {
    ASSIGN_OR_RETURN(const bool is_loaded,
                     load_index_unless_excluded(state, lock, layout, segment, key.hash, mode));
    if (!is_loaded) return RowLocation();
  }
  // Loading a page releases the lock, so candidates are verified there only after the probe.
  absl::InlinedVector<RowLocation, 2> uncached_candidates;
  RowLocation match;
  cache.index.visit_candidates(key.hash, [&](size_t position) {
    const RowLocation candidate{&segment.get_block(position), position % kMaxBlockRows};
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

}  // namespace nyala::storage
