// The unchanged values of rows whose keys change.
//
// An update of a key becomes a deletion and an insert, and the source omits its unchanged TOAST
// values. Each is either in an earlier message of the same commit, or in the stored row with the
// key that the row had before the commit.
#pragma once

#include <absl/container/node_hash_map.h>

#include "ingest/postgres/target_table.h"

namespace nyala {

/// For one table and one commit. The texts of all tuples must outlive it. A key is the
/// concatenated text of a row's key values, which the source prints identically in every message.
class MovedRows {
 public:
  /// Must precede all other calls, for both keys of each update that moves unchanged values.
  void track_key(const std::string& key) { rows_[key]; }
  bool has_tracked_keys() const { return !rows_.empty(); }

  void record_deletion(const std::string& key);
  /// Records an insert or update, and fills those unchanged values of `tuple` that an earlier one
  /// has set. `old_tuple` has the values of `old_key`, which equals `key` unless the row moves.
  void record_write(const std::string& old_key, const Tuple& old_tuple, const std::string& key,
                    Tuple& tuple);
  /// Stages updates that set the remaining values. Requires that the recorded writes are staged.
  Result<void> stage_stored_values(ChangeSink& sink, TargetTable& target) const;

 private:
  struct Row {
    /// Empty if the row was not written, or is deleted.
    Tuple values;
    /// If not empty, the unchanged values are those of the stored row with this tuple's key.
    Tuple origin;
  };

  /// Returns the number of bytes that it has read.
  static Result<size_t> stage_rows(ChangeSink& sink, TargetTable& target,
                                   std::span<const Row* const> rows);

  absl::node_hash_map<std::string, Row> rows_;
};

bool has_unchanged_values(const Tuple& tuple);

}  // namespace nyala
