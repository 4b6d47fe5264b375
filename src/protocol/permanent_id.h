// The ID of a table that survives its renames, rewrites and truncations. See
// journal/design/table-identity.md.
#pragma once

#include "common/ids.h"
#include "protocol/table_metadata.pb.h"

namespace nyala {

/// The table's own ID names its tablets, and changes with each rewrite. This is the first of them.
inline TableId get_permanent_id(const pb::TableDefinition& table) {
  return {table.original_table_id() != 0 ? table.original_table_id() : table.table_id()};
}

}  // namespace nyala
