#include "exec/expression/text_operations.h"

#include <algorithm>

#include "common/data/expression.h"
#include "common/data/utf8.h"

namespace nyala::exec {
namespace {

constexpr size_t kNotFound = std::string_view::npos;

/// Returns the byte offset of character `position`, which counts from the end if it is negative.
size_t find_offset(std::string_view text, int64_t position) {
  if (position >= std::ssize(text)) return text.size();
  if (position < 0) position += static_cast<int64_t>(count_characters(text));
  std::string_view remainder = text;
  for (; position > 0 && !remainder.empty(); --position) remove_first_character(remainder);
  return text.size() - remainder.size();
}

}  // namespace

std::string_view take_substring(std::string_view text, int64_t begin, int64_t end) {
  const size_t begin_offset = find_offset(text, begin);
  return text.substr(begin_offset, std::max(begin_offset, find_offset(text, end)) - begin_offset);
}

uint32_t find_position(std::string_view text, std::string_view needle) {
  const size_t offset = text.find(needle);
  return offset == kNotFound ? 0 : count_characters(text.substr(0, offset)) + 1;
}

std::string_view take_field(std::string_view text, std::string_view delimiter, int64_t number) {
  for (; number > 1; --number) {
    const size_t offset = text.find(delimiter);
    if (offset == kNotFound) return "";
    text.remove_prefix(offset + delimiter.size());
  }
  return text.substr(0, text.find(delimiter));
}

std::string_view trim_characters(std::string_view text, std::string_view leading,
                                 std::string_view trailing) {
  for (std::string_view remainder = text;
       !remainder.empty() && leading.contains(remove_first_character(remainder));) {
    text = remainder;
  }
  for (size_t offset = text.size(); offset-- > 0;) {
    if (is_continuation_byte(text[offset])) continue;
    if (!trailing.contains(text.substr(offset))) break;
    text = text.substr(0, offset);
  }
  return text;
}

std::string_view replace_text(std::string_view text, std::string_view source,
                              std::string_view target, ScratchArena& arena) {
  size_t offset = text.find(source);
  if (offset == kNotFound) return text;
  char* const begin = arena.allocate_characters(text.size() * kMaxReplacementGrowth);
  char* end = begin;
  for (; offset != kNotFound; offset = text.find(source)) {
    end = std::ranges::copy(target, std::copy_n(text.data(), offset, end)).out;
    text.remove_prefix(offset + source.size());
  }
  end = std::ranges::copy(text, end).out;
  arena.return_characters(end);
  return {begin, end};
}

}  // namespace nyala::exec
