// Runs SQL from inside the extension. Requires C++ mode and a transaction.
#pragma once

#include <cstdint>
#include <functional>
#include <string>

#include "gateway/postgres.h"

namespace nyala {

/// Runs one or more statements, and returns the row count of the last.
uint64_t execute_sql(const std::string& sql);

/// Runs `change` in a subtransaction. If it fails in a way that no retry can resolve, undoes it,
/// logs the error after `consequence` and returns false. Other errors propagate.
bool try_definition(const std::string& consequence, const std::function<void()>& change);

std::string quote_sql_identifier(const std::string& name);
/// Returns the quoted name of a relation, with its schema.
std::string get_relation_sql(Oid relation_id);
std::string quote_sql_literal(const std::string& text);

}  // namespace nyala
