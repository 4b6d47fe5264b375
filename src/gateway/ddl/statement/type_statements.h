// The statements that change enum types and domains, and their effects on Nyala tables. Requires
// C++ mode and the DDL lock.
#pragma once

#include "gateway/ddl/table/table_statements.h"

namespace nyala {

void alter_enum(const AlterEnumStmt* statement, const RunStatement& run_statement);
void alter_domain(const AlterDomainStmt* statement, const RunStatement& run_statement);

/// Calls `run_statement`, and records the columns that it has dropped together with their types.
void record_cascaded_column_drops(Node* statement, const RunStatement& run_statement);

/// Returns the default that a new column takes from its domain, or nullptr. Requires PostgreSQL
/// mode.
Node* find_domain_default(const ColumnDef* column);
/// True if PostgreSQL evaluates the constraints or the default of a new column's domain for each
/// row. Requires PostgreSQL mode.
bool has_rewriting_domain(const ColumnDef* column);

}  // namespace nyala
