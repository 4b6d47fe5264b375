#include "interchange/logged_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/strip.h>

#include <algorithm>
#include <ranges>

#include "protocol/ddl_payload.h"

namespace nyala {
namespace {

using AppliedChange = pb::DdlEntry::AppliedChange;

bool has_relation_name(std::string_view table_name, const std::string& relation_name) {
  return table_name == relation_name || table_name.ends_with('.' + relation_name);
}

std::string quote_identifier(std::string_view name) {
  return '"' + absl::StrReplaceAll(name, {{"\"", "\"\""}}) + '"';
}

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

/// Returns the words, in upper case, and the quoted identifiers, with their quotes, that precede
/// the first parenthesis, literal or operator of a statement.
std::vector<std::string> list_leading_tokens(std::string_view text) {
  const auto is_word_byte = [](char byte) {
    return absl::ascii_isalnum(byte) || !absl::ascii_isascii(byte) || byte == '_' || byte == '$';
  };
  std::vector<std::string> tokens;
  while (true) {
    skip_spaces_and_comments(text);
    if (absl::ConsumePrefix(&text, ".")) continue;
    size_t size = std::ranges::find_if_not(text, is_word_byte) - text.begin();
    const bool is_word = size > 0;
    while (!is_word && text.substr(size).starts_with('"'))
      size = std::min(text.find('"', size + 1), text.size() - 1) + 1;
    if (size == 0) return tokens;
    std::string& token = tokens.emplace_back(text.substr(0, size));
    if (is_word) absl::AsciiStrToUpper(&token);
    text.remove_prefix(size);
  }
}

/// True for a CREATE TABLE, or else an ALTER ... RENAME TO, that gives `relation_name`.
bool assigns_name(const LoggedStatement& statement, const std::string& relation_name,
                  bool is_creation) {
  const std::vector<std::string> tokens = list_leading_tokens(statement.text);
  if (tokens.size() < 3 || tokens.back() != quote_identifier(relation_name)) return false;
  return is_creation ? tokens[0] == "CREATE" && std::ranges::contains(tokens, "TABLE")
                     : tokens[1] == "TABLE" && tokens.end()[-3] == "RENAME";
}

/// True if the last change that made `relation_name`, which has a dot, a suffix of the table's name
/// gave it as one identifier.
bool is_one_identifier(const pb::BackupManifest& manifest, uint64_t table_id,
                       const std::string& relation_name) {
  const auto is_naming = [&](const AppliedChange& applied) {
    return has_relation_name(applied.table().name(), relation_name) &&
           (applied.change().has_create_table() ||
            !has_relation_name(applied.change().table_name(), relation_name));
  };
  for (const pb::DdlEntry& entry : std::views::reverse(manifest.ddl_log())) {
    const auto later_changes = std::ranges::find_last_if(entry.changes(), [&](const auto& applied) {
      return applied.table().table_id() == table_id && is_naming(applied);
    });
    if (later_changes.empty()) continue;
    const AppliedChange& naming = later_changes.front();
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
