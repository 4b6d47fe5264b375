// Keeps the columns of a partition equal to those of its table. As in a table, a column keeps its
// number, and a dropped one leaves a gap: stored queries and values of the row type have these
// numbers. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// Gives each column the default DEFAULT, which the rewriter passes on to the table. It would
/// otherwise substitute NULL, or the default of a domain.
void forward_defaults(Oid view_id);

/// Removes the dependencies of a partition's query, because PostgreSQL changes no column that a
/// view depends on. update_partition_columns restores them.
void detach_partition_query(Oid view_id);

/// Follows the AlterTableCmds with which `table_id` has added, dropped or converted columns.
/// `from_clause` selects the rows of the partition.
void update_partition_columns(Oid view_id, Oid table_id, List* commands, const char* from_clause);

}  // namespace nyala
