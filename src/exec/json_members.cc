#include "exec/json_members.h"

#include <algorithm>
#include <charconv>

namespace nyala::exec {
namespace {

/// Returns the offset after the string whose opening quote is at `begin`.
size_t skip_string(std::string_view json, size_t begin) {
  size_t offset = begin + 1;
  while (offset < json.size() && json[offset] != '"') offset += json[offset] == '\\' ? 2 : 1;
  return std::min(offset + 1, json.size());
}

/// Returns the offset of the comma or the brace that follows the value at `offset`.
size_t skip_value(std::string_view json, size_t offset) {
  for (size_t depth = 0; offset < json.size();) {
    const char character = json[offset];
    if (character == '"') {
      offset = skip_string(json, offset);
      continue;
    }
    const bool is_closing = character == '}' || character == ']';
    if (depth == 0 && (is_closing || character == ',')) break;
    if (is_closing) --depth;
    if (character == '{' || character == '[') ++depth;
    ++offset;
  }
  return offset;
}

}  // namespace

std::string_view find_json_member(std::string_view json, std::string_view quoted_name) {
  constexpr std::string_view kNameSeparator = ": ";
  constexpr std::string_view kMemberSeparator = ", ";
  if (!json.starts_with('{')) return "";
  for (size_t offset = 1; offset < json.size() && json[offset] == '"';) {
    const size_t name_end = skip_string(json, offset);
    if (!json.substr(name_end).starts_with(kNameSeparator)) break;
    const size_t value_begin = name_end + kNameSeparator.size();
    const size_t value_end = skip_value(json, value_begin);
    if (json.substr(offset, name_end - offset) == quoted_name) {
      return json.substr(value_begin, value_end - value_begin);
    }
    offset = value_end + kMemberSeparator.size();
  }
  return "";
}

std::string_view unquote_json(std::string_view json, ScratchArena& arena) {
  if (json.size() < 2 || json.front() != '"' || json.back() != '"') return json;
  json = json.substr(1, json.size() - 2);
  if (!json.contains('\\')) return json;
  constexpr std::string_view kEscapes = "bfnrt";
  constexpr std::string_view kEscapedCharacters = "\b\f\n\r\t";
  char* const begin = arena.allocate_characters(json.size());
  char* end = begin;
  for (size_t offset = 0; offset < json.size(); ++offset) {
    char character = json[offset];
    if (character == '\\' && offset + 1 < json.size()) {
      character = json[++offset];
      // Only control characters are written as \u00XX.
      const std::string_view digits = json.substr(offset + 1, 4);
      const char* const digits_end = digits.data() + digits.size();
      uint32_t code = 0;
      if (character == 'u' &&
          std::from_chars(digits.data(), digits_end, code, 16).ptr == digits_end && code > 0 &&
          code < ' ') {
        character = static_cast<char>(code);
        offset += digits.size();
      } else if (const size_t index = kEscapes.find(character); index != std::string_view::npos) {
        character = kEscapedCharacters[index];
      }
    }
    *end++ = character;
  }
  arena.return_characters(end);
  return {begin, end};
}

}  // namespace nyala::exec
