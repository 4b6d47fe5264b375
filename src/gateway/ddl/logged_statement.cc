#include "gateway/ddl/logged_statement.h"

#include <algorithm>
#include <ranges>

#include "gateway/context/statement_context.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/log_quota.h"
#include "gateway/ddl/statement/statement_text.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"

extern "C" {
#include <access/xact.h>
#include <catalog/pg_authid_d.h>
#include <libpq/crypt.h>
#include <parser/scanner.h>
#include <utils/acl.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

/// The settings that change how DDL is parsed or what it does, with their standard values.
constexpr std::pair<const char*, const char*> kLoggedSettings[] = {
    {"DateStyle", "ISO, MDY"},
    {"IntervalStyle", "postgres"},
    {"TimeZone", "UTC"},
    {"array_nulls", "on"},
    {"backslash_quote", "safe_encoding"},
    {"createrole_self_grant", ""},
    {"search_path", "pg_catalog"},
    {"standard_conforming_strings", "on"},
    {"timezone_abbreviations", "Default"},
    {"transform_null_equals", "off"}};

/// More of them, which an entry has only if they differ from these values. Some change the result
/// of a function that PostgreSQL calls immutable, and so the default of a new column.
constexpr std::pair<const char*, const char*> kRarelyChangedSettings[] = {
    {"allow_system_table_mods", "off"},
    {"bytea_output", "hex"},
    {"default_toast_compression", "pglz"},
    {"extra_float_digits", "1"},
    {"lc_monetary", "C"},
    {"quote_all_identifiers", "off"},
    {"xmlbinary", "base64"},
    {"xmloption", "content"}};

/// Token numbers, which parser/scanner.h documents as fixed.
constexpr int kStringLiteralToken = 261;
constexpr int kFirstKeywordToken = 275;

struct TextRange {
  int begin = -1;
  int end = -1;
};

/// Returns the string literal after the keywords at `offset`, with the white space that follows it.
TextRange find_string_literal(const char* text, int offset) {
  core_yy_extra_type scanner_state;
  const core_yyscan_t scanner =
      scanner_init(text + offset, &scanner_state, &ScanKeywords, ScanKeywordTokens);
  core_YYSTYPE value;
  TextRange range;
  int token = core_yylex(&value, &range.begin, scanner);
  while (token >= kFirstKeywordToken) token = core_yylex(&value, &range.begin, scanner);
  if (token != kStringLiteralToken) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("a role option with Unicode escapes is not supported"));
  }
  if (core_yylex(&value, &range.end, scanner) == 0) range.end = strlen(text + offset);
  scanner_finish(scanner);
  return {range.begin + offset, range.end + offset};
}

/// Returns the string that replaces the argument of a role option, or nullptr.
char* resolve_role_option(const DefElem* option, const char* role_name) {
  if (option->arg == nullptr || !IsA(option->arg, String) || *strVal(option->arg) == '\0')
    return nullptr;
  const std::string_view name = option->defname;
  if (name == "password")
    return encrypt_password(PASSWORD_TYPE_SCRAM_SHA_256, role_name, strVal(option->arg));
  if (name != "validUntil") return nullptr;
  const Datum time = DirectFunctionCall3(timestamptz_in, CStringGetDatum(strVal(option->arg)),
                                         ObjectIdGetDatum(InvalidOid), Int32GetDatum(-1));
  return pstrdup(timestamptz_to_str(DatumGetTimestampTz(time)));
}

/// `text_offset` is the position of `text` in the string that was parsed.
void resolve_role_options(Node* statement, std::string& text, int text_offset) {
  List* options = NIL;
  const char* role_name = nullptr;
  if (IsA(statement, CreateRoleStmt)) {
    options = castNode(CreateRoleStmt, statement)->options;
    role_name = castNode(CreateRoleStmt, statement)->role;
  } else if (IsA(statement, AlterRoleStmt)) {
    options = castNode(AlterRoleStmt, statement)->options;
    role_name =
        pg_call([&] { return get_rolespec_name(castNode(AlterRoleStmt, statement)->role); });
  }
  // In reverse, so that a replacement does not move the remaining options.
  for (int index = list_length(options) - 1; index >= 0; --index) {
    const DefElem* option = list_nth_node(DefElem, options, index);
    char* replacement = pg_call([&] { return resolve_role_option(option, role_name); });
    if (replacement == nullptr) continue;
    strVal(option->arg) = replacement;
    const TextRange literal =
        pg_call([&] { return find_string_literal(text.c_str(), option->location - text_offset); });
    text.replace(literal.begin, literal.end - literal.begin,
                 ' ' + quote_sql_literal(replacement) + ' ');
  }
}

/// Throws if the replay of `logged` would reject `setting`, or store another value.
void check_stored_setting(const VariableSetStmt* setting, const LoggedStatement& logged) {
  if (setting->kind != VAR_SET_VALUE && setting->kind != VAR_SET_CURRENT) return;
  // PostgreSQL accepts only the running transaction's own level.
  if (pg_strcasecmp(setting->name, "transaction_isolation") == 0) {
    throw_unsupported("transaction_isolation cannot be stored",
                      "Set default_transaction_isolation.");
  }
  const auto has_current_value = [&](const std::pair<std::string, std::string>& entry) {
    return pg_strcasecmp(entry.first.c_str(), setting->name) == 0 &&
           entry.second == get_setting(setting->name);
  };
  if (setting->kind == VAR_SET_VALUE || std::ranges::any_of(logged.settings, has_current_value)) {
    return;
  }
  throw_unsupported(fmt::format("SET {} FROM CURRENT is not supported by Nyala", setting->name),
                    "Other gateways do not know this session's value. Use SET name = value.");
}

