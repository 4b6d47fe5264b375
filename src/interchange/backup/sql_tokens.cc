#include "interchange/backup/sql_tokens.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

void skip_spaces_and_comments(std::string_view& text) {
  for (int depth = 0; !text.empty();) {
    if (absl::ConsumePrefix(&text, "/*")) {
      ++depth;
    } else if (depth > 0 && absl::ConsumePrefix(&text, "*/")) {
      --depth;
    } else if (depth > 0 || absl::ascii_isspace(text[0])) {
      text.remove_prefix(1);
    } else if (text.starts_with("--")) {
      text.remove_prefix(std::min(text.find_first_of("\r\n"), text.size()));
    } else {
      return;
    }
  }
}

bool is_word_byte(char byte) {
  return absl::ascii_isalnum(byte) || !absl::ascii_isascii(byte) || byte == '_' || byte == '$';
}

/// `text` starts with a quote, which the contents have doubled.
size_t get_quoted_size(std::string_view text, bool has_backslash_escapes) {
  for (size_t offset = 1; offset + 1 < text.size(); ++offset) {
    if (text[offset] == text[0] && text[offset + 1] != text[0]) return offset + 1;
    if (text[offset] == text[0] || (has_backslash_escapes && text[offset] == '\\')) ++offset;
  }
  return text.size();
}

/// Returns 0 unless `text`, which starts with `word`, starts with a string literal.
size_t get_literal_size(std::string_view text, std::string_view word) {
  if (text.starts_with('\'')) return get_quoted_size(text, false);
  if (text.starts_with("E'") || text.starts_with("e'"))
    return 1 + get_quoted_size(text.substr(1), true);
  const size_t tag_size = word.starts_with('$') ? word.find('$', 1) + 1 : 0;
  if (tag_size == 0) return 0;
  return std::min(text.find(word.substr(0, tag_size), tag_size), text.size() - tag_size) + tag_size;
}

}  // namespace

std::vector<std::string> split_sql_tokens(std::string_view text) {
  std::vector<std::string> tokens;
  for (skip_spaces_and_comments(text); !text.empty(); skip_spaces_and_comments(text)) {
    const std::string_view word(text.begin(), std::ranges::find_if_not(text, is_word_byte));
    const size_t literal_size = get_literal_size(text, word);
    if (literal_size > 0) {
      tokens.emplace_back("'");
    } else if (!word.empty()) {
      tokens.push_back(absl::AsciiStrToUpper(word));
    } else {
      tokens.emplace_back(text.substr(0, text[0] == '"' ? get_quoted_size(text, false) : 1));
    }
    text.remove_prefix(std::max(literal_size, tokens.back().size()));
  }
  return tokens;
}

bool is_word_token(std::string_view token) { return token[0] == '"' || is_word_byte(token[0]); }

std::string decode_identifier(std::string_view token) {
  if (!token.starts_with('"')) return absl::AsciiStrToLower(token);
  return absl::StrReplaceAll(token.substr(1, token.size() - 2), {{"\"\"", "\""}});
}

std::string consume_token(Tokens& tokens) {
  if (tokens.empty()) return {};
  const std::string& token = tokens.front();
  tokens = tokens.subspan(1);
  return token;
}

bool consume_words(Tokens& tokens, std::initializer_list<std::string_view> words) {
  if (!std::ranges::equal(std::views::take(tokens, std::ssize(words)), words)) return false;
  tokens = tokens.subspan(words.size());
  return true;
}

std::vector<std::string> consume_qualified_name(Tokens& tokens) {
  consume_words(tokens, {"IF", "NOT", "EXISTS"});
  consume_words(tokens, {"IF", "EXISTS"});
  const bool has_parentheses = consume_words(tokens, {"ONLY"}) && consume_words(tokens, {"("});
  std::vector<std::string> parts = {decode_identifier(consume_token(tokens))};
  while (consume_words(tokens, {"."})) parts.push_back(decode_identifier(consume_token(tokens)));
  if (has_parentheses) consume_words(tokens, {")"});
  return parts;
}

}  // namespace nyala
