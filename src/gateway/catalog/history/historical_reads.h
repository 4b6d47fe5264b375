// A *historical read* is one at a timestamp that the client chose. It runs under the current
// catalog, so each fact that its result or its permission depends on must be unchanged since that
// timestamp. Otherwise these functions throw SQLSTATE 72000. Requires C++ mode.
#pragma once

#include "common/ids.h"
#include "gateway/postgres.h"

namespace nyala {

/// `permission` is that of a relation which the statement reads at `timestamp`.
/// `source_text` is the statement's, or null.
void check_historical_relation(Timestamp timestamp, const RTEPermissionInfo& permission,
                               const char* source_text);
/// Call it before the planner folds the constants of `query`.
void check_historical_types(Timestamp timestamp, Query* query);
/// Call it before the function is executed or inlined.
void check_historical_function(Timestamp timestamp, Oid function_id);

}  // namespace nyala
