// Encodes bytes that use few distinct values, as identifiers and numbers do, in 4 to 6 bits each.
#pragma once

#include <string>
#include <string_view>

#include "common/bytes.h"

namespace nyala::exec {

enum class TextCoding : uint8_t { kPlain, kPacked };

/// Returns the end of the copy. A short text costs no call.
[[gnu::always_inline]] inline char* copy_text(std::string_view text, char* output) {
  const size_t size = text.size();
  const auto copy_both_ends = [&](size_t part_size) {
    std::memcpy(output, text.data(), part_size);
    std::memcpy(output + size - part_size, text.data() + size - part_size, part_size);
  };
  if (size > 32) {
    std::memcpy(output, text.data(), size);
  } else if (size >= 16) {
    copy_both_ends(16);
  } else if (size >= 8) {
    copy_both_ends(8);
  } else if (size >= 4) {
    copy_both_ends(4);
  } else if (size >= 2) {
    copy_both_ends(2);
  } else if (size == 1) {
    *output = text[0];
  }
  return output + size;
}

/// Writes no size.
void write_packed_text(std::string_view text, TextCoding coding, ByteWriter& writer);
/// The result refers to the input or to `buffer`. Malformed input fails `reader`.
std::string_view read_packed_text(ByteReader& reader, size_t size_bytes, std::string& buffer);

}  // namespace nyala::exec
