// Which entries of the DDL log a gateway's catalog depends on.
#pragma once

#include <algorithm>

#include "protocol/master.pb.h"

namespace nyala {

/// False if `entry` at most stages or truncates tables, or adds and drops ranges. Routine
/// maintenance appends such entries for as long as a cluster runs, and neither a gateway nor a
/// backup needs them.
inline bool changes_definitions(const pb::DdlEntry& entry) {
  if (entry.is_staging()) return false;
  const auto changes_only_tablets = [](const pb::DdlEntry::AppliedChange& applied) {
    const pb::TableChange& change = applied.change();
    return change.has_truncate_table() || change.has_add_range() || change.has_drop_range();
  };
  return !entry.sql_payload().empty() || !entry.restored_entries().empty() ||
         !std::ranges::all_of(entry.changes(), changes_only_tablets);
}

}  // namespace nyala
