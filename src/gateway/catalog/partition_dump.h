// pg_dump takes a partition for a view, and dumps its rows with its table. This recognizes the
// queries of pg_dump 18, so that no dump omits those rows silently. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres/hook_calls.h"

namespace nyala {

/// The planner step that fails a dump with data if it has a partition without its table. It also
/// hides the defaults of partitions from a dump, which refer to those of their table.
void check_dump_query(const PlannerCall& call);

/// True for the statement with which pg_dump --inserts reads a table.
bool is_dump_cursor(const char* query_string);

/// True under the settings with which the output of pg_dump begins.
bool is_restoring_dump();

}  // namespace nyala
