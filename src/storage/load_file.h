// Builds the file that TabletStore::apply_load_file takes. docs/internals/loads.md describes loads.
#pragma once

#include <memory>
#include <string>

#include "storage/tablet_store.h"

namespace nyala {

/// Writes the rows that some writes would insert into an empty store, as sorted rowsets with their
/// indexes. It holds the writes and the rows' pages in memory. One thread uses it at a time.
class LoadFileWriter {
 public:
  /// It uses `path` + ".tmp" as a temporary directory.
  static std::unique_ptr<LoadFileWriter> create_writer(StorageContext& context, Schema schema,
                                                       std::string path);
  virtual ~LoadFileWriter() = default;

  /// Requires that validate_operations accepted `operations`, and that no step has run.
  virtual void add_write(std::string operations) = 0;
  /// Blocks for about as long as a slice or a flush. Returns true once the file is complete and
  /// synced, which its directory is not. Errors: those of FlushJob::run_flush, and kConflict if
  /// there is no row, if an outcome would not be kInserted, or if a row is above kMaxRowBytes / 2.
  virtual Result<bool> run_step() = 0;
};

}  // namespace nyala
