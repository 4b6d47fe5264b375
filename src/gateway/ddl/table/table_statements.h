// The statements that change Nyala tables. Each checks the statement, lets PostgreSQL run it on the
// local catalog and records the table changes for the commit. Requires C++ mode and the DDL lock.
#pragma once

#include <functional>
#include <string>

#include "common/data/key_encoding.h"
#include "gateway/ddl/table/table_options.h"
#include "gateway/postgres.h"

namespace nyala {

/// Runs the statement, which the caller may have modified, in PostgreSQL.
using RunStatement = std::function<void()>;

void create_table(CreateStmt* statement, const RunStatement& run_statement);
void alter_table(AlterTableStmt* statement, const RunStatement& run_statement);
void truncate_tables(TruncateStmt* statement, const RunStatement& run_statement);
/// For ALTER ... RENAME and ALTER ... SET SCHEMA of any object.
void rename_objects(Node* statement, const RunStatement& run_statement);
/// Records the creation of the relation's table in the cluster. `ranges` are in ascending order.
void record_created_table(Relation relation, const TableOptions& options,
                          std::span<const KeyRange> ranges);
void record_truncated_table(Oid relation_id);
/// Call before PostgreSQL drops a Nyala relation, for whichever reason.
void record_dropped_table(Oid relation_id);

/// Returns the name in the cluster: the plain name in schema public, and schema.name elsewhere.
std::string make_table_name(std::string_view schema_name, std::string_view relation_name);
std::string get_table_name(Oid relation_id);

/// Returns the relation that CREATE would give `name` to, or InvalidOid if it does not exist yet.
Oid find_created_relation(const RangeVar* name);
/// Runs a statement that creates the Nyala relation `name`, and returns that relation. Returns
/// InvalidOid if IF NOT EXISTS has found one.
Oid create_missing_relation(const RangeVar* name, const RunStatement& run_statement);

/// These two throw SQLSTATE 0A000, and name the form that Nyala accepts.
[[noreturn]] void reject_unique_constraint();
[[noreturn]] void reject_foreign_key();
/// Throws if the relation has a feature that Nyala cannot honor.
void check_table_definition(Relation relation);

/// True if `expression` calls no user-defined function. Requires PostgreSQL mode.
bool is_builtin_expression(Node* expression);
/// Unlike is_builtin_expression, it ignores built-in functions that run a query or change a
/// setting.
bool has_user_function(Node* expression);

}  // namespace nyala
