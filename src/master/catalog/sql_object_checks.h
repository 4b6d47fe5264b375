// Checks the table changes of native clients against the objects that only gateways define.
// PostgreSQL has already checked a request with SQL statements.
#pragma once

#include "common/result.h"
#include "protocol/catalog_change.pb.h"

namespace nyala {

/// Rejects a change that would remove what an object uses, and follows renames and drops. `table`
/// is the definition before the change.
Result<void> update_sql_dependencies(const pb::TableChange& change,
                                     const pb::TableDefinition& table, pb::SqlObjectNames& objects);

}  // namespace nyala
