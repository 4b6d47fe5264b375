// Quoting for SQL sessions that have standard_conforming_strings.
#pragma once

#include <absl/strings/str_replace.h>

#include <string>

namespace nyala {

/// PostgreSQL truncates longer names.
inline constexpr size_t kMaxIdentifierBytes = 63;

inline std::string quote_identifier(std::string_view name) {
  return '"' + absl::StrReplaceAll(name, {{"\"", "\"\""}}) + '"';
}

inline std::string quote_literal(std::string_view text) {
  return '\'' + absl::StrReplaceAll(text, {{"'", "''"}}) + '\'';
}

}  // namespace nyala
