// Finds the entries of the DDL log after which a name denotes another table or column than before,
// or an enum value has another label.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "common/ids.h"
#include "protocol/catalog_change.pb.h"

namespace nyala {

class ReusedNames {
 public:
  /// The distinct former names of a table or column, oldest first, without its current name.
  using NameHistory = std::vector<std::string>;

  /// Call it for each entry of the log, in order. Returns the tables that have lost a former name
  /// to another table, the former name of a column to another one, or the label of an enum value.
  std::set<TableId> add_entry(const pb::DdlEntry& entry);
  /// Returns the position of the last entry in which another table gave up a name that this one was
  /// renamed to, or in which a column got another column's former name, or 0.
  uint64_t find_reuse_position(TableId table_id) const;
  /// Returns the table's former names that another table has taken, and the names that it had
  /// before those, each with the position of the first such reuse.
  std::map<std::string, uint64_t> list_lost_names(TableId table_id) const;
  /// Returns the histories of the table's renamed columns, by their current names.
  std::map<std::string, NameHistory> list_former_column_names(TableId table_id) const;
  /// Returns the position of the last entry that renamed a value of its enum columns, or 0.
  uint64_t find_enum_rename_position(TableId table_id) const;

 private:
  /// By column ID and stored text, the labels.
  using EnumLabels = std::map<uint32_t, std::map<std::string, std::string>>;

  struct TableNames {
    NameHistory history;
    std::map<std::string, NameHistory> column_histories;
    std::set<std::string> former_column_names;
    uint64_t reuse_position = 0;
    std::map<std::string, uint64_t> lost_names;
    EnumLabels enum_labels;
    /// By column ID and present or former label, the last stored text.
    std::map<std::pair<uint32_t, std::string>, std::string> stored_texts;
    uint64_t enum_rename_position = 0;
  };

  /// Adds the other tables that once had `name` to `outdated_ids`, the first time that it is taken.
  void take_table_name(TableId table_id, const std::string& name, uint64_t position,
                       std::set<TableId>& outdated_ids);
  /// Returns true if a label was renamed, or denotes another value than before.
  bool update_enum_labels(TableId table_id, const pb::SqlRules& rules, uint64_t position);

  /// By name, the position at which each table last gave it up.
  std::map<std::string, std::map<TableId, uint64_t>> former_table_names_;
  /// Has every renamed table until it is dropped.
  std::map<TableId, TableNames> tables_;
};

}  // namespace nyala
