// Restricts the values and names of native clients to those that PostgreSQL would store.
#pragma once

#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "client/sql_rules.h"

namespace nyala {

struct SqlValueError {
  size_t row = 0;
  Error error;
};

/// Returns `values` as PostgreSQL would store them in `column`, or nothing if they need no change:
/// text in the canonical form of its SQL type, and timestamps rounded to the column's precision.
/// Rejects invalid text, a date or timestamp outside PostgreSQL's range, and the rounding of a key.
/// Requires values of the column's physical type.
std::expected<std::optional<Column>, SqlValueError> normalize_sql_column(const SqlRules& rules,
                                                                         const Schema& schema,
                                                                         const ColumnSchema& column,
                                                                         const Column& values);

/// True if `spec` can store a key that has no row. A deletion with a version does, in a tombstone.
bool may_store_new_key(const Schema& schema, const WriteSpec& spec);

/// Rejects a guard that orders a type whose stored text has another order.
Result<void> check_guard_types(const SqlRules& rules, const Schema& schema, const WriteSpec& spec);
/// The same for a char(n) with a control character, which sorts before the padding that SQL
/// ignores.
Result<void> check_guard_values(const SqlRules& rules, const Schema& schema,
                                const WriteBatch& batch);
/// Returns the row program that completes the char(n) guards of `spec`, or "" if it has none. A
/// guard alone takes a stored value with a control character for less than its padded prefix.
std::string make_char_guard_program(const SqlRules& rules, const Schema& schema,
                                    const WriteSpec& spec);
/// Adds that program to `batch`, and as its parameters the guards' values without their padding.
/// Requires a valid batch without a program.
void add_char_guard_program(const SqlRules& rules, const Schema& schema, WriteBatch& batch);

/// Applies normalize_sql_column to every value that `batches` can store. Returns no batch if none
/// needs a change. Skips the columns that validate_write_batch rejects for their ID or type.
Result<std::vector<WriteBatch>> normalize_sql_values(const SqlRules& rules, const Schema& schema,
                                                     std::span<const WriteBatch> batches);

/// Rejects a table that a gateway cannot represent under these names.
Result<void> validate_sql_names(std::string_view table_name, const Schema& schema);

}  // namespace nyala
