// Which entries of the DDL log a gateway's catalog depends on.
#pragma once

#include <algorithm>
#include <chrono>

#include "protocol/catalog_change.pb.h"

namespace nyala {

/// As ReadDdlLogRequest.after_position, it asks for no entry and acknowledges none. With a
/// reader_id, the request says that the gateway is advancing within a long replay.
inline constexpr uint64_t kEndOfDdlLog = UINT64_MAX;

/// Returns a generous time for a gateway's replay of `request`, which the response waits for.
inline std::chrono::seconds estimate_replay_time(const pb::ChangeCatalogRequest& request) {
  constexpr size_t kBytesPerSecond = 10'000;
  return std::chrono::seconds(request.ByteSizeLong() / kBytesPerSecond);
}

inline bool removes_tablets(const pb::TableChange& change) {
  return change.has_truncate_table() || change.has_drop_range();
}

inline bool changes_ranges(const pb::TableChange& change) {
  return change.has_add_range() || change.has_drop_range();
}

/// False if `entry` at most stages or truncates tables, or adds and drops ranges. Routine
/// maintenance appends such entries for as long as a cluster runs, and neither a gateway nor a
/// backup needs them.
inline bool changes_definitions(const pb::DdlEntry& entry) {
  if (entry.is_staging()) return false;
  const auto changes_only_tablets = [](const pb::DdlEntry::AppliedChange& applied) {
    return removes_tablets(applied.change()) || applied.change().has_add_range();
  };
  return !entry.sql_payload().empty() || !entry.restored_entries().empty() ||
         !std::ranges::all_of(entry.changes(), changes_only_tablets);
}

/// True if `entry` is in force only once the gateways have applied it.
inline bool needs_gateways(const pb::DdlEntry& entry) {
  return changes_definitions(entry) || entry.locked_sequence_id() != 0 || entry.has_relation_lock();
}

}  // namespace nyala
