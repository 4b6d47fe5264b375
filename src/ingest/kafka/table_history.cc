#include "ingest/kafka/table_history.h"

#include <ranges>

#include "client/restored_log.h"
#include "interchange/backup/backup_manifest.h"
#include "protocol/table_change_methods.h"

namespace nyala {
namespace {

/// Returns the entries of the DDL log, with each restore replaced by its nested entries.
Result<std::vector<pb::DdlEntry>> read_table_changes(BlockingClient& client) {
  std::vector<pb::DdlEntry> entries;
  std::map<uint64_t, pb::DdlEntry> parts_by_position;
  pb::ReadDdlLogRequest request;
  while (true) {
    ASSIGN_OR_RETURN(const pb::ReadDdlLogResponse response,
                     call_master(client, kReadTableChangesMethod, request, kCatalogTimeout));
    for (const pb::DdlEntry& entry : response.entries()) {
      request.set_after_position(entry.position());
      if (is_restored_part(entry)) {
        parts_by_position[entry.position()] = entry.restored_entries(0);
        continue;
      }
      if (entry.restored_entries().empty() && !entry.is_staging()) entries.push_back(entry);
      for (const pb::DdlEntry& restored : entry.restored_entries()) {
        if (restored.is_placeholder()) {
          entries.append_range(parts_by_position[restored.position()].restored_entries());
        } else {
          entries.push_back(restored);
        }
      }
    }
    if (request.after_position() >= response.last_position()) return entries;
  }
}

}  // namespace

Result<TableHistory> TableHistory::fetch_history(ChangeSink& sink) {
  if (!sink.is_feature_enabled(Feature::kTableChangeReads)) return TableHistory();
  ASSIGN_OR_RETURN(const std::vector<pb::DdlEntry> entries,
                   sink.retry_operation([&] { return read_table_changes(sink.get_client()); }));
  TableHistory history;
  std::map<std::string, uint64_t> ids_by_name;
  for (size_t index = 0; index < entries.size(); ++index) {
    for (const pb::DdlEntry::AppliedChange& applied : entries[index].changes()) {
      const pb::TableChange& change = applied.change();
      const uint64_t id = applied.table().table_id();
      if (!change.has_create_table() && !change.has_rename_table() && !change.has_drop_table())
        continue;
      TableRecord& table = history.tables_.try_emplace(id, index).first->second;
      // A restore's entry drops its staging table, and creates it again under its final name.
      table.removal_index = change.has_drop_table() ? index : SIZE_MAX;
      if (change.has_drop_table()) continue;
      const std::string& name =
          change.has_rename_table() ? change.rename_table() : applied.table().name();
      // The name of a staging table has the backup's snapshot, and then the table's former ID.
      if (change.create_table().is_staging() && table.backup_id.empty())
        table.backup_id = name.substr(0, name.rfind('_'));
      table.names.insert(name);
      const uint64_t holder_id = std::exchange(ids_by_name[name], id);
      if (holder_id != id) table.is_recreated = holder_id != 0 && change.has_create_table();
      if (change.has_rename_table()) {
        for (const uint64_t former_id : history.list_ids(id))
          history.tables_.at(former_id).is_recreated = false;
      }
      if (holder_id == 0 || holder_id == id || table.is_rewrite ||
          history.tables_.at(holder_id).removal_index < table.creation_index) {
        continue;
      }
      table.predecessor_id = holder_id;
      table.is_rewrite = change.create_table().is_rewrite();
    }
  }
  return history;
}

bool TableHistory::is_successor(uint64_t table_id, uint64_t previous_id) const {
  if (!tables_.contains(table_id) || !tables_.contains(previous_id)) return false;
  // Two tables that have swapped their names are each other's predecessors.
  for (std::set<uint64_t> visited_ids; table_id != previous_id;) {
    const TableRecord& table = tables_.at(table_id);
    if (!table.backup_id.empty() || (table.is_recreated && !table.is_rewrite)) return false;
    if (table.predecessor_id == 0 || !visited_ids.insert(table_id).second)
      return table.creation_index <= tables_.at(previous_id).removal_index;
    table_id = table.predecessor_id;
  }
  return true;
}

bool TableHistory::has_same_origin(uint64_t table_id, uint64_t other_id) const {
  std::string backup_id;
  for (const uint64_t id : list_ids(other_id)) {
    if (backup_id.empty() && tables_.contains(id)) backup_id = tables_.at(id).backup_id;
  }
  if (backup_id.empty()) return true;
  const std::set<std::string> names = list_names(table_id);
  return std::ranges::any_of(tables_, [&](const auto& entry) {
    const auto& [id, table] = entry;
    return table.backup_id == backup_id &&
           std::ranges::find_first_of(table.names, names) != table.names.end() &&
           is_successor(table_id, id);
  });
}

std::vector<uint64_t> TableHistory::list_ids(uint64_t table_id) const {
  std::vector<uint64_t> ids = {table_id};
  while (tables_.contains(ids.back()) && tables_.at(ids.back()).is_rewrite &&
         !std::ranges::contains(ids, tables_.at(ids.back()).predecessor_id)) {
    ids.push_back(tables_.at(ids.back()).predecessor_id);
  }
  return ids;
}

std::set<std::string> TableHistory::list_names(uint64_t table_id) const {
  std::set<std::string> names;
  for (const uint64_t id : list_ids(table_id)) {
    if (tables_.contains(id)) names.insert_range(tables_.at(id).names);
  }
  return names;
}

}  // namespace nyala
