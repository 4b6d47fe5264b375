// Runs SQL from inside the extension. Requires C++ mode and a transaction.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <string>

#include "gateway/postgres/error_bridge.h"

namespace nyala {

/// Runs one or more statements, and returns the row count of the last.
uint64_t execute_sql(const std::string& sql);

/// True for an error that a retry can resolve, such as a cancellation or a full disk.
bool is_transient_error(int sqlstate);

/// Runs `change` in a subtransaction. If it fails with an error that is not transient, calls
/// `before_rollback`, undoes the change and returns the error. Other errors propagate.
std::optional<SqlError> catch_permanent_error(const std::function<void()>& change,
                                              void (*before_rollback)() = nullptr);
void log_error(const std::string& consequence, const SqlError& error);
/// Like catch_permanent_error, but logs the error after `consequence` and returns false.
bool try_definition(const std::string& consequence, const std::function<void()>& change);

std::string get_setting(const char* name);
/// Runs `function`, and then undoes its calls of set_setting. After an error, the rollback does.
void run_with_local_settings(const std::function<void()>& function);
void set_setting(const std::string& name, const std::string& value);

std::string quote_sql_identifier(const std::string& name);
/// Returns the quoted name of a relation, with its schema.
std::string get_relation_sql(Oid relation_id);
std::string quote_sql_literal(const std::string& text);

/// Runs execute_sql with the privileges of another role.
uint64_t execute_sql_as(Oid role_id, const std::string& sql);

}  // namespace nyala
