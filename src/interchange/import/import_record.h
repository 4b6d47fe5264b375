// Lets the repetition of an unfinished import into a table without a primary key use the hidden
// keys of the earlier run, so that it replaces those rows instead of adding them again.
#pragma once

#include <array>
#include <filesystem>
#include <functional>
#include <memory>
#include <span>

#include "client/table.h"
#include "interchange/import/input_file.h"

namespace nyala {

/// What identifies a table across its rewrites.
struct TableLineage {
  /// The table's ID before the rewrites that the masters have recorded.
  TableId original_id;
  std::function<bool(TableId)> has_table;
};

/// A local file that exists from before the first write of an import until its success.
class ImportRecord {
 public:
  /// Opens the record of an unfinished import of the same unchanged `files` into `table`, or
  /// creates one. Locks it until destruction, so a concurrent import gets a record of its own.
  static Result<std::unique_ptr<ImportRecord>> open_record(const Table& table,
                                                           const TableLineage& history,
                                                           std::span<const InputFile> files);
  ~ImportRecord();

  bool is_repetition() const { return is_repetition_; }
  /// True if another process has a record of the same import, and may have stored rows.
  bool has_running_writer() const { return has_running_writer_; }
  /// True if a rewrite may have kept some rows of the earlier run, under new hidden keys.
  bool has_unrecognizable_rows(const Table& table) const {
    return contents_.written_table_id != 0 && contents_.written_table_id != table.id.value;
  }
  /// Must precede the commit, or the first write that is not atomic.
  Result<void> record_write(const Table& table);
  /// Reverts record_write after a commit that has certainly failed.
  Result<void> revert_write();
  const std::filesystem::path& get_path() const { return path_; }
  /// The argument of FileConverter::set_first_hidden_key for files[file_index].
  std::array<int64_t, 2> get_first_key(size_t file_index) const {
    return {contents_.first_key[0], contents_.first_key[1] ^ static_cast<int64_t>(file_index)};
  }
  /// Makes the next import of the files add their rows again.
  Result<void> remove_record();

 private:
  struct Contents {
    std::array<int64_t, 2> first_key{};
    /// The table in which a run may have stored rows, or 0.
    uint64_t written_table_id = 0;
    /// Of the table's name and the files, in a record from before cluster version 6. Otherwise 0.
    uint64_t name_hash = 0;
  };

  /// Returns a locked record with `name_hash` whose table `table` may have replaced, or nullptr.
  static std::unique_ptr<ImportRecord> find_record_by_name(const std::filesystem::path& directory,
                                                           uint64_t name_hash, const Table& table,
                                                           const TableLineage& history);

  /// Returns false if a running import has the record at `path_`, which it creates unless it is
  /// open.
  Result<bool> lock_record();
  Result<void> load_or_store_key();
  Result<void> store_contents();

  std::filesystem::path path_;
  int descriptor_ = -1;
  Contents contents_;
  uint64_t previous_table_id_ = 0;
  bool is_repetition_ = false;
  bool has_running_writer_ = false;
};

}  // namespace nyala
