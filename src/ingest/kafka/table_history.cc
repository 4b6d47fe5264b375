#include "ingest/kafka/table_history.h"

#include <ranges>

#include "client/restored_log.h"
#include "interchange/backup/backup_manifest.h"
#include "protocol/catalog_read_methods.h"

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
  ASSIGN_OR_RETURN(const std::vector<pb::DdlEntry> entries,
                   sink.retry_operation([&] { return read_table_changes(sink.get_client()); }));
  TableHistory history;
  for (size_t index = 0; index < entries.size(); ++index) {
    for (const pb::DdlEntry::AppliedChange& applied : entries[index].changes())
      history.add_change(applied, index);
  }
  return history;
}

void TableHistory::add_change(const pb::DdlEntry::AppliedChange& applied, size_t entry_index) {
  const pb::TableChange& change = applied.change();
  if (!change.has_create_table() && !change.has_rename_table() && !change.has_drop_table()) return;
  const uint64_t id = applied.table().table_id();
  TableRecord*& table = tables_[id];
  if (table == nullptr) {
    table = records_.emplace_back(std::make_unique<TableRecord>(entry_index)).get();
    table->ids = {id};
  }
  if (change.has_drop_table()) {
    if (table->ids.back() == id) table->removal_index = entry_index;
    return;
  }
  const std::string& name =
      change.has_rename_table() ? change.rename_table() : applied.table().name();
  // The name of a staging table has the backup's snapshot, and then the table's former ID.
  if (change.create_table().is_staging() && table->backup_id.empty())
    table->backup_id = name.substr(0, name.rfind('_'));
  TableRecord*& holder = holders_[name];
  if (holder != nullptr && holder != table && change.create_table().is_rewrite() &&
      holder->removal_index >= entry_index) {
    // A restored log has the rewrites that preceded the backup.
    if (!table->backup_id.empty()) holder->backup_id = table->backup_id;
    holder->ids.push_back(id);
    table = holder;
  }
  // A restore's entry drops its staging table, and creates it again under its final name.
  table->removal_index = SIZE_MAX;
  table->names.insert(name);
  const TableRecord* const previous = std::exchange(holder, table);
  if (previous == table) return;
  table->is_recreated = previous != nullptr && change.has_create_table();
  if (previous != nullptr && change.has_rename_table() &&
      previous->removal_index >= table->creation_index) {
    table->predecessor = previous;
  }
}

auto TableHistory::find_table(uint64_t table_id) const -> const TableRecord* {
  const auto entry = tables_.find(table_id);
  return entry == tables_.end() ? nullptr : entry->second;
}

bool TableHistory::is_successor(const TableRecord& table, const TableRecord& previous) {
  // Two tables that have swapped their names are each other's predecessors.
  std::set<const TableRecord*> visited_records;
  for (const TableRecord* record = &table; record != &previous; record = record->predecessor) {
    if (!record->backup_id.empty() || record->is_recreated) return false;
    if (record->predecessor == nullptr || !visited_records.insert(record).second)
      return record->creation_index <= previous.removal_index;
  }
  return true;
}

bool TableHistory::is_successor(uint64_t table_id, uint64_t previous_id) const {
  const TableRecord* const table = find_table(table_id);
  const TableRecord* const previous = find_table(previous_id);
  return table != nullptr && previous != nullptr && is_successor(*table, *previous);
}

bool TableHistory::has_same_backup(uint64_t table_id, uint64_t other_id) const {
  const TableRecord* const table = find_table(table_id);
  const TableRecord* const other = find_table(other_id);
  if (table == nullptr || other == nullptr || other->backup_id.empty()) return false;
  return std::ranges::any_of(tables_ | std::views::values, [&](const TableRecord* restored) {
    return restored->backup_id == other->backup_id &&
           std::ranges::find_first_of(restored->names, table->names) != restored->names.end() &&
           is_successor(*table, *restored);
  });
}

std::vector<uint64_t> TableHistory::list_ids(uint64_t table_id) const {
  const TableRecord* const table = find_table(table_id);
  return table == nullptr ? std::vector{table_id} : table->ids;
}

std::set<std::string> TableHistory::list_names(uint64_t table_id) const {
  const TableRecord* const table = find_table(table_id);
  return table == nullptr ? std::set<std::string>() : table->names;
}

}  // namespace nyala
