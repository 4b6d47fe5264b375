// Loads files into a table. See docs/guide/import-export.md.
#pragma once

#include <string>
#include <vector>

#include "client/blocking_client.h"
#include "interchange/import/file_converter.h"

namespace nyala {

/// What happens if several rows of the input have the same key.
enum class DuplicateKeyAction : uint8_t { kError, kKeepLast };

struct ImportOptions {
  std::string table_name;
  std::vector<std::string> paths;
  /// Taken from the extension of each file if absent.
  std::optional<FileFormat> format;
  /// A table that does not exist is created, with the primary key key_names or without one.
  bool creates_table = false;
  std::vector<std::string> key_names;
  /// If absent, it is kError with creates_table. Without, the last row is kept and a notice reports
  /// it.
  std::optional<DuplicateKeyAction> duplicate_key_action;
  /// See path_partitions.h.
  bool ignores_path_partitions = false;
  /// See TextSource.
  std::string encoding;
  /// Writes all rows in one transaction. If absent, that is done for a table without a primary key,
  /// if one transaction can hold the rows.
  std::optional<bool> is_atomic;
  /// Discards the records of unfinished imports of the same files, instead of replacing their rows.
  bool is_appending = false;
  CsvOptions csv;
  ConversionOptions conversion;
};

struct ImportSummary {
  std::string table_name;
  uint64_t row_count = 0;
  /// The rows with the key of an earlier row of the input. Not counted with kKeepLast.
  uint64_t duplicate_row_count = 0;
  /// Set if the table was created.
  std::optional<Schema> created_schema;
};

/// Validates every file, and only then creates the table and upserts the rows in file order. The
/// message of an error says whether rows were written.
Result<ImportSummary> import_files(BlockingClient& client, const ImportOptions& options,
                                   const ProgressObserver& observer);

/// Returns `table` with the routes for loading files of `load_bytes`, which also works without an
/// expansion. It keeps the definition, by which the client detects that a name has been reused.
TableHandle expand_table(BlockingClient& client, const TableHandle& table, uint64_t load_bytes);

}  // namespace nyala
