#include "master/catalog/reused_names.h"

namespace nyala {

void ReusedNames::add_entry(const pb::DdlEntry& entry) {
  for (const pb::DdlEntry::AppliedChange& applied : entry.changes()) {
    const pb::TableChange& change = applied.change();
    const TableId table_id{change.table_id()};
    const auto check_column_name = [&](const std::string& name) {
      if (tables_[table_id].former_column_names.contains(name))
        tables_[table_id].reuse_position = entry.position();
    };
    switch (change.change_case()) {
      case pb::TableChange::kRenameTable:
        for (const auto& [other_id, position] : former_table_names_[change.rename_table()]) {
          uint64_t& reuse_position = tables_[table_id].reuse_position;
          if (other_id != table_id) reuse_position = std::max(reuse_position, position);
        }
        former_table_names_[change.table_name()][table_id] = entry.position();
        break;
      case pb::TableChange::kDropTable:
        former_table_names_[change.table_name()] = {{table_id, entry.position()}};
        tables_.erase(table_id);
        break;
      case pb::TableChange::kAddColumn:
        check_column_name(change.add_column().name());
        break;
      case pb::TableChange::kRenameColumn:
        check_column_name(change.rename_column().new_name());
        tables_[table_id].former_column_names.insert(change.rename_column().name());
        break;
      case pb::TableChange::kDropColumn:
        tables_[table_id].former_column_names.insert(change.drop_column());
        break;
      default:
        // A table that is created with a former name has an earliest_snapshot instead.
        break;
    }
  }
}

uint64_t ReusedNames::find_reuse_position(TableId table_id) const {
  const auto table = tables_.find(table_id);
  return table == tables_.end() ? 0 : table->second.reuse_position;
}

}  // namespace nyala
