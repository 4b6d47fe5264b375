// What distinguishes reads for their admission.
#pragma once

#include <cstdint>
#include <span>

#include "client/routing/router.h"
#include "exec/scan_plan.h"

namespace nyala {
struct QueryPlan;
}

namespace nyala::client_internal {

/// kLookup is for the reads by an index that a CombinedLookup can stand for.
enum class AccessPath : uint8_t { kView = 1, kKeys, kOneTablet, kLookup, kIndex, kTablets, kQuery };

struct ReadKind {
  AccessPath path = AccessPath::kTablets;
  /// Reads with different values never wait for each other. It covers the table and, except for
  /// lookups, the tablets, so an unavailable tablet delays only the reads that need it.
  uint64_t source_hash = 0;
  /// Of the plan without its constants. Reads with equal values are expected to cost the same.
  uint64_t shape_hash = 0;
  /// It has waited in another class, so it is no sign that the client's backlog grows.
  bool has_waited = false;
};

/// `tablets` is not empty.
ReadKind classify_scan(const Table& table, std::span<RemoteTablet* const> tablets,
                       const ScanPlan& plan, bool uses_index);
/// Returns the kind of the same scan while it waits for a view, each of which has its own queue.
ReadKind classify_view_read(const ReadKind& scan);
ReadKind classify_query(std::span<const TableHandle> tables, const QueryPlan& plan);

}  // namespace nyala::client_internal
