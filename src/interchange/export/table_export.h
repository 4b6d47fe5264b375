// Writes a snapshot of a table to a file. See docs/guide/import-export.md.
#pragma once

#include <optional>
#include <string>

#include "client/blocking_client.h"
#include "interchange/files/output_file.h"
#include "interchange/import/input_file.h"
#include "io/file_system.h"

namespace nyala {

struct ExportOptions {
  std::string path;
  /// Taken from the extension if absent.
  std::optional<FileFormat> format;
  /// The latest if absent.
  std::optional<Snapshot> snapshot;
  /// For progress reports only.
  uint64_t estimated_row_count = 0;
  /// If set, the file has these changes and their labels instead of the snapshot's rows.
  std::optional<ChangeSelection> changes;
};

/// Returns kInvalidArgument if `table` is a materialized view that is not populated. From
/// cluster version 7 on, the scan itself does so.
Result<void> check_view_is_populated(BlockingClient& client, const Table& table);

/// Returns the row count once the file is durable under its name. After an error, an earlier file
/// of that name is unchanged.
Result<uint64_t> export_table(BlockingClient& client, FileSystem& file_system,
                              const TableHandle& table, const ExportOptions& options,
                              const ProgressObserver& observer);

/// The same for an `output` that was created with options.path.
Result<uint64_t> export_table(BlockingClient& client, FileSystem& file_system,
                              const TableHandle& table, const ExportOptions& options,
                              const ProgressObserver& observer, OutputFile& output);

}  // namespace nyala
