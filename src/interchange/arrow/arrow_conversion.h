// Conversion of types, columns and batches between Nyala and Apache Arrow.
#pragma once

#include <arrow/result.h>
#include <arrow/type_fwd.h>

#include <memory>
#include <span>
#include <string>

#include "common/data/row_operation.h"

namespace nyala {

Error convert_status(const arrow::Status& status);

inline Result<void> convert_result(const arrow::Status& status) {
  if (status.ok()) return {};
  return std::unexpected(convert_status(status));
}

template <class T>
Result<T> convert_result(arrow::Result<T> result) {
  if (result.ok()) return std::move(result).ValueUnsafe();
  return std::unexpected(convert_status(result.status()));
}

std::shared_ptr<arrow::DataType> get_arrow_type(Type type);
Result<Type> get_column_type(const arrow::DataType& type);
/// Rejects a field whose stored values mean something else, such as the ordinals of pandas periods.
Result<void> check_extension_type(const arrow::Field& field);
/// Returns the fields of `columns` in that order, or of all columns if `columns` is empty.
std::shared_ptr<arrow::Schema> make_arrow_schema(const Schema& schema,
                                                 std::span<const ColumnId> columns = {});

/// Returns the schema of a table that holds `fields` without loss.
Result<Schema> make_table_schema(const arrow::Schema& fields,
                                 std::span<const std::string> key_names);

/// `fields` must be those of the columns of `batch`. Integer and floating-point data is not copied.
/// The infinite dates and timestamps become the greatest value and its negation, as in DuckDB.
Result<std::shared_ptr<arrow::RecordBatch>> convert_to_arrow(ColumnBatch batch,
                                                             std::shared_ptr<arrow::Schema> fields);

/// Returns the values of `array` without dictionary encoding and without the view layout.
arrow::Result<std::shared_ptr<arrow::Array>> decode_array(std::shared_ptr<arrow::Array> array);

/// A value that its column cannot hold.
struct ConversionError {
  /// The index in the input array.
  int64_t row = 0;
  Error error;
};

/// Casts `array` to `type` as Arrow's safe cast does, so text is parsed and no integer or time is
/// truncated. Rejects a number outside the range of `type`, and checks every value with
/// validate_value. With `rounds_timestamps`, nanoseconds are rounded instead of rejected.
std::expected<Column, ConversionError> convert_from_arrow(
    const std::shared_ptr<arrow::Array>& array, Type type, bool rounds_timestamps = false);

}  // namespace nyala
