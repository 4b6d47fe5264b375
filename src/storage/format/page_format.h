// The parts of the page encoding that page_codec.cc and cell_codec.cc share.
#pragma once

#include <bit>
#include <string>

#include "storage/format/bitmap.h"
#include "storage/format/compression.h"

namespace nyala::storage {

// These values are part of the file format.
/// Lower double encodings are decimal exponents: a value is an integer / 10^exponent.
inline constexpr uint8_t kFloatBitsEncoding = 254;
inline constexpr uint8_t kDoubleBitsEncoding = 255;
enum class StringEncoding : uint8_t { kPlain = 1, kDictionary };

/// Which rows of an encoded page are NULL. Only the other rows have a stored value.
struct NullMask {
  const uint64_t* get_bitmap() const { return value_count == row_count ? nullptr : bitmap.data(); }

  size_t row_count = 0;
  size_t value_count = 0;
  RowBitmap bitmap{};
};

inline NullMask read_null_mask(ByteReader& reader) {
  const uint64_t row_count = reader.read_varint();
  std::string scratch;
  const std::string_view bytes = read_compressed(reader, scratch);
  if (row_count > kMaxBlockRows || (!bytes.empty() && bytes.size() != (row_count + 7) / 8)) {
    reader.mark_failed();
    return {};
  }
  NullMask mask{row_count, row_count};
  if (bytes.empty()) return mask;
  bytes.copy(reinterpret_cast<char*>(mask.bitmap.data()), bytes.size());
  mask.bitmap[row_count / 64] &= (uint64_t{1} << (row_count % 64)) - 1;
  for (const uint64_t word : mask.bitmap) mask.value_count -= std::popcount(word);
  return mask;
}

inline Int128 join_words(int64_t low, int64_t high) {
  using Uint128 = unsigned __int128;
  return static_cast<Int128>((static_cast<Uint128>(high) << 64) + static_cast<Uint128>(low));
}

}  // namespace nyala::storage
