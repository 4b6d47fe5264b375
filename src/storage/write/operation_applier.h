// The write path: decodes operations, finds their rows in batches and applies them.
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "storage/cache/page_loader.h"

namespace nyala::storage {

/// Implements TabletStore::apply_operations and, with kCachedOnly, try_apply_operations. With
/// `first_row_index` it implements apply_slice.
Result<bool> apply_operations(StoreState& state, Timestamp timestamp, std::string_view operations,
                              LoadMode mode, std::vector<RowOutcome>& outcomes,
                              std::optional<size_t> first_row_index = std::nullopt);

}  // namespace nyala::storage
