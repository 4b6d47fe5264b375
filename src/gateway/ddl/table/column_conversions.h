// The expressions with which ALTER COLUMN ... TYPE converts values. Requires PostgreSQL mode, and
// the relation's definition from before the statement.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Returns a TargetEntry for each of the ALTER TABLE `commands` that changes a type: the new value
/// of attribute `resno`, computed from the old row. Omits the commands that PostgreSQL will reject.
List* list_column_conversions(Relation relation, List* commands);

/// True if `conversion`, which is such a TargetEntry, may change a stored value or the stored type.
bool changes_stored_column(const TargetEntry* conversion);

}  // namespace nyala
