// The NyalaReadAhead node, which buffers the outer rows of a nested loop or of a correlated
// subquery, so that a scan that is repeated for each can request the keys of many at once.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

inline constexpr size_t kMaxReadAheadRowCount = 65'536;

extern const CustomScanMethods kReadAheadMethods;

/// True if no volatile function can observe that the joins of `query` read ahead. Requires
/// PostgreSQL mode and a query that has not been planned.
bool can_read_ahead(const Query* query);

/// Adds the node below each join and aggregation that passes a parameter to a scan of a Nyala
/// table. Requires PostgreSQL mode.
void add_read_ahead_nodes(PlannedStmt* statement, bool is_cursor);

}  // namespace nyala
