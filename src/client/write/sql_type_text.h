// PostgreSQL's text forms of the SQL types that are stored as text.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"

namespace nyala {

/// A type name as PostgreSQL's format_type prints it, split into its parts.
struct SqlType {
  /// Without the modifier, such as "time with time zone".
  std::string name;
  /// The length or the precision.
  std::optional<uint32_t> modifier;
};

SqlType parse_sql_type(std::string_view text);

/// Returns what PostgreSQL prints for the value `text` of `type`. Accepts every such output, and
/// the common input forms. Rejects whatever PostgreSQL rejects.
Result<std::string> make_canonical_text(const SqlType& type, std::string_view text);

}  // namespace nyala
