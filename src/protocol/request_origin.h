// Attributes a request to a SQL statement. See docs/internals/query-history.md.
#pragma once

#include <cstdint>

#include "common/feature.h"

namespace nyala {

/// Gates RequestOrigin and the methods of the query history.
inline constexpr Feature kQueryHistoryFeature{.version = 7, .name = "query history"};

struct RequestOrigin {
  /// These two are HistoryRow::query_id and HistoryRow::key of the statement.
  uint64_t query_id = 0;
  uint64_t history_key = 0;
  /// See get_resource_group_id. Servers ignore that of a caller below PeerRole::kAdmin.
  uint64_t group_id = 0;
};

}  // namespace nyala
