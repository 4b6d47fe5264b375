// Lets the repetition of an unfinished import into a table without a primary key use the hidden
// keys of the earlier run, so that it replaces those rows instead of adding them again.
#pragma once

#include <array>
#include <filesystem>
#include <memory>
#include <span>

#include "client/table.h"
#include "interchange/import/input_file.h"

namespace nyala {

/// A local file that exists from before the first write of an import until its success.
class ImportRecord {
 public:
  /// Opens the record of an unfinished import of the same unchanged `files` into `table`, or
  /// creates one. Locks it until destruction, so a concurrent import gets a record of its own.
  static Result<std::unique_ptr<ImportRecord>> open_record(const Table& table,
                                                           std::span<const InputFile> files);
  ~ImportRecord();

  bool is_repetition() const { return is_repetition_; }
  /// The argument of FileConverter::set_first_hidden_key for files[file_index].
  std::array<int64_t, 2> get_first_key(size_t file_index) const {
    return {first_key_[0], first_key_[1] ^ static_cast<int64_t>(file_index)};
  }
  /// Makes the next import of the files add their rows again.
  Result<void> remove_record();

 private:
  /// Returns false if a running import has the record at `path_`.
  Result<bool> lock_record();
  Result<void> load_or_store_key();

  std::filesystem::path path_;
  int descriptor_ = -1;
  std::array<int64_t, 2> first_key_{};
  bool is_repetition_ = false;
};

}  // namespace nyala
