#include "server/monitoring/literal_masking.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <vector>

namespace nyala {
namespace {

enum class TokenKind : uint8_t { kLiteral, kParameter, kComment, kSpace, kOther };

struct Token {
  TokenKind kind;
  std::string_view text;
};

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

/// `sql` starts with the opening quote.
size_t measure_string(std::string_view sql, bool has_escapes) {
  for (size_t offset = 1; offset < sql.size(); ++offset) {
    if (sql[offset] == '\'' && !sql.substr(offset).starts_with("''")) return offset + 1;
    offset += sql[offset] == '\'' || (has_escapes && sql[offset] == '\\');
  }
  return sql.size();
}

class Tokenizer {
 public:
  Tokenizer(std::string_view sql, bool has_standard_strings)
      : sql_(sql), has_standard_strings_(has_standard_strings) {}

  bool is_at_end() const { return sql_.empty(); }

  Token read_token() {
    const auto [kind, length] = measure_token();
    const Token token{kind, sql_.substr(0, length)};
    sql_.remove_prefix(token.text.size());
    // A string on a later line continues an escape string.
    if (kind != TokenKind::kSpace && kind != TokenKind::kComment && token.text[0] != '\'')
      continues_escapes_ = false;
    if (kind == TokenKind::kOther && sql_.starts_with('\''))
      continues_escapes_ = token.text == "E" || token.text == "e";
    return token;
  }

 private:
  std::pair<TokenKind, size_t> measure_token() const {
    using enum TokenKind;
    const char first = sql_[0];
    if (absl::ascii_isspace(first)) return {kSpace, skip_bytes(sql_, 1, absl::ascii_isspace)};
    if (absl::ascii_isdigit(first)) return {kLiteral, measure_number()};
    if (is_word_byte(first))
      return {kOther,
              skip_bytes(sql_, 1, [](char byte) { return is_word_byte(byte) || byte == '$'; })};
    if (sql_.starts_with("--")) return {kComment, sql_.find_first_of("\r\n")};
    if (sql_.starts_with("/*")) return {kComment, measure_block_comment(sql_)};
    if (first == '"') return {kOther, skip_past(sql_, 1, "\"")};
    if (first == '\'') {
      const size_t length = measure_string(sql_, continues_escapes_);
      const bool is_known = has_standard_strings_ || length == measure_string(sql_, true);
      return {kLiteral, is_known ? length : sql_.size()};
    }
    if (first != '$') return {kOther, 1};
    if (sql_.size() > 1 && absl::ascii_isdigit(sql_[1]))
      return {kParameter, skip_bytes(sql_, 1, absl::ascii_isdigit)};
    const std::string_view tag = sql_.substr(0, skip_bytes(sql_, 1, is_word_byte) + 1);
    return {kLiteral, skip_past(sql_, tag.size(), tag)};
  }

  size_t measure_number() const {
    return skip_bytes(sql_, 1, [](char byte) { return is_word_byte(byte) || byte == '.'; });
  }

  std::string_view sql_;
  const bool has_standard_strings_;
  bool continues_escapes_ = false;
};

/// Removes the end of `text` from `start` on if it repeats the previous element of a list.
void remove_repeated_element(std::string& text, size_t start) {
  const std::string_view element = std::string_view(text).substr(start);
  std::string_view previous = absl::StripTrailingAsciiWhitespace({text.data(), start});
  if (!previous.ends_with(',')) return;
  previous = absl::StripTrailingAsciiWhitespace(previous.substr(0, previous.size() - 1));
  if (!previous.ends_with(element)) return;
  text.resize(previous.size());
}

void append_placeholder(std::string& text) {
  // The sign of a number is part of its value, unless it follows an operand.
  if (text.ends_with('-')) {
    const std::string_view previous =
        absl::StripTrailingAsciiWhitespace({text.data(), text.size() - 1});
    if (!previous.empty() && std::string_view("(,=<>[").contains(previous.back())) text.pop_back();
  }
  text += '?';
  remove_repeated_element(text, text.size() - 1);
}

}  // namespace

std::string mask_literals(std::string_view sql, bool has_standard_strings) {
  std::string result;
  for (Tokenizer tokenizer(sql, has_standard_strings); !tokenizer.is_at_end();) {
    const auto [kind, text] = tokenizer.read_token();
    result += kind == TokenKind::kLiteral || kind == TokenKind::kComment ? "?" : text;
  }
  return result;
}

std::string normalize_statement(std::string_view sql, bool has_standard_strings, size_t max_bytes) {
  std::string result;
  result.reserve(std::min(sql.size(), max_bytes));
  // The offsets in `result` of the parentheses that are open.
  std::vector<size_t> open_offsets;
  // A row that is about to be removed may exceed the limit.
  for (Tokenizer tokenizer(sql, has_standard_strings);
       !tokenizer.is_at_end() && result.size() < 2 * max_bytes;) {
    const auto [kind, text] = tokenizer.read_token();
    if (kind == TokenKind::kSpace || kind == TokenKind::kComment) {
      if (!result.empty() && result.back() != ' ') result += ' ';
    } else if (kind != TokenKind::kOther) {
      append_placeholder(result);
    } else {
      if (text == "(") open_offsets.push_back(result.size());
      result += text;
      if (text != ")" || open_offsets.empty()) continue;
      remove_repeated_element(result, open_offsets.back());
      open_offsets.pop_back();
    }
  }
  size_t size_bytes = std::min(result.find_last_not_of(" ;") + 1, max_bytes);
  const auto is_continuation_byte = [](char byte) { return (byte & 0xC0) == 0x80; };
  while (size_bytes > 0 && is_continuation_byte(result[size_bytes])) --size_bytes;
  result.resize(size_bytes);
  return result;
}

}  // namespace nyala
