// Steps through text by characters. Invalid UTF-8 is divided arbitrarily, but safely.
#pragma once

#include <string_view>

namespace nyala {

inline bool is_ascii(char byte) { return (byte & 0x80) == 0; }
inline bool is_continuation_byte(char byte) { return (byte & 0xc0) == 0x80; }

/// Returns the character. Requires non-empty `text`.
inline std::string_view remove_first_character(std::string_view& text) {
  size_t size = 1;
  while (size < text.size() && is_continuation_byte(text[size])) ++size;
  const std::string_view character = text.substr(0, size);
  text.remove_prefix(size);
  return character;
}

inline size_t count_characters(std::string_view text) {
  size_t count = 0;
  for (const char byte : text) count += is_continuation_byte(byte) ? 0 : 1;
  return count;
}

}  // namespace nyala
