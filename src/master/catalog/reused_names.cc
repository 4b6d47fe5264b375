#include "master/catalog/reused_names.h"

#include <ranges>
#include <utility>

namespace nyala {
namespace {

void record_rename(ReusedNames::NameHistory& history, const std::string& old_name,
                   const std::string& new_name) {
  history.push_back(old_name);
  std::erase(history, new_name);
}

void record_column_rename(std::map<std::string, ReusedNames::NameHistory>& histories,
                          const pb::RenameColumn& rename) {
  ReusedNames::NameHistory history = std::move(histories[rename.name()]);
  histories.erase(rename.name());
  record_rename(history, rename.name(), rename.new_name());
  histories[rename.new_name()] = std::move(history);
}

}  // namespace

std::set<TableId> ReusedNames::add_entry(const pb::DdlEntry& entry) {
  std::set<TableId> outdated_ids;
  for (const pb::DdlEntry::AppliedChange& applied : entry.changes()) {
    const pb::TableChange& change = applied.change();
    const TableId table_id{change.table_id()};
    const auto check_column_name = [&](const std::string& name) {
      if (!tables_[table_id].former_column_names.contains(name)) return;
      tables_[table_id].reuse_position = entry.position();
      outdated_ids.insert(table_id);
    };
    switch (change.change_case()) {
      case pb::TableChange::kCreateTable:
        // It has an earliest_snapshot instead of a reuse_position.
        take_table_name(table_id, change.table_name(), entry.position(), outdated_ids);
        break;
      case pb::TableChange::kRenameTable:
        take_table_name(table_id, change.rename_table(), entry.position(), outdated_ids);
        tables_[table_id].lost_names.erase(change.rename_table());
        record_rename(tables_[table_id].history, change.table_name(), change.rename_table());
        for (const auto& [other_id, position] : former_table_names_[change.rename_table()]) {
          uint64_t& reuse_position = tables_[table_id].reuse_position;
          if (other_id != table_id) reuse_position = std::max(reuse_position, position);
        }
        former_table_names_[change.table_name()][table_id] = entry.position();
        break;
      case pb::TableChange::kDropTable:
        former_table_names_[change.table_name()] = {{table_id, entry.position()}};
        tables_.erase(table_id);
        outdated_ids.erase(table_id);
        break;
      case pb::TableChange::kAddColumn:
        check_column_name(change.add_column().name());
        break;
      case pb::TableChange::kRenameColumn:
        check_column_name(change.rename_column().new_name());
        tables_[table_id].former_column_names.insert(change.rename_column().name());
        record_column_rename(tables_[table_id].column_histories, change.rename_column());
        break;
      case pb::TableChange::kDropColumn:
        tables_[table_id].former_column_names.insert(change.drop_column());
        tables_[table_id].column_histories.erase(change.drop_column());
        break;
      case pb::TableChange::kSetSqlRules:
        if (update_enum_labels(table_id, change.set_sql_rules(), entry.position()))
          outdated_ids.insert(table_id);
        break;
      default:
        break;
    }
  }
  return outdated_ids;
}

void ReusedNames::take_table_name(TableId table_id, const std::string& name, uint64_t position,
                                  std::set<TableId>& outdated_ids) {
  const auto owners = former_table_names_.find(name);
  if (owners == former_table_names_.end()) return;
  for (const TableId owner_id : owners->second | std::views::keys) {
    const auto owner = tables_.find(owner_id);
    if (owner_id != table_id && owner != tables_.end() &&
        owner->second.lost_names.try_emplace(name, position).second) {
      outdated_ids.insert(owner_id);
    }
  }
}

bool ReusedNames::update_enum_labels(TableId table_id, const pb::SqlRules& rules,
                                     uint64_t position) {
  EnumLabels labels;
  for (const pb::SqlRules::Check& check : rules.checks()) {
    for (const pb::SqlRules::EnumValue& value : check.enum_values()) {
      for (const uint32_t column_id : check.column_ids())
        labels[column_id][value.stored_text()] = value.label();
    }
  }
  if (labels.empty() && !tables_.contains(table_id)) return false;
  TableNames& table = tables_[table_id];
  bool has_reused_label = false;
  for (const auto& [column_id, column_labels] : labels) {
    for (const auto& [stored_text, label] : column_labels) {
      std::string& last_text =
          table.stored_texts.try_emplace({column_id, label}, stored_text).first->second;
      has_reused_label |= std::exchange(last_text, stored_text) != stored_text;
    }
    const auto previous = table.enum_labels.find(column_id);
    if (previous == table.enum_labels.end()) continue;
    for (const auto& [stored_text, label] : column_labels) {
      const auto former = previous->second.find(stored_text);
      if (former != previous->second.end() && former->second != label)
        table.enum_rename_position = position;
    }
  }
  table.enum_labels = std::move(labels);
  return has_reused_label || table.enum_rename_position == position;
}

std::map<std::string, uint64_t> ReusedNames::list_lost_names(TableId table_id) const {
  const auto table = tables_.find(table_id);
  if (table == tables_.end()) return {};
  std::map<std::string, uint64_t> lost_names = table->second.lost_names;
  uint64_t first_position = UINT64_MAX;
  for (const std::string& name : table->second.history | std::views::reverse) {
    if (const auto lost = lost_names.find(name); lost != lost_names.end())
      first_position = std::min(first_position, lost->second);
    if (first_position != UINT64_MAX) lost_names[name] = first_position;
  }
  return lost_names;
}

auto ReusedNames::list_former_column_names(TableId table_id) const
    -> std::map<std::string, NameHistory> {
  const auto table = tables_.find(table_id);
  if (table == tables_.end()) return {};
  return table->second.column_histories;
}

uint64_t ReusedNames::find_enum_rename_position(TableId table_id) const {
  const auto table = tables_.find(table_id);
  return table == tables_.end() ? 0 : table->second.enum_rename_position;
}

uint64_t ReusedNames::find_reuse_position(TableId table_id) const {
  const auto table = tables_.find(table_id);
  return table == tables_.end() ? 0 : table->second.reuse_position;
}

}  // namespace nyala
