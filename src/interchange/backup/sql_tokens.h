// The tokens of the statements in a backup's DDL log, which PostgreSQL has already accepted.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace nyala {

/// Returns words and numbers in upper case, quoted identifiers with their quotes, one apostrophe
/// for each string literal, and every other character alone. Omits comments.
std::vector<std::string> split_sql_tokens(std::string_view text);

/// True for a word, a number and a quoted identifier.
bool is_word_token(std::string_view token);

/// Returns the name that a word or a quoted identifier denotes.
std::string decode_identifier(std::string_view token);

}  // namespace nyala
