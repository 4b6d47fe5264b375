#include "interchange/backup/logged_row_security.h"

#include <absl/strings/match.h>

#include <map>
#include <set>

#include "interchange/backup/sql_tokens.h"
#include "interchange/table_names.h"
#include "protocol/ddl_payload.h"
#include "protocol/sql_rules_message.h"

namespace nyala {
namespace {

using TableIds = std::set<uint64_t>;
/// Every name that each table has before, during or after one entry.
using TableNames = std::multimap<uint64_t, std::string>;

struct RowSecurityState {
  TableIds enabled_ids;
  TableIds forced_ids;
};

bool records_row_security(const pb::TableDefinition& table) {
  return has_row_security_flag(table.sql_rules());
}

/// After an upgrade, the definitions lack the flags until the first gateway has started.
bool has_recorded_flags(const pb::BackupManifest& manifest) {
  return std::ranges::any_of(manifest.tables(), records_row_security,
                             &pb::BackupManifest::Table::definition) ||
         std::ranges::any_of(manifest.ddl_log(), [](const pb::DdlEntry& entry) {
           return std::ranges::any_of(entry.changes(), records_row_security,
                                      &pb::DdlEntry::AppliedChange::table);
         });
}

/// Consumes a name, and returns the tables that it may mean.
TableIds consume_table_name(Tokens& tokens, const TableNames& table_names) {
  const std::vector<std::string> parts = consume_qualified_name(tokens);
  // Neither the escapes of U&"..." nor the truncation of long names is reproduced.
  const bool is_name_unknown =
      consume_words(tokens, {"&"}) || std::ranges::any_of(parts, [](const auto& part) {
        return part.size() > kMaxIdentifierBytes;
      });
  TableIds ids;
  for (const auto& [id, name] : table_names) {
    if (is_name_unknown ||
        (parts.size() == 1 ? has_relation_name(name, parts[0])
                           : name == join_table_name(parts.end()[-2], parts.back()))) {
      ids.insert(id);
    }
  }
  return ids;
}

void apply_statement(Tokens tokens, const TableNames& table_names, RowSecurityState& state) {
  if (!consume_words(tokens, {"ALTER", "TABLE"})) return;
  const bool may_be_skipped = consume_words(tokens, {"IF", "EXISTS"});
  const TableIds ids = consume_table_name(tokens, table_names);
  const auto remove_table = [&](TableIds& restricted_ids) {
    if (ids.size() == 1 && !may_be_skipped) restricted_ids.erase(*ids.begin());
  };
  while (!tokens.empty()) {
    if (consume_words(tokens, {"ENABLE", "ROW", "LEVEL"})) {
      state.enabled_ids.insert_range(ids);
    } else if (consume_words(tokens, {"FORCE", "ROW", "LEVEL"})) {
      state.forced_ids.insert_range(ids);
    } else if (consume_words(tokens, {"DISABLE", "ROW", "LEVEL"})) {
      remove_table(state.enabled_ids);
    } else if (consume_words(tokens, {"NO", "FORCE", "ROW", "LEVEL"})) {
      remove_table(state.forced_ids);
    } else {
      consume_token(tokens);
    }
  }
}

RowSecurityState replay_row_security(const pb::BackupManifest& manifest) {
  RowSecurityState state;
  TableNames table_names;
  for (const pb::DdlEntry& entry : manifest.ddl_log()) {
    for (const auto& applied : entry.changes())
      table_names.emplace(applied.table().table_id(), applied.table().name());
    // The entry of a native client has no payload.
    if (const auto statements = decode_statements(entry.sql_payload())) {
      for (const LoggedStatement& statement : *statements) {
        if (absl::StrContainsIgnoreCase(statement.text, "security"))
          apply_statement(split_sql_tokens(statement.text), table_names, state);
      }
    }
    for (const auto& applied : entry.changes()) {
      table_names.erase(applied.table().table_id());
      if (!applied.change().has_drop_table())
        table_names.emplace(applied.table().table_id(), applied.table().name());
    }
  }
  return state;
}

}  // namespace

pb::BackupManifest add_logged_row_security(pb::BackupManifest manifest) {
  if (has_recorded_flags(manifest)) return manifest;
  const RowSecurityState state = replay_row_security(manifest);
  for (pb::BackupManifest::Table& table : *manifest.mutable_tables()) {
    pb::TableDefinition& definition = *table.mutable_definition();
    if (state.enabled_ids.contains(definition.table_id()))
      definition.mutable_sql_rules()->mutable_details()->set_has_row_security(true);
    if (state.forced_ids.contains(definition.table_id()))
      definition.mutable_sql_rules()->mutable_details()->set_forces_row_security(true);
  }
  return manifest;
}

}  // namespace nyala
