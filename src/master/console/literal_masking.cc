#include "master/console/literal_masking.h"

#include <absl/strings/ascii.h>

#include <algorithm>

namespace nyala {
namespace {

bool is_word_byte(char byte) {
  return absl::ascii_isalnum(byte) || byte == '_' || !absl::ascii_isascii(byte);
}

size_t skip_bytes(std::string_view sql, size_t offset, const auto& is_skipped) {
  while (offset < sql.size() && is_skipped(sql[offset])) ++offset;
  return offset;
}

size_t skip_past(std::string_view sql, size_t offset, std::string_view delimiter) {
  const size_t start = sql.find(delimiter, offset);
  return start == std::string_view::npos ? sql.size() : start + delimiter.size();
}

size_t measure_block_comment(std::string_view sql) {
  size_t offset = 2;
  for (int depth = 1; depth > 0 && offset < sql.size();) {
    const std::string_view pair = sql.substr(offset, 2);
    const int depth_change = pair == "/*" ? 1 : pair == "*/" ? -1 : 0;
    depth += depth_change;
    offset += depth_change != 0 ? 2 : 1;
  }
  return offset;
}

/// Returns the length of the literal or comment at the start of `sql`, or 0.
size_t measure_literal(std::string_view sql) {
  if (sql.starts_with("--")) return std::min(sql.find_first_of("\r\n"), sql.size());
  if (sql.starts_with("/*")) return measure_block_comment(sql);
  if (absl::ascii_isdigit(sql[0]))
    return skip_bytes(sql, 0, [](char byte) { return is_word_byte(byte) || byte == '.'; });
  if (sql[0] == '\'') {
    size_t length = 0;
    while (sql.substr(length).starts_with('\'')) length = skip_past(sql, length + 1, "'");
    return sql.substr(0, length).contains('\\') ? sql.size() : length;
  }
  if (sql[0] != '$' || (sql.size() > 1 && absl::ascii_isdigit(sql[1]))) return 0;
  const std::string_view tag = sql.substr(0, skip_bytes(sql, 1, is_word_byte) + 1);
  return skip_past(sql, tag.size(), tag);
}

/// Returns the length of the name, parameter or other byte at the start of `sql`.
size_t measure_token(std::string_view sql) {
  if (sql[0] == '"') return skip_past(sql, 1, "\"");
  if (sql[0] == '$') return skip_bytes(sql, 1, absl::ascii_isdigit);
  if (!is_word_byte(sql[0])) return 1;
  return skip_bytes(sql, 1, [](char byte) { return is_word_byte(byte) || byte == '$'; });
}

}  // namespace

std::string mask_literals(std::string_view sql) {
  std::string result;
  while (!sql.empty()) {
    const size_t literal_length = measure_literal(sql);
    const size_t length = literal_length != 0 ? literal_length : measure_token(sql);
    result += literal_length != 0 ? "?" : sql.substr(0, length);
    sql.remove_prefix(length);
  }
  return result;
}

}  // namespace nyala
