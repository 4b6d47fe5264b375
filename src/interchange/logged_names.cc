#include "interchange/logged_names.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_replace.h>

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

bool has_relation_name(std::string_view table_name, const std::string& relation_name) {
  return table_name == relation_name || table_name.ends_with('.' + relation_name);
}

std::string quote_identifier(std::string_view name) {
  return '"' + absl::StrReplaceAll(name, {{"\"", "\"\""}}) + '"';
}

/// True if `statements` have `relation_name` in quotes, at the position of a table's name.
bool has_quoted_name(std::string_view statements, const std::string& relation_name) {
  const std::string quoted_name = quote_identifier(relation_name);
  for (size_t offset = statements.find(quoted_name); offset != std::string_view::npos;
       offset = statements.find(quoted_name, offset + 1)) {
    if (statements.substr(offset + quoted_name.size()).starts_with('.')) continue;
    const auto prefix = absl::StripTrailingAsciiWhitespace(statements.substr(0, offset));
    for (const std::string_view token : {".", "TABLE", "NOT EXISTS", "RENAME TO"}) {
      if (absl::EndsWithIgnoreCase(prefix, token)) return true;
    }
  }
  return false;
}

/// True if the change that made `relation_name`, which has a dot, a suffix of the table's name gave
/// it as one identifier.
bool is_one_identifier(const pb::BackupManifest& manifest, uint64_t table_id,
                       const std::string& relation_name) {
  const auto had_name = [&](const pb::DdlEntry::AppliedChange& applied) {
    return !applied.change().has_create_table() &&
           has_relation_name(applied.change().table_name(), relation_name);
  };
  for (const pb::DdlEntry& entry : std::views::reverse(manifest.ddl_log())) {
    const auto naming = std::ranges::find_if(entry.changes(), [&](const auto& applied) {
      return applied.table().table_id() == table_id && !had_name(applied) &&
             has_relation_name(applied.table().name(), relation_name);
    });
    if (naming == entry.changes().end()) continue;
    if (entry.sql_payload().empty()) {
      const std::string& name = naming->table().name();
      return name.substr(name.find('.') + 1) == relation_name;
    }
    // A statement that drops or renames an earlier table also quotes its name.
    return std::none_of(entry.changes().begin(), naming, had_name) &&
           has_quoted_name(entry.sql_payload(), relation_name);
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
