// Changes what tablets cannot change in place, such as a key or a type. The relation stays, and the
// transaction drops its table in the cluster, creates another, and writes the rows to that.
// See journal/design/tables-without-primary-key.md. Requires C++ mode and the DDL lock.
#pragma once

#include <functional>

#include "gateway/postgres.h"

namespace nyala {

/// True if the transaction has changed the relation's columns, and its tablets still have the old
/// ones. Raises no error.
bool has_outdated_tablets(Oid relation_id);

/// True if the ALTER TABLE `commands` need a rewrite. A replay takes the answer from the DDL log.
bool needs_table_rewrite(Oid relation_id, List* commands);

/// Reads the rows, calls `change_definition`, which alters the relation in the local catalog, and
/// writes the rows under the new definition. Added columns get their defaults, and `commands`
/// convert the others. The table keeps its options and ranges. The commit fails with 40001 if
/// others write the table after the read. Throws 23505 and 23502 for rows that violate the new
/// definition. A replay touches no row. Requires an AccessExclusiveLock.
void rewrite_table(Oid relation_id, List* commands, const std::function<void()>& change_definition);

/// Returns the default of a column that is being added, or nullptr. Requires PostgreSQL mode.
Node* find_added_default(const ColumnDef* column);

}  // namespace nyala
