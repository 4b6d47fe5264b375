#include "gateway/ddl/statement/statement_text.h"

#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <parser/parser.h>
}

namespace nyala {

LexerSettings get_lexer_settings() {
  return {get_setting("standard_conforming_strings"), get_setting("backslash_quote")};
}

void set_lexer_settings(const LexerSettings& settings) {
  set_setting("standard_conforming_strings", settings.standard_conforming_strings);
  set_setting("backslash_quote", settings.backslash_quote);
  // The client has received the lexer's notices already.
  set_setting("client_min_messages", "error");
}

Node* parse_single_statement(const std::string& text, const LexerSettings& settings) {
  List* statements = NIL;
  catch_permanent_error([&] {
    run_with_local_settings([&] {
      set_lexer_settings(settings);
      statements = pg_call([&] { return raw_parser(text.c_str(), RAW_PARSE_DEFAULT); });
    });
  });
  return list_length(statements) == 1 ? linitial_node(RawStmt, statements)->stmt : nullptr;
}

std::optional<LexerSettings> find_lexer_settings(const std::string& text, const Node* expected) {
  const LexerSettings current = get_lexer_settings();
  if (!text.contains('\\') && !text.contains("&'")) return current;
  for (const LexerSettings& settings :
       {current, LexerSettings{current.standard_conforming_strings},
        LexerSettings{current.standard_conforming_strings == "on" ? "off" : "on"}}) {
    const Node* actual = parse_single_statement(text, settings);
    if (actual != nullptr &&
        (expected == nullptr || pg_call([&] { return equal(expected, actual); }))) {
      return settings;
    }
  }
  return std::nullopt;
}

std::string get_statement_text(const PlannedStmt* statement, const char* query_string) {
  const size_t length = statement->stmt_len > 0 ? statement->stmt_len : std::string_view::npos;
  return std::string(
      std::string_view(query_string).substr(std::max(statement->stmt_location, 0), length));
}

}  // namespace nyala
