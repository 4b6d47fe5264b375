// Turns Arrow record batches into writes, matching columns by name.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/sql_rules.h"
#include "client/write/sql_type_text.h"
#include "interchange/arrow/arrow_conversion.h"

namespace nyala {

struct ArrowWriteOptions {
  /// With kDelete, columns other than the key are ignored.
  OperationKind kind = OperationKind::kUpsert;
  /// An existing row changes only if this column increases.
  std::optional<std::string> guard_column;
  /// These are added to the stored values.
  std::vector<std::string> increment_columns;
};

/// Returns the text of lists for an array column, and of durations for an interval column. Returns
/// any other `array` unchanged.
std::expected<std::shared_ptr<arrow::Array>, ConversionError> format_for_sql_type(
    const std::shared_ptr<arrow::Array>& array, const std::optional<SqlType>& type);
/// The same for a column of a file, whose lists are already text.
std::expected<std::shared_ptr<arrow::Array>, ConversionError> format_for_sql_type(
    const arrow::RecordBatch& rows, int field_index, const std::optional<SqlType>& type);

/// Checks NOT NULL, and applies normalize_sql_column.
std::expected<Column, ConversionError> make_storable(Column values, const Schema& schema,
                                                     const ColumnSchema& column,
                                                     const SqlRules& rules);

/// Thread-safe once created.
class ArrowWriteConverter {
 public:
  /// Fails if `fields` lacks a key column or has a column that the table lacks. The batches have no
  /// hidden key.
  static Result<ArrowWriteConverter> create_converter(const Schema& table_schema,
                                                      const arrow::Schema& fields,
                                                      const ArrowWriteOptions& options);

  /// Returns a batch that validate_write_batch accepts and normalize_sql_values keeps, or an error
  /// that names the column and the row, counted from `first_row_number`.
  Result<WriteBatch> convert_batch(const arrow::RecordBatch& batch, int64_t first_row_number,
                                   const SqlRules& rules) const;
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
