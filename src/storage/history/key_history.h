// Tells from the retained rowsets whether keys have been in use, where DeletedRows has forgotten
// it.
#pragma once

#include <span>
#include <string>

#include "storage/read/snapshot.h"

namespace nyala::storage {

/// Implements ScanPlan::absent_since for `keys`. Takes the store's mutex, and may read
/// files.
Result<void> check_absent_keys(const Snapshot& snapshot, std::span<const std::string> keys,
                               Timestamp absent_since, bool checks_all_writes);

}  // namespace nyala::storage
