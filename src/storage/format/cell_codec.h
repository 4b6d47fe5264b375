// Reads and searches encoded pages, at a fraction of the cost of decoding them. `delta` may be
// empty. Errors: kCorruption.
#pragma once

#include <absl/functional/function_ref.h>

#include <string_view>

#include "common/data/types.h"
#include "common/result.h"
#include "storage/format/bitmap.h"

namespace nyala::storage {

Result<Value> decode_cell(std::string_view base, std::string_view delta, PhysicalType type,
                          size_t row);

/// Returns the rows that `delta` has.
Result<RowBitmap> decode_delta_rows(std::string_view delta, PhysicalType type);

/// Calls `visit(row)` for the rows that have the representation of `value`, in order, until it
/// returns true. Requires that `value` is not NULL and has the page's type. `is_ascending`
/// says that each row is greater than the previous one.
Result<void> visit_equal_cells(std::string_view base, std::string_view delta, PhysicalType type,
                               bool is_ascending, const ValueView& value,
                               absl::FunctionRef<bool(size_t)> visit);

}  // namespace nyala::storage
