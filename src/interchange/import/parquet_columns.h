// Gives the columns of a Parquet file Arrow types that correspond to column types.
#pragma once

#include <memory>

#include "interchange/arrow/arrow_conversion.h"

namespace nyala {

/// Decodes a dictionary, and replaces a list, struct or map with its JSON text, and a time of day
/// or a decimal that no column holds with its text. Returns any other array unchanged.
arrow::Result<std::shared_ptr<arrow::Array>> flatten_array(std::shared_ptr<arrow::Array> array);

/// True for a list of binary values, which flatten_array writes in the notation of bytea.
bool has_binary_elements(const arrow::DataType& type);
/// Returns the field of `flat_array`, a result of flatten_array for a column with `field`.
std::shared_ptr<arrow::Field> flatten_field(const arrow::Field& field,
                                            const arrow::Array& flat_array);
/// True if flatten_field returned `field` for a type with has_binary_elements.
bool had_binary_elements(const arrow::Field& field);
/// Reads the elements in a result of flatten_array for such a type as UTF-8 text instead.
std::expected<std::shared_ptr<arrow::Array>, ConversionError> decode_binary_elements(
    const arrow::Array& flat_array);

}  // namespace nyala
