// Which table has replaced which, and their former names, from the masters' DDL log.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "ingest/change_sink.h"
#include "protocol/catalog_change.pb.h"

namespace nyala {

class TableHistory {
 public:
  static Result<TableHistory> fetch_history(ChangeSink& sink);

  /// True for a rewrite of `previous_id`, and for a table that has existed beside it under another
  /// name. One that was restored or created under a used name may have older rows, or none.
  bool is_successor(uint64_t table_id, uint64_t previous_id) const;
  /// True if `other_id` was restored from a backup, and `table_id` stems from the same one or
  /// succeeds a table that does. Nothing shows which dump the rows of a table have come from.
  bool has_same_backup(uint64_t table_id, uint64_t other_id) const;
  /// Returns `table_id`, and the other IDs that rewrites have given the table.
  std::vector<uint64_t> list_ids(uint64_t table_id) const;
  /// Returns the present and former names of the table.
  std::set<std::string> list_names(uint64_t table_id) const;

 private:
  /// A table keeps its record through its rewrites.
  struct TableRecord {
    /// These two are indexes of log entries.
    size_t creation_index = 0;
    size_t removal_index = SIZE_MAX;
    /// The previous holder of the name that it was renamed to, if both have existed at once.
    const TableRecord* predecessor = nullptr;
    /// Identifies the backup that it was restored from, or is empty.
    std::string backup_id;
    /// It has its name from its creation, and another table has had that name.
    bool is_recreated = false;
    std::vector<uint64_t> ids;
    std::set<std::string> names;
  };

  static bool is_successor(const TableRecord& table, const TableRecord& previous);
  void add_change(const pb::DdlEntry::AppliedChange& applied, size_t entry_index);
  /// Returns null if the log lacks the table.
  const TableRecord* find_table(uint64_t table_id) const;

  std::vector<std::unique_ptr<TableRecord>> records_;
  std::map<uint64_t, TableRecord*> tables_;
  /// The last table that had each name.
  std::map<std::string, TableRecord*> holders_;
};

}  // namespace nyala
