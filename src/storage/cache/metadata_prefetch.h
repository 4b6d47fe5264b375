// The implementation of TabletStore::prefetch_metadata.
#pragma once

#include <span>

#include "storage/store_state.h"

namespace nyala::storage {

/// Takes the store's mutex, except at depth 0.
void prefetch_store_metadata(const StoreState& state, size_t depth,
                             std::span<const ColumnId> columns);

}  // namespace nyala::storage
