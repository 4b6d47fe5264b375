// The SIMD kernels, each dispatched to the best instruction set at run time.
//
// They take packed operands and ignore null bitmaps. They may read and write one vector, at most
// kVectorPaddingBytes, past the end of an array.
#pragma once

#include <cmath>
#include <cstdint>
#include <span>

#include "exec/expression/operand.h"
#include "exec/kernels/row_set.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

// selection_kernels.cc

/// Keeps the rows whose value is within `bounds`.
void keep_within_bounds(const Operand& values, Bounds bounds, RowSet& rows);

/// Gives partitions[i] those of `rows` that have the value first_value + i, and their number.
/// Requires a width of 1, and that the encoding has those values.
void split_rows(const Operand& values, int64_t first_value, const RowSet& rows,
                std::span<RowPartition> partitions);

/// Keeps the rows where left == right, or else left < right. Requires equal widths above 0. Values
/// are truncated to `lane_width`, which is that width or twice it, and compared as signed integers.
void keep_compared(const Operand& left, const Operand& right, size_t lane_width, bool is_equality,
                   RowSet& rows);

inline constexpr size_t kMinFlagCount = 256;
/// Keeps the rows for which flags[codes[row]] is not 0. Requires kDictionary, and that at least
/// kMinFlagCount flags are readable.
void keep_flagged_codes(const Operand& codes, const uint8_t* flags, RowSet& rows);

/// Copies the elements of `rows` to the start of `output`. Requires a width above 0.
void compress_elements(const Operand& values, const RowSet& rows, void* output);
/// The same for bits. It may write the word after the last.
void compress_bits(const uint64_t* bits, const RowSet& rows, uint64_t* output);

/// Keeps at least the rows whose string contains `literal`, which is not empty. It reads nothing
/// past the end of a string.
void keep_substring_candidates(const std::string_view* strings, std::string_view literal,
                               RowSet& rows);

// arithmetic_kernels.cc

/// The destination of a kernel: element i receives result i - base, truncated to `width` above 0.
struct PackedOutput {
  void* data = nullptr;
  uint8_t width = 0;
  int64_t base = 0;

  Operand get_operand() const { return {.width = width, .base = base, .data = data}; }
};

void convert_integers(const Operand& values, size_t row_count, PackedOutput output);
/// Converts the elements of `rows` and leaves the others as they are.
void blend_integers(const Operand& values, const RowSet& rows, PackedOutput output);

/// kAdd, kSubtract or kMultiply, wrapping. Requires that all three widths are 4, or all 8.
void combine_integers(ExpressionKind kind, const Operand& left, const Operand& right,
                      size_t row_count, PackedOutput output);

/// output[i] = base + multiplier * elements[i], wrapping. Requires a width of at most 4 and base 0.
void expand_integers(const Operand& elements, uint32_t multiplier, int64_t base, size_t row_count,
                     int64_t* output);

/// The quotient of divide_integers is exact for dividends and divisors below this bound.
inline constexpr int64_t kDividendLimit = int64_t{1} << 50;

/// The result is (value - origin + (value < 0 ? negative_bias : 0)) / divisor, where the dividend
/// must not be negative. Requires a width above 0, and an output of width 4 or 8 and base 0.
struct Division {
  int64_t origin = 0;
  int64_t negative_bias = 0;
  int64_t divisor = 1;
};
void divide_integers(const Operand& values, Division division, size_t row_count,
                     PackedOutput output);

/// output[i] = addends[i] + (i in rows ? (values[i] - origin) * multiplier : 0), wrapping. Null
/// `addends` are zeros.
struct Scaling {
  int64_t origin = 0;
  uint32_t multiplier = 1;
  const uint32_t* addends = nullptr;
};
void scale_integers(const Operand& values, Scaling scaling, const RowSet& rows, uint32_t* output);

/// output[i] = table[indexes[i]]. Requires base 0, and a valid index in every row.
void look_up_indexes(const Operand& indexes, std::span<const uint32_t> table, size_t row_count,
                     uint32_t* output);

/// Sets bit indexes[i] of `words` for up to kMaxBlockRows rows. Requires a valid index in each.
void set_indexed_bits(const uint32_t* indexes, size_t row_count, uint64_t* words);

/// Maps doubles to integers in the same order, with one NaN, which is greatest. If
/// merges_zeros is false, -0 precedes 0.
void order_doubles(const double* values, bool merges_zeros, size_t row_count, int64_t* output);
/// The same for one value, with one zero.
inline int64_t order_double(double value) {
  const auto bits = std::bit_cast<int64_t>(
      std::isnan(value) ? std::numeric_limits<double>::quiet_NaN() : value + 0.0);
  return bits < 0 ? bits ^ kMaxInt64 : bits;
}
/// The inverse.
inline double restore_double(int64_t ordered) {
  return std::bit_cast<double>(ordered < 0 ? ordered ^ kMaxInt64 : ordered);
}

/// output[i] = double(values[i]) / divisor.
void convert_to_doubles(const Operand& values, double divisor, size_t row_count, double* output);

/// Computes kAdd, kSubtract, kMultiply, kDivide, or kNegate or kFloor of `left`, for every row.
/// Keeps in `rows` those whose result could be an error: not finite, or an unexplained zero.
struct DoubleOperation {
  ExpressionKind kind = ExpressionKind::kAdd;
  bool rounds_to_float = false;
  const double* left = nullptr;
  const double* right = nullptr;
};
void combine_doubles(DoubleOperation operation, double* output, RowSet& rows);

// reduction_kernels.cc

/// The next three require at least one row.
int64_t find_min(const Operand& values, const RowSet& rows);
int64_t find_max(const Operand& values, const RowSet& rows);
Int128 sum_integers(const Operand& values, const RowSet& rows, size_t row_count);
/// Stores sum_integers of each of `partitions`, which are of one batch, in `sums`.
void sum_partitions(const Operand& values, std::span<const RowPartition> partitions, Int128* sums);
/// Exact, and empty without rows.
Bounds find_bounds(const Operand& values, const RowSet& rows);
double sum_doubles(const double* values, const RowSet& rows);

/// The vector size of the instruction set in use, for choosing between algorithms.
size_t get_vector_size_bytes();

}  // namespace nyala::exec
