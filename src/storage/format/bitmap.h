// Bitmaps over the rows of a block.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>

#include "exec/block_cursor.h"

namespace nyala::storage {

constexpr size_t get_word_count(size_t bit_count) { return (bit_count + 63) / 64; }

/// One bit per row of the largest block, and the padding that a Vector requires.
using RowBitmap = std::array<uint64_t, (kMaxBlockRows / 8 + kVectorPaddingBytes) / 8>;

inline bool is_bit_set(const uint64_t* words, size_t index) {
  return ((words[index / 64] >> (index % 64)) & 1) != 0;
}
inline void set_bit(uint64_t* words, size_t index) {
  words[index / 64] |= uint64_t{1} << (index % 64);
}
inline void clear_bit(uint64_t* words, size_t index) {
  words[index / 64] &= ~(uint64_t{1} << (index % 64));
}

}  // namespace nyala::storage
