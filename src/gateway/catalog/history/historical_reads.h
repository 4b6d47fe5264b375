// A *historical read* is one at a timestamp that the client chose. It runs under the current
// catalog, so each fact that its result or its permission depends on must be unchanged since that
// timestamp. Otherwise these functions throw SQLSTATE 72000. Requires C++ mode.
#pragma once

#include "common/ids.h"
#include "gateway/catalog/history/catalog_reads.h"
#include "gateway/postgres.h"

namespace nyala {

/// `permission` is that of a relation which the statement reads at `timestamp`.
/// `source_text` is the statement's, or null.
void check_historical_relation(Timestamp timestamp, const RTEPermissionInfo& permission,
                               const char* source_text);
/// The part of that check which concerns the current role's privileges and row security.
void check_historical_access(Timestamp timestamp, const RTEPermissionInfo& permission);
/// Call it before the planner folds the constants of `query`.
void check_historical_types(Timestamp timestamp, Query* query);
/// Call it before the function is executed or inlined.
void check_historical_function(Timestamp timestamp, Oid function_id);
/// The same for a function of a change scan's policy. That also decides about the unchanged rows,
/// for which it does not run.
void check_policy_function(Timestamp timestamp, Oid function_id);
/// Call it for a system catalog that the statement scans under PostgreSQL's `snapshot`.
void check_historical_catalog(Timestamp timestamp, Oid catalog_id, SnapshotData* snapshot);
/// Functions read the latest catalog, so call it also before and after each fetch.
void check_historical_dependency(Timestamp timestamp, CatalogDependency dependency);

}  // namespace nyala
