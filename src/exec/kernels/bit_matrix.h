// The distinct values of each group, while their range is small.
#pragma once

#include <span>
#include <vector>

#include "common/bytes.h"
#include "exec/expression/operand.h"

namespace nyala::exec {

inline constexpr int kWordShift = std::countr_zero(kWordBits);

/// One bitmap per group, over the codes 64 * domain.min and up.
struct BitMatrix {
  Bounds domain;  ///< In words. Empty if the matrix is not in use.
  std::vector<uint64_t> words;

  size_t get_row_words() const { return domain.get_span() + 1; }
  size_t get_row_count() const { return domain.is_empty() ? 0 : words.size() / get_row_words(); }
  const uint64_t* get_row(size_t row) const { return &words[row * get_row_words()]; }
  /// Wraps if the margin of the domain lies below the least code.
  int64_t get_first_code() const {
    return static_cast<int64_t>(static_cast<uint64_t>(domain.min) << kWordShift);
  }

  /// Requires that the domain includes that of `source`.
  void unite_row(size_t row, const BitMatrix& source, size_t source_row) {
    uint64_t* target = &words[row * get_row_words() + (source.domain.min - domain.min)];
    const std::span source_words(source.get_row(source_row), source.get_row_words());
    for (const uint64_t word : source_words) *target++ |= word;
  }
};

/// Returns a copy whose domain is the least one with every set bit of the rows from 1 on.
BitMatrix trim_bit_matrix(const BitMatrix& matrix);

inline constexpr size_t kMatrixChunkBits = 256;

/// Writes the rows from 1 on. If nearly all bits are clear or set, each kMatrixChunkBits take one
/// byte and one more per exception. Requires a domain and a group.
void write_bit_matrix(ByteWriter& writer, const BitMatrix& matrix);
/// Malformed input, or more than max_group_count groups, fail `reader`.
BitMatrix read_bit_matrix(ByteReader& reader, size_t max_group_count);

}  // namespace nyala::exec