void assume_logged_roles(const LoggedStatement& statement) {
  const Oid session_role_id = get_role_oid(statement.session_role.c_str(), false);
  SetSessionAuthorization(session_role_id, superuser_arg(session_role_id));
  // The flag keeps any function that the statement calls from changing the role.
  SetUserIdAndSecContext(get_role_oid(statement.current_role.c_str(), false),
                         SECURITY_LOCAL_USERID_CHANGE);
}

}  // namespace

std::vector<const VariableSetStmt*> list_stored_settings(Node* statement) {
  List* options = NIL;
  switch (nodeTag(statement)) {
    case T_AlterDatabaseSetStmt:
      return {castNode(AlterDatabaseSetStmt, statement)->setstmt};
    case T_AlterRoleSetStmt:
      return {castNode(AlterRoleSetStmt, statement)->setstmt};
    case T_AlterFunctionStmt:
      options = castNode(AlterFunctionStmt, statement)->actions;
      break;
    case T_CreateFunctionStmt:
      options = castNode(CreateFunctionStmt, statement)->options;
      break;
    default:
      break;
  }
  std::vector<const VariableSetStmt*> settings;
  foreach_node(DefElem, option, options) {
    if (option->arg != nullptr && IsA(option->arg, VariableSetStmt))
      settings.push_back(castNode(VariableSetStmt, option->arg));
  }
  return settings;
}

LoggedStatement capture_statement(PlannedStmt* statement, const char* query_string) {
  const int offset = std::max(statement->stmt_location, 0);
  LoggedStatement logged{
      .text = get_statement_text(statement, query_string),
      .current_role = pg_call([] { return GetUserNameFromId(GetUserId(), false); }),
      .session_role = pg_call([] { return GetUserNameFromId(GetSessionUserId(), false); }),
      .transaction_start_time = GetCurrentTransactionStartTimestamp(),
      .statement_id = generate_request_id()};
  get_mutable_statement_context().ddl.statement_id = logged.statement_id;
  const std::optional<LexerSettings> lexer_settings =
      find_lexer_settings(logged.text, statement->utilityStmt);
  if (!lexer_settings) throw_unsupported("other gateways would parse this statement differently");
  run_with_local_settings([&] {
    set_lexer_settings(*lexer_settings);
    resolve_role_options(statement->utilityStmt, logged.text, offset);
    for (const char* name : kLoggedSettings | std::views::keys)
      logged.settings.emplace_back(name, get_setting(name));
  });
  for (const VariableSetStmt* setting : list_stored_settings(statement->utilityStmt)) {
    check_stored_setting(setting, logged);
  }
  for (const auto& [name, usual_value] : kRarelyChangedSettings) {
    if (get_setting(name) != usual_value) logged.settings.emplace_back(name, get_setting(name));
  }
  return logged;
}

void replay_statement(const LoggedStatement& statement) {
  run_with_local_settings([&] {
    for (const auto& [name, value] : kRarelyChangedSettings) set_setting(name, value);
    for (const auto& [name, value] : statement.settings) set_setting(name, value);
    set_setting("check_function_bodies", "off");
    // Up to version 0.3.0, the log has the settings from the execution, and not from the parsing.
    const std::optional<LexerSettings> lexer_settings =
        find_lexer_settings(statement.text, nullptr);
    if (!lexer_settings) {
      throw SqlError{.sqlstate = ERRCODE_SYNTAX_ERROR, .message = "the text is not one statement"};
    }
    set_lexer_settings(*lexer_settings);
    if (statement.transaction_start_time != 0) {
      // PostgreSQL has no other setter for the transaction's time. This one assigns two variables.
      SetParallelStartTimestamps(statement.transaction_start_time,
                                 GetCurrentStatementStartTimestamp());
    }
    pg_call([&] { assume_logged_roles(statement); });
    const NestedContext context;
    context->ddl.statement_id = statement.statement_id;
    context->ddl.replayed_statement = &statement;
    if (has_log_quota()) charge_log_quota(statement);
    execute_sql(statement.text);
  });
}

void run_with_standard_settings(const std::function<void()>& function) {
  run_with_local_settings([&] {
    for (const auto& [name, value] : kRarelyChangedSettings) set_setting(name, value);
    for (const auto& [name, value] : kLoggedSettings) set_setting(name, value);
    function();
  });
}

void allow_stored_roles(Node* statement) {
  if (!list_stored_settings(statement).empty()) SetUserIdAndSecContext(GetUserId(), 0);
}

uint64_t get_statement_id() { return get_statement_context().ddl.statement_id; }

const LoggedStatement* get_replayed_statement() {
  return get_statement_context().ddl.replayed_statement;
}

void restore_worker_role() {
  pg_call([] {
    SetUserIdAndSecContext(BOOTSTRAP_SUPERUSERID, 0);
    SetSessionAuthorization(BOOTSTRAP_SUPERUSERID, true);
  });
}

}  // namespace nyala
