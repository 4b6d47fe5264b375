// CREATE INDEX and DROP INDEX. PostgreSQL keeps an empty index, and the tablets keep one for each
// of its plain key columns. Requires C++ mode.
#pragma once

#include <set>

#include "common/ids.h"
#include "gateway/ddl/table/table_statements.h"

namespace nyala {

/// Only the index of a materialized view can be unique.
void create_index(const IndexStmt* statement, const RunStatement& run_statement);
/// For DROP of any kind of object.
void drop_objects(const DropStmt* statement, const RunStatement& run_statement);
/// Removes CONCURRENTLY from these two, since the tablets build every index in the background.
void remove_concurrently(Node* statement, bool is_top_level);

/// Returns the columns of a Nyala relation for which ColumnSchema::is_indexed should be true.
std::set<ColumnId> list_indexed_columns(Oid relation_id);
/// Records that the relation's table indexes exactly `columns`.
void record_indexed_columns(Oid relation_id, const std::string& table_name,
                            const std::set<ColumnId>& columns);
/// Runs a statement that keeps the Nyala relations `relation_ids`, and records the changes of their
/// indexed columns.
void record_index_changes(const std::set<Oid>& relation_ids, const RunStatement& run_statement);

}  // namespace nyala
