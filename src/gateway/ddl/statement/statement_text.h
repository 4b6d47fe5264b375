// Parses the text of a DDL statement again. PostgreSQL parses a query string, a function or a
// prepared statement before it runs any of it, so the settings may have changed since. Requires C++
// mode and a transaction.
#pragma once

#include <functional>
#include <optional>
#include <string>

#include "gateway/postgres.h"

namespace nyala {

/// The values of the settings that decide where a string literal ends, and what it means.
struct LexerSettings {
  std::string standard_conforming_strings = "on";
  std::string backslash_quote = "on";
};

LexerSettings get_lexer_settings();
/// Call it inside run_with_local_settings.
void set_lexer_settings(const LexerSettings& settings);

/// Returns nullptr unless `text` is exactly one statement.
Node* parse_single_statement(const std::string& text, const LexerSettings& settings);

/// Returns settings under which `text` is one statement, equal to `expected` unless that is null.
/// Prefers the current ones.
std::optional<LexerSettings> find_lexer_settings(const std::string& text, const Node* expected);

/// Returns the part of `query_string` that is `statement`.
std::string get_statement_text(const PlannedStmt* statement, const char* query_string);

}  // namespace nyala
