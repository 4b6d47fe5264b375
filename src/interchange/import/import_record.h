// Lets the repetition of an unfinished import into a table without a primary key use the hidden
// keys of the earlier run, so that it replaces those rows instead of adding them again.
#pragma once

#include <array>
#include <utility>

#include "client/table.h"

namespace nyala {

/// Exists from before the first write of an import until its success. One process owns it at a
/// time, so a concurrent import gets a record of its own.
class ImportRecord {
 public:
  virtual ~ImportRecord() = default;

  bool is_repetition() const { return is_repetition_; }
  /// True if another process has a record of the same import, and may have stored rows.
  bool has_running_writer() const { return has_running_writer_; }
  /// True if a rewrite may have kept some rows of the earlier run, under new hidden keys.
  bool has_unrecognizable_rows(const Table& table) const {
    return contents_.written_table_id != 0 && contents_.written_table_id != table.id.value;
  }
  /// The argument of FileConverter::set_first_hidden_key for the file with that index.
  std::array<int64_t, 2> get_first_key(size_t file_index) const {
    return {contents_.first_key[0], contents_.first_key[1] ^ static_cast<int64_t>(file_index)};
  }

  /// Must precede the commit, or the first write that is not atomic.
  Result<void> record_write(const Table& table) {
    previous_table_id_ = std::exchange(contents_.written_table_id, table.id.value);
    return store_contents();
  }
  /// Reverts record_write after a commit that has certainly failed.
  Result<void> revert_write() {
    contents_.written_table_id = previous_table_id_;
    return store_contents();
  }
  /// Makes the next import of the files add their rows again.
  virtual Result<void> remove_record() = 0;
  /// True if another process has taken the record over. This run must then not report success.
  virtual bool is_taken_over() { return false; }

 protected:
  /// It is also the layout of a local record.
  struct Contents {
    std::array<int64_t, 2> first_key{};
    /// The table in which a run may have stored rows, or 0.
    uint64_t written_table_id = 0;
    /// Of the table's name and the files, in a record from before cluster version 6. Otherwise 0.
    uint64_t name_hash = 0;
  };

  virtual Result<void> store_contents() = 0;

  Contents contents_;
  bool is_repetition_ = false;
  bool has_running_writer_ = false;

 private:
  uint64_t previous_table_id_ = 0;
};

}  // namespace nyala
