// Gives the columns of a Parquet file Arrow types that correspond to column types.
#pragma once

#include <memory>

#include "interchange/arrow/arrow_conversion.h"

namespace nyala {

/// Decodes a dictionary, and replaces a list, struct or map with its JSON text, and a time of day
/// or a decimal that no column holds with its text. Returns any other array unchanged.
arrow::Result<std::shared_ptr<arrow::Array>> flatten_array(std::shared_ptr<arrow::Array> array);

}  // namespace nyala
