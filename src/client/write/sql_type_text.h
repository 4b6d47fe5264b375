// PostgreSQL's text forms of the SQL types that are stored as text.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "client/sql_rules.h"
#include "common/data/expression.h"

namespace nyala {

/// A type name as PostgreSQL's format_type prints it, split into its parts.
struct SqlType {
  /// Without the modifier, such as "time with time zone".
  std::string name;
  /// The length or the precision.
  std::optional<uint32_t> modifier;
  /// Of a numeric with a precision.
  int scale = 0;
  /// The other fields then describe the elements.
  bool is_array = false;
  std::span<const SqlRules::EnumValue> enum_values;

  /// Its name may list fields, as in "interval day to second".
  bool is_interval() const { return name.starts_with("interval"); }
  /// True if the stored texts are ordered as their values.
  bool has_text_order() const {
    return !is_array &&
           (name == "time without time zone" || name == "macaddr" || name == "character");
  }
  /// Returns the operation that gives the texts of numerics, intervals or enum values their order.
  std::optional<ExpressionKind> find_sort_key_kind() const;
};

SqlType parse_sql_type(std::string_view text);

/// Returns the SQL type of `column` if it is stored as text, as jsonb and time are. It refers to
/// `rules`.
std::optional<SqlType> find_text_stored_type(const SqlRules& rules, const ColumnSchema& column);

/// Returns what PostgreSQL prints for the value `text` of `type`. Accepts every such output, and
/// the common input forms. Rejects whatever PostgreSQL rejects. An enum label becomes its stored
/// text.
Result<std::string> make_canonical_text(const SqlType& type, std::string_view text);

}  // namespace nyala
