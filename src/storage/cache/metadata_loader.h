// Brings the directories of rowsets and the page lists of blocks into the block cache.
// Each function may release `lock` meanwhile. Errors: kCorruption, kIoError.
#pragma once

#include <absl/container/inlined_vector.h>

#include <span>

#include "storage/store_state.h"

namespace nyala::storage {

enum class LoadMode : uint8_t {
  kMayBlock,
  /// Returns kUnavailable instead of loading anything.
  kCachedOnly,
};

/// Returns the error of LoadMode::kCachedOnly.
inline std::unexpected<Error> make_not_cached_error() {
  return std::unexpected(Error{ErrorCode::kUnavailable, "not cached"});
}

/// Pins of rowsets. The addresses of their blocks are valid while these exist.
using RowsetPins = absl::InlinedVector<MetadataPin, 2>;

/// The slow path of load_rowset.
Result<void> load_directory(StoreState& state, StoreLock& lock, Rowset& rowset, LoadMode mode)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

/// Loads the blocks of `rowset`, and adds it to `pins` unless it is one of the last there.
inline Result<void> load_rowset(StoreState& state, StoreLock& lock, Rowset& rowset,
                                RowsetPins& pins, LoadMode mode = LoadMode::kMayBlock)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  constexpr size_t kComparedPinCount = 4;
  rowset.usage.record_use();
  if (std::ranges::none_of(
          std::span(pins).last(std::min(pins.size(), kComparedPinCount)),
          [&](const MetadataPin& pin) { return pin.is_pin_of(rowset.pin_count); })) {
    pins.emplace_back(rowset.pin_count);
  }
  if (rowset.is_loaded()) return {};
  return load_directory(state, lock, rowset, mode);
}

/// Appends the segments of `version` that may hold `key`. Loads and pins their rowsets, and the
/// tail in any case.
inline Result<void> collect_segments(StoreState& state, StoreLock& lock, RowsetVersion& version,
                                     std::string_view key, std::vector<KeySegment>& segments,
                                     RowsetPins& pins, LoadMode mode)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  for (Rowset* rowset : version.find_rowsets(key)) {
    RETURN_IF_ERROR(load_rowset(state, lock, *rowset, pins, mode));
    rowset->collect_segments(key, segments);
  }
  return {};
}

/// Loads the slots of those `blocks` that lack them, in one batch of reads. It skips a block that a
/// flush or a schema change affects meanwhile. Requires that their rowsets are pinned.
Result<void> try_load_slots(StoreState& state, StoreLock& lock, std::span<Block* const> blocks)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

/// On success, `block` has its slots until `lock` is next released, or while it is pinned.
inline Result<void> load_slots(StoreState& state, StoreLock& lock, Block& block, LoadMode mode)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex) {
  while (!block.has_slots()) [[unlikely]] {
    if (mode == LoadMode::kCachedOnly) return make_not_cached_error();
    RETURN_IF_ERROR(try_load_slots(state, lock, std::array{&block}));
  }
  return {};
}

}  // namespace nyala::storage
