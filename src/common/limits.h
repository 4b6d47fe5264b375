// The input limits that docs/reference/limits.md states. Larger input is refused with
// kLimitExceeded.
#pragma once

#include <cstddef>

namespace nyala {

inline constexpr size_t kMaxColumnCount = 1000;
inline constexpr size_t kMaxKeyColumnCount = 32;
inline constexpr size_t kMaxKeyBytes = 16 << 10;
inline constexpr size_t kMaxCellBytes = 16 << 20;
/// The sum of get_counted_bytes (row_size_limit.h) over the values of a row or of an operation.
inline constexpr size_t kMaxRowBytes = 32 << 20;
inline constexpr size_t kMaxUncountedCellBytes = 16 << 10;
inline constexpr size_t kMaxRowProgramBytes = 256 << 10;
inline constexpr size_t kMaxMessageBytes = 256 << 20;
inline constexpr size_t kMaxExpressionDepth = 200;
inline constexpr size_t kMaxTabletsPerTable = 30000;
inline constexpr size_t kMaxTabletsPerCluster = 200000;

}  // namespace nyala
