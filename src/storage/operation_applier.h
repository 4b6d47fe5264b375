// The write path: decodes operations, finds their rows in batches and applies them.
#pragma once

#include <string_view>
#include <vector>

#include "storage/page_loader.h"

namespace nyala::storage {

/// Implements TabletStore::apply_operations and, with kCachedOnly, try_apply_operations.
Result<bool> apply_operations(StoreState& state, Timestamp timestamp, std::string_view operations,
                              LoadMode mode, std::vector<RowOutcome>& outcomes);

}  // namespace nyala::storage
