// Turns Arrow record batches into writes, matching columns by name.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <vector>

#include "interchange/arrow_conversion.h"

namespace nyala {

struct ArrowWriteOptions {
  /// With kDelete, columns other than the key are ignored.
  OperationKind kind = OperationKind::kUpsert;
  /// An existing row changes only if this column increases.
  std::optional<std::string> guard_column;
  /// These are added to the stored values.
  std::vector<std::string> increment_columns;
};

struct CellError {
  int field_index = 0;
  ConversionError cause;
};

using ColumnConverter = std::function<std::expected<Column, ConversionError>(
    const std::shared_ptr<arrow::Array>&, const ColumnSchema&)>;

/// Thread-safe once created.
class ArrowWriteConverter {
 public:
  /// Fails if `fields` lacks a key column or has a column that the table lacks.
  static Result<ArrowWriteConverter> create_converter(const Schema& schema,
                                                      const arrow::Schema& fields,
                                                      const ArrowWriteOptions& options);

  /// Returns a batch that validate_write_batch accepts, or an error that names the column and the
  /// row, counted from `first_row_number`.
  Result<WriteBatch> convert_batch(const arrow::RecordBatch& batch, int64_t first_row_number) const;
  /// Converts the cells and checks NOT NULL, but does not call validate_write_batch.
  std::expected<WriteBatch, CellError> convert_cells(const arrow::RecordBatch& batch,
                                                     const ColumnConverter& convert_column) const;
  const WriteSpec& get_spec() const { return spec_; }

 private:
  struct Source {
    int field_index = 0;
    ColumnSchema column;
  };

  Schema schema_;
  WriteSpec spec_;
  /// The key columns, then one per assignment.
  std::vector<Source> sources_;
};

}  // namespace nyala
