// Keeps the masters' list of views, sequences and functions (pb::SqlObjectNames), by which they
// reject a native table's name or its drop, and a restore rejects a table's rules. Requires C++
// mode.
#pragma once

#include "common/result.h"
#include "gateway/postgres.h"
#include "io/event_loop.h"

namespace nyala {

namespace pb {
class SqlObjectNames;
}

/// True if PostgreSQL could have chosen `name` for a primary key. A native table may take such a
/// name, because the keys of native tables get theirs without the masters' knowledge.
bool is_generated_key_name(std::string_view name);

/// Reads the local catalog. Requires a transaction.
pb::SqlObjectNames read_sql_object_names();

/// Corrects the masters' list: version 0.2.0 kept none, and a restore or a native drop leaves it
/// outdated. Fails if concurrent DDL interferes. For the catalog worker, outside a transaction.
Result<void> reconcile_sql_objects(Duration timeout);

/// Returns an element of function_signatures. Requires PostgreSQL mode.
char* format_function_signature(Oid function_id);

}  // namespace nyala
