// Compares the routes of one table from before and after splits.
#pragma once

#include <span>

#include "client/table.h"

namespace nyala::client_internal {

/// Returns the tablets of `table` that have exactly the range of `partition` and together exactly
/// its keys, or none.
std::span<const TabletRoute> find_contained_routes(const Table& table, const Partition& partition);

/// Returns `table` with each tablet that `other` shows to be split replaced by its successors. That
/// is `table` itself if there is none.
TableHandle merge_splits(const TableHandle& table, const Table& other);

}  // namespace nyala::client_internal
