// Finds a key in a block whose key pages are not cached, and leaves them so.
#pragma once

#include <optional>
#include <string_view>

#include "storage/cache/page_loader.h"

namespace nyala::storage {

/// Returns false if the pages that a lookup in `block` reads would probably be evicted before they
/// have repaid their decoding.
bool should_cache_lookup(const StoreState& state, const Block& block)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

/// Returns the row of `key` if search_stored_keys would need no key page to find it.
std::optional<size_t> find_cached_location(const StoreState& state, const Block& block,
                                           const HashedKey& key)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

/// Returns the row with `key`, or kMaxBlockRows if there is none. Returns nullopt if the cached
/// pages must be searched instead. `buffer` may be null. May release `lock` meanwhile.
/// Errors: kCorruption, kIoError.
Result<std::optional<size_t>> search_stored_keys(StoreState& state, StoreLock& lock,
                                                 const ColumnLayout& layout, Block& block,
                                                 const HashedKey& key, const ExtentBuffer* buffer)
    ABSL_EXCLUSIVE_LOCKS_REQUIRED(state.mutex);

}  // namespace nyala::storage
