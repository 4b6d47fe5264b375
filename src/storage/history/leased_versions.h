// Reverts the pages of hot blocks to their leased timestamps while little undo follows those, so
// that a read does not slow down with the age of its snapshot. See journal/design/old-snapshots.md.
#pragma once

#include <span>

#include "storage/store_state.h"

namespace nyala::storage {

/// Caches the changed pages of `block` at one of the ascending store timestamps `leases`, unless it
/// has done that before or they are cheap to revert. Requires being the maintenance operation, that
/// the rowset is pinned, and that the last flush has retained the history of `leases`. Blocks.
/// Errors: those of BlockReader.
Result<void> cache_leased_version(StoreState& state, const ColumnLayout& layout,
                                  std::span<const Timestamp> leases, Block& block);

}  // namespace nyala::storage
