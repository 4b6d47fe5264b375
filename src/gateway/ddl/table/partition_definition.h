// Defines the views of catalog/partition_views.h, and keeps their columns equal to their parent's.
// The DDL log and pg_dump hold a partition as CREATE VIEW ... WITH (partition_bounds = '...').
// Requires C++ mode and the DDL lock.
#pragma once

#include <string>

#include "common/data/schema.h"
#include "gateway/ddl/table/table_statements.h"

namespace nyala {

/// Returns the CREATE VIEW for a partition of `table_id`. `bounds` is a result of format_ranges.
std::string make_partition_sql(const RangeVar* name, Oid table_id, const std::string& bounds);
/// Returns the `bounds` with which the partition was created.
std::string read_partition_bounds(Oid partition_id);
KeyRange read_partition_range(Oid partition_id, const ColumnSchema& range_column);

/// Returns InvalidOid unless `name` is that of a partition. It may be null.
Oid find_named_partition_parent(const RangeVar* name);
/// Locks those partitions that the role owns, and their tables. Requires PostgreSQL mode.
void lock_owned_partitions(const List* view_ids);
/// Returns `name` with quotes where it needs them.
std::string get_name_sql(const RangeVar* name);
[[noreturn]] void reject_partition_change(const RangeVar* name);

/// Throws unless the role owns the relation. Returns its OID.
Oid lock_owned_table(const RangeVar* name);

/// For CREATE VIEW of any view.
void create_view(ViewStmt* statement, const RunStatement& run_statement);

/// Runs an AlterTableStmt, AlterObjectSchemaStmt or RenameStmt, and applies its changes of columns
/// to the partitions of its table. Rejects those changes of a partition that would make it differ
/// from its parent.
void alter_with_partitions(Node* statement, const RunStatement& run_statement);

/// Throws if `statement` would drop the partition `view_id` by a cascade, and keep its rows.
void check_partition_drop(Node* statement, Oid view_id);

}  // namespace nyala
