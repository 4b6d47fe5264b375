#include "exec/expression/json_members.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>

#include "common/data/json_text.h"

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

/// Returns `value` as PostgreSQL prints it, or unchanged if it is invalid.
std::string_view normalize_value(std::string_view value, ScratchArena& arena) {
  const bool is_canonical = value.starts_with('"')
                                ? !value.contains("\\u") && !value.contains("\\/")
                                : std::ranges::all_of(value, absl::ascii_isdigit) ||
                                      std::ranges::all_of(value, absl::ascii_isalpha);
  if (is_canonical) return value;
  const Result<std::string> canonical = make_canonical_jsonb(value);
  if (!canonical) return value;
  char* const begin = arena.allocate_characters(canonical->size());
  return {begin, std::ranges::copy(*canonical, begin).out};
}

/// Removes `delimiter` and the whitespace around it from the start of `json`.
bool consume_delimiter(std::string_view& json, char delimiter) {
  json = absl::StripLeadingAsciiWhitespace(json);
  if (!json.starts_with(delimiter)) return false;
  json = absl::StripLeadingAsciiWhitespace(json.substr(1));
  return true;
}

}  // namespace

std::string_view find_json_member(std::string_view json, std::string_view quoted_name,
                                  ScratchArena& arena) {
  std::string_view member = "";
  for (char delimiter = '{'; consume_delimiter(json, delimiter) && json.starts_with('"');
       delimiter = ',') {
    const std::string_view name = json.substr(0, skip_string(json, 0));
    json.remove_prefix(name.size());
    if (!consume_delimiter(json, ':')) break;
    const std::string_view value = json.substr(0, skip_value(json, 0));
    json.remove_prefix(value.size());
    if ((name.contains('\\') ? normalize_value(name, arena) : name) == quoted_name) {
      member = absl::StripTrailingAsciiWhitespace(value);
    }
  }
  return member.starts_with('"') ? normalize_value(member, arena) : member;
}

std::string_view unquote_json(std::string_view json, ScratchArena& arena) {
  if (json.size() < 2 || json.front() != '"' || json.back() != '"') {
    return normalize_value(json, arena);
  }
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
