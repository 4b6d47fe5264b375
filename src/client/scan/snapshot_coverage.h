// Which tablets a read at a given snapshot needs, and whether the snapshot is valid for them.
#pragma once

#include <span>
#include <vector>

#include "client/routing/router.h"
#include "client/scan.h"

namespace nyala::client_internal {

struct Context;

/// Removes the tablets of the ranges that were added after `snapshot`.
void skip_later_tablets(const TableRoutes& routes, const Snapshot& snapshot, TabletList& tablets);

/// `requested_table` is the caller's handle, and `routes` the newest of its table.
/// Errors: kSnapshotTooOld and kSnapshotNotConfirmed.
Result<void> check_snapshot_coverage(const Context& context, const Table& requested_table,
                                     const TableRoutes& routes, const Snapshot& snapshot,
                                     std::span<RemoteTablet* const> tablets,
                                     bool ignores_removed_ranges = false);

/// Returns kInvalidArgument for an unpopulated materialized view. Call it once tablets of `routes`
/// have answered, which shows that no refresh has replaced them.
Result<void> check_populated_state(const Context& context, const TableRoutes& routes);

/// Checks that the tablets of `routes` have all changes that `options` select, up to `until`.
/// Errors: kInvalidArgument and kSnapshotTooOld.
Result<void> check_change_interval(const Context& context, const Table& requested_table,
                                   const TableRoutes& routes, const ScanOptions& options,
                                   Timestamp until);

}  // namespace nyala::client_internal
