// Reads the keys of rows, and finds the row of a key.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/data/key_encoding.h"
#include "storage/cache/page_loader.h"

namespace nyala::storage {

struct RowLocation {
  explicit operator bool() const { return block != nullptr; }

  Block* block = nullptr;
  size_t row = 0;
};

/// Returns the first of the sorted, disjoint `ranges` whose upper bound is above `key`.
inline auto find_range_ending_after(std::span<const KeyRange> ranges, std::string_view key) {
  return std::ranges::partition_point(
      ranges, [=](const KeyRange& range) { return !range.upper.empty() && range.upper <= key; });
}

/// The encoded keys of a block. They never change, so it needs neither the lock nor undo.
class KeyReader {
 public:
  /// Covers the rows that the block has on return. May release `lock` meanwhile.
  static Result<KeyReader> open_reader(StoreState& state, StoreLock& lock,
                                       const ColumnLayout& layout, Block& block)
      ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

  size_t get_row_count() const { return pages_.front().get_row_count(); }
  /// The result is valid until the next call.
  std::string_view read_key(size_t row);
  /// Returns the row with `key`, or kMaxBlockRows if there is none. Returns nullopt unless that is
  /// fast, which takes sorted rows or a key of one integer.
  std::optional<size_t> search_key(std::string_view key);
  /// Sets the bits of the rows below `row_count` whose keys are in `ranges`, which are sorted,
  /// disjoint and not empty. Requires a clear `bitmap`.
  void select_rows(std::span<const KeyRange> ranges, size_t row_count, uint64_t* bitmap);

 private:
  /// Returns the first of the sorted rows below `row_count` whose key is not below `key`.
  size_t find_lower_bound(std::string_view key, size_t row_count);

  absl::InlinedVector<Page, 2> pages_;
  bool is_sorted_ = false;
  std::string key_;
};

/// Returns true if the segment has a Bloom filter that is not cached and is worth reading.
inline bool should_load_filter(const KeySegment& segment) {
  const Block* block = segment.block;
  if (block == nullptr || block->keys.index || !block->keys.bloom_filter.empty()) return false;
  const Rowset& rowset = *segment.rowset;
  return (rowset.keys.absent_key_score != 0 || !rowset.is_clustered) && block->stored != nullptr &&
         block->stored->bloom_filter;
}

/// Returns the row with `key`, deleted or not, or an empty location. It loads what it needs, as
/// load_pages does. `buffer` may spare it reads.
Result<RowLocation> find_row(StoreState& state, StoreLock& lock, const ColumnLayout& layout,
                             const KeySegment& segment, const HashedKey& key, LoadMode mode,
                             const ExtentBuffer* buffer = nullptr)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

/// Returns the result for the first of `segments` that has the key.
inline Result<RowLocation> find_row(StoreState& state, StoreLock& lock, const ColumnLayout& layout,
                                    std::span<const KeySegment> segments, const HashedKey& key,
                                    LoadMode mode, const ExtentBuffer* buffer = nullptr)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  for (const KeySegment& segment : segments) {
    Result<RowLocation> location = find_row(state, lock, layout, segment, key, mode, buffer);
    if (!location || *location) return location;
  }
  return RowLocation();
}

/// Returns the probable result of find_row from a cached index alone, for prefetching.
inline RowLocation guess_row(const KeySegment& segment, uint64_t hash) {
  RowLocation location;
  if (const KeyIndex& index = segment.get_cache().index) {
    index.visit_candidates(hash, [&](size_t position) {
      location = {&segment.get_block(position), position % kMaxBlockRows};
      return true;
    });
  }
  return location;
}

/// Sets Block::contained_rows of an inherited block, unless it is set. May release `lock`
/// meanwhile.
Result<void> load_contained_rows(StoreState& state, StoreLock& lock, const ColumnLayout& layout,
                                 Block& block) ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

}  // namespace nyala::storage
