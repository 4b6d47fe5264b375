// The tokens of the statements in a backup's DDL log, which PostgreSQL has already accepted.
#pragma once

#include <initializer_list>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "interchange/sql_quoting.h"

namespace nyala {

/// Returns words and numbers in upper case, quoted identifiers with their quotes, one apostrophe
/// for each string literal, and every other character alone. Omits comments.
std::vector<std::string> split_sql_tokens(std::string_view text);

/// True for a word, a number and a quoted identifier.
bool is_word_token(std::string_view token);

/// Returns the name that a word or a quoted identifier denotes.
std::string decode_identifier(std::string_view token);

using Tokens = std::span<const std::string>;

/// Returns an empty string at the end.
std::string consume_token(Tokens& tokens);
/// Consumes nothing and returns false unless `tokens` start with `words`.
bool consume_words(Tokens& tokens, std::initializer_list<std::string_view> words);
/// Consumes IF [NOT] EXISTS, ONLY and a qualified name, and returns the name's decoded parts.
std::vector<std::string> consume_qualified_name(Tokens& tokens);

}  // namespace nyala
