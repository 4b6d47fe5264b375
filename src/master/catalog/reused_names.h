// Finds the entries of the DDL log after which a name denotes another table or column than before.
#pragma once

#include <map>
#include <set>
#include <string>

#include "common/ids.h"
#include "protocol/master.pb.h"

namespace nyala {

class ReusedNames {
 public:
  /// Call it for each entry of the log, in order.
  void add_entry(const pb::DdlEntry& entry);
  /// Returns the position of the last entry in which another table gave up a name that this one was
  /// renamed to, or in which a column got another column's former name, or 0.
  uint64_t find_reuse_position(TableId table_id) const;

 private:
  struct TableNames {
    std::set<std::string> former_column_names;
    uint64_t reuse_position = 0;
  };

  /// By name, the position at which each table last gave it up.
  std::map<std::string, std::map<TableId, uint64_t>> former_table_names_;
  std::map<TableId, TableNames> tables_;
};

}  // namespace nyala
