// The record of an import in a cluster before version 7: a locked file below XDG_STATE_HOME.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <span>

#include "interchange/import/import_record.h"
#include "interchange/import/input_file.h"

namespace nyala {

/// What identifies a table across its rewrites.
struct TableLineage {
  TableId permanent_id;
  std::function<bool(TableId)> has_table;
};

class LocalImportRecord final : public ImportRecord {
 public:
  /// Opens the record of an unfinished import of the same unchanged `files` into `table`. If this
  /// machine has none, it creates one with `may_create`, and otherwise returns nullptr.
  static Result<std::unique_ptr<ImportRecord>> open_record(const Table& table,
                                                           const TableLineage& history,
                                                           std::span<const InputFile> files,
                                                           bool may_create);
  ~LocalImportRecord() override;

  Result<void> remove_record() override;

 private:
  /// Returns a locked record with `name_hash` whose table `table` may have replaced, or nullptr.
  static std::unique_ptr<ImportRecord> find_record_by_name(const std::filesystem::path& directory,
                                                           uint64_t name_hash, const Table& table,
                                                           const TableLineage& history);

  /// Returns false if a running import has the record at `path_`, which it creates unless it is
  /// open.
  Result<bool> lock_record();
  Result<void> load_or_store_key();
  Result<void> store_contents() override;

  std::filesystem::path path_;
  int descriptor_ = -1;
};

}  // namespace nyala
