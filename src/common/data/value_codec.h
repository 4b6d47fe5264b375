// The self-describing encoding of one value: a tag byte, then the payload that the tag implies.
// It is inline because the write path runs it for every cell.
#pragma once

#include <bit>
#include <cstring>

#include "common/bytes.h"
#include "common/data/types.h"

namespace nyala::value_codec {

inline constexpr uint8_t kNullTag = 0;
/// Tags 1 to 9: a zigzag integer of tag - 1 bytes.
inline constexpr uint8_t kFirstInt64Tag = 1;
inline constexpr uint8_t kDoubleTag = 10;
inline constexpr uint8_t kInt128Tag = 11;
/// A 32-bit length and the bytes.
inline constexpr uint8_t kLongBytesTag = 12;
/// Tags 16 to 255: tag - 16 bytes.
inline constexpr uint8_t kFirstShortBytesTag = 16;
/// An encoder may touch this many bytes, in addition to the contents of a kBytes value.
inline constexpr size_t kMaxFixedBytes = 17;

// Each encoder writes at `output` and returns the end of the value.

inline char* encode_null(char* output) {
  *output = kNullTag;
  return output + 1;
}

inline char* encode_value(char* output, int64_t value) {
  const uint64_t zigzag = encode_zigzag(value);
  const int size = (std::bit_width(zigzag) + 7) / 8;
  *output = static_cast<char>(kFirstInt64Tag + size);
  std::memcpy(output + 1, &zigzag, sizeof zigzag);
  return output + 1 + size;
}

template <class T>
char* encode_fixed(char* output, uint8_t tag, T value) {
  *output = static_cast<char>(tag);
  std::memcpy(output + 1, &value, sizeof value);
  return output + 1 + sizeof value;
}

inline char* encode_value(char* output, double value) {
  return encode_fixed(output, kDoubleTag, value);
}
inline char* encode_value(char* output, Int128 value) {
  return encode_fixed(output, kInt128Tag, value);
}
inline char* encode_value(char* output, std::monostate) { return encode_null(output); }

inline char* encode_value(char* output, std::string_view value) {
  if (value.size() <= 255 - kFirstShortBytesTag) {
    *output++ = static_cast<char>(kFirstShortBytesTag + value.size());
  } else {
    output = encode_fixed(output, kLongBytesTag, static_cast<uint32_t>(value.size()));
  }
  return output + value.copy(output, value.size());
}

/// Marks `reader` failed on malformed input. A kBytes result refers to the input.
[[gnu::always_inline]] inline void decode_value(ByteReader& reader, ValueView& value) {
  const auto tag = reader.read_fixed<uint8_t>();
  if (tag >= kFirstInt64Tag && tag < kDoubleTag) {
    const size_t size = tag - kFirstInt64Tag;
    const bool can_load_word = reader.get_remaining().size() >= sizeof(uint64_t);
    const std::string_view bytes = reader.read_raw(size);
    uint64_t zigzag = 0;
    if (can_load_word) [[likely]] {
      // Two shifts, because one shift by 64 is undefined.
      const uint64_t mask = (uint64_t{1} << (4 * size) << (4 * size)) - 1;
      zigzag = load_unaligned<uint64_t>(bytes.data()) & mask;
    } else {
      bytes.copy(reinterpret_cast<char*>(&zigzag), sizeof zigzag);
    }
    value.emplace<int64_t>(decode_zigzag(zigzag));
  } else if (tag >= kFirstShortBytesTag) {
    value.emplace<std::string_view>(reader.read_raw(tag - kFirstShortBytesTag));
  } else if (tag == kDoubleTag) {
    value.emplace<double>(reader.read_fixed<double>());
  } else if (tag == kInt128Tag) {
    value.emplace<Int128>(reader.read_fixed<Int128>());
  } else if (tag == kLongBytesTag) {
    value.emplace<std::string_view>(reader.read_raw(reader.read_fixed<uint32_t>()));
  } else {
    if (tag != kNullTag) reader.mark_failed();
    value.emplace<std::monostate>();
  }
}

}  // namespace nyala::value_codec
