// Which table has replaced which, and their former names, from the masters' DDL log.
#pragma once

#include <map>
#include <set>

#include "ingest/change_sink.h"

namespace nyala {

class TableHistory {
 public:
  /// The history is empty before cluster version 6.
  static Result<TableHistory> fetch_history(ChangeSink& sink);

  /// True for a rewrite of `previous_id`, and for a table that has existed beside it under another
  /// name. One that was restored or created under a used name may have older rows, or none.
  bool is_successor(uint64_t table_id, uint64_t previous_id) const;
  /// False if `other_id` was restored, and `table_id` neither stems from that backup nor succeeds a
  /// table that does.
  bool has_same_origin(uint64_t table_id, uint64_t other_id) const;
  /// Returns `table_id`, and the IDs that the table had before its rewrites.
  std::vector<uint64_t> list_ids(uint64_t table_id) const;
  /// Returns the present and former names of the table.
  std::set<std::string> list_names(uint64_t table_id) const;

 private:
  struct TableRecord {
    /// These two are indexes of log entries.
    size_t creation_index = 0;
    size_t removal_index = SIZE_MAX;
    /// The previous holder of the table's name, if both have existed at once, or else 0.
    uint64_t predecessor_id = 0;
    bool is_rewrite = false;
    /// Identifies the backup from which it was restored, if any.
    std::string backup_id;
    /// It has its name from its creation, and another table has had that name.
    bool is_recreated = false;
    std::set<std::string> names;
  };

  std::map<uint64_t, TableRecord> tables_;
};

}  // namespace nyala
