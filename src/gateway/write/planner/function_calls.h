// Classifies the functions that an expression or a query calls. Requires PostgreSQL mode.
#pragma once

#include "gateway/postgres.h"

namespace nyala {

/// True for a volatile function, unless no later call can tell that it ran.
bool is_stateful_function(Oid function_id);

using FunctionPredicate = bool (*)(Oid function_id);

/// Each of these searches an expression, a list or a Query, with its subqueries.
bool calls_function(void* node, FunctionPredicate predicate);
bool calls_stateful_function(void* node);
/// True if a function can run queries, under any snapshot.
bool calls_query_function(void* node);
/// The same, but it trusts no IMMUTABLE declaration and no constraint of a domain.
bool may_run_queries(void* node);
/// True for a function such as table_to_xml, which queries under its caller's snapshot.
bool calls_builtin_query_function(void* node);
/// True if a function can run statements under snapshots of their own, writes included.
bool calls_volatile_query_function(void* node);
/// True if a function can change a table or the catalog. Of the built-in ones, only setval can.
bool calls_volatile_user_function(void* node);
/// True if a function can have an effect that a repeated statement must first undo.
bool calls_function_with_side_effects(void* node);

}  // namespace nyala
