#include "interchange/backup/logged_names.h"

#include <absl/strings/strip.h>

#include <algorithm>
#include <ranges>

#include "interchange/backup/sql_tokens.h"
#include "interchange/table_names.h"
#include "protocol/ddl_payload.h"

namespace nyala {
namespace {

using AppliedChange = pb::DdlEntry::AppliedChange;

/// Returns the words, in upper case, and the quoted identifiers, with their quotes, that precede
/// the first parenthesis, literal or operator of a statement.
std::vector<std::string> list_leading_tokens(std::string_view text) {
  std::vector<std::string> tokens = split_sql_tokens(text);
  std::erase(tokens, ".");
  tokens.erase(std::ranges::find_if_not(tokens, is_word_token), tokens.end());
  return tokens;
}

/// Returns the old and the new name of an ALTER TABLE ... RENAME TO, without their schema.
std::optional<std::pair<std::string, std::string>> parse_rename(const LoggedStatement& statement) {
  const std::vector<std::string> tokens = list_leading_tokens(statement.text);
  if (tokens.size() < 6 || tokens[1] != "TABLE" || tokens.end()[-3] != "RENAME")
    return std::nullopt;
  return std::pair(decode_identifier(tokens.end()[-4]), decode_identifier(tokens.back()));
}

/// Returns the name that `applied` assigns, if a RENAME TO made that change. A change of the schema
/// can have the same two table names.
std::optional<std::string> find_new_relation_name(const pb::DdlEntry& entry,
                                                  const AppliedChange& applied) {
  if (!applied.change().has_rename_table()) return std::nullopt;
  const auto statements = decode_statements(entry.sql_payload());
  if (!statements) return std::nullopt;
  for (const LoggedStatement& statement : *statements) {
    const auto names = parse_rename(statement);
    const auto is_result = [&](const AppliedChange& candidate) {
      std::string_view prefix = candidate.change().table_name();
      return names && absl::ConsumeSuffix(&prefix, names->first) &&
             (prefix.empty() || prefix.ends_with('.')) &&
             candidate.table().name() == std::string(prefix) + names->second;
    };
    if (names && is_result(applied) &&
        std::ranges::count_if(entry.changes(), is_result) ==
            std::ranges::count(*statements, names, parse_rename)) {
      return names->second;
    }
  }
  return std::nullopt;
}

/// True for a CREATE TABLE, or else an ALTER ... RENAME TO, that gives `relation_name`.
bool assigns_name(const LoggedStatement& statement, const std::string& relation_name,
                  bool is_creation) {
  if (!statement.text.contains(quote_identifier(relation_name))) return false;
  const std::vector<std::string> tokens = list_leading_tokens(statement.text);
  if (tokens.size() < 3 || tokens.back() != quote_identifier(relation_name)) return false;
  return is_creation ? tokens[0] == "CREATE" && std::ranges::contains(tokens, "TABLE")
                     : tokens[1] == "TABLE" && tokens.end()[-3] == "RENAME";
}

/// True if `relation_name`, which has a dot, is one identifier in the last change that renamed the
/// table, or made that text a suffix of its name.
bool is_one_identifier(const pb::BackupManifest& manifest, uint64_t table_id,
                       const std::string& relation_name) {
  const auto is_naming = [&](const AppliedChange& applied) {
    return has_relation_name(applied.table().name(), relation_name) &&
           (applied.change().has_create_table() ||
            !has_relation_name(applied.change().table_name(), relation_name));
  };
  for (const pb::DdlEntry& entry : std::views::reverse(manifest.ddl_log())) {
    const auto later_changes = std::ranges::find_last_if(entry.changes(), [&](const auto& applied) {
      return applied.table().table_id() == table_id &&
             (is_naming(applied) || find_new_relation_name(entry, applied));
    });
    if (later_changes.empty()) continue;
    const AppliedChange& naming = later_changes.front();
    if (const auto name = find_new_relation_name(entry, naming)) return *name == relation_name;
    if (entry.sql_payload().empty()) {
      const std::string& name = naming.table().name();
      return naming.table().sql_rules().details().schema_name().empty() &&
             name.substr(name.find('.') + 1) == relation_name;
    }
    // Statements do not refer to their changes, so each such change needs a statement.
    const bool is_creation = naming.change().has_create_table();
    const auto change_count = std::ranges::count_if(entry.changes(), [&](const auto& applied) {
      return is_naming(applied) && applied.change().has_create_table() == is_creation;
    });
    const auto statements = decode_statements(entry.sql_payload());
    return statements &&
           std::ranges::count_if(*statements, std::bind_back(assigns_name, relation_name,
                                                             is_creation)) == change_count;
  }
  return false;
}

}  // namespace

std::optional<std::string> find_logged_schema_name(const pb::BackupManifest& manifest,
                                                   const pb::TableDefinition& table) {
  const std::string& name = table.name();
  if (!name.contains('.')) return std::nullopt;
  size_t offset = 0;
  while (name.find('.', offset) != std::string::npos &&
         !is_one_identifier(manifest, table.table_id(), name.substr(offset))) {
    offset = name.find('.', offset) + 1;
  }
  if (offset == 0) return "public";
  const std::string schema_name = name.substr(0, offset - 1);
  const auto quotes_schema = [&](const pb::DdlEntry& entry) {
    return entry.sql_payload().contains(quote_identifier(schema_name));
  };
  if (!schema_name.contains('.') || std::ranges::none_of(manifest.ddl_log(), quotes_schema))
    return std::nullopt;
  return schema_name;
}

}  // namespace nyala
