// Avoids a crash of PostgreSQL 18.6. To convert the whole row of a subquery to a table's row type,
// it needs the parser's state, which it does not have when it converts the result of a SQL
// function. With these hook steps, that conversion fails with SQLSTATE 42846.
#pragma once

#include "gateway/postgres.h"

extern "C" {
#include <parser/parse_node.h>
}

namespace nyala {

/// Does nothing unless `query` is part of a SQL function. Both require PostgreSQL mode.
void wrap_sql_function_results(const ParseState* state, Query* query);
/// For a new function. A body with BEGIN ATOMIC is stored as a tree, and its analysis calls no
/// hook.
void wrap_stored_function_results(Oid function_id);

}  // namespace nyala
