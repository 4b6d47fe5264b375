// Asks each server for only its probable share of the first rows of a table.
#pragma once

#include <optional>

#include "client/routing/router.h"
#include "exec/scan_plan.h"

namespace nyala::client_internal {

struct Context;

/// Returns a limit for the partial results of the valid `plan` that almost always gives the same
/// merged rows as its own, or nothing if that saves little. ScanMerger detects the other cases.
/// Requires a tablet.
std::optional<uint64_t> choose_partial_limit(Context& context, const ScanPlan& plan,
                                             const Table& table, const TabletList& tablets);

}  // namespace nyala::client_internal
