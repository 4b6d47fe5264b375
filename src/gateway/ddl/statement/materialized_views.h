// A materialized view is a table without a primary key that only REFRESH writes. Its statements
// have two parts: a change of the catalog, which is logged, and a query, which no replay runs.
// See journal/design/query-tables.md.
#pragma once

#include "gateway/ddl/table/table_statements.h"
#include "gateway/postgres/hook_calls.h"

namespace nyala {

inline bool is_concurrent_refresh(Node* statement) {
  return IsA(statement, RefreshMatViewStmt) && castNode(RefreshMatViewStmt, statement)->concurrent;
}

// These require PostgreSQL mode.

/// Runs any statement, and then the query of one that creates or refreshes a materialized view.
void fill_materialized_view(const UtilityCall& call, NextStep<UtilityCall> run_next);
/// Raises 55000 if the query reads a view WITH NO DATA. A pushed plan lacks PostgreSQL's own check.
void check_populated_views(const ExecutorStartCall& call);
/// Raises 42809 if `relation` is a materialized view, unless REFRESH writes it.
void check_writable_relation(Relation relation);

// These require C++ mode and the DDL lock.

void create_materialized_view(CreateTableAsStmt* statement, const RunStatement& run_statement);
/// The first part of REFRESH, which removes all rows.
void clear_materialized_view(const RefreshMatViewStmt* statement);
/// Throws 23505 if the rows of a materialized view violate one of its unique indexes.
void check_unique_indexes(Oid view_id);

}  // namespace nyala
