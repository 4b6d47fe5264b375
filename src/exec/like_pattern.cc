#include "exec/like_pattern.h"

#include <numeric>
#include <ranges>
#include <span>

#include "common/utf8.h"

namespace nyala::exec {
namespace {

/// Returns false, leaving `text` unspecified, if `literals` do not match at its start.
bool remove_matching_prefix(std::span<const std::string> literals, std::string_view& text) {
  for (const std::string& literal : literals) {
    if (&literal != &literals.front()) {
      if (text.empty()) return false;
      remove_first_character(text);
    }
    if (!text.starts_with(literal)) return false;
    text.remove_prefix(literal.size());
  }
  return true;
}

bool has_matching_suffix(std::span<const std::string> literals, std::string_view text) {
  for (const std::string& literal : literals | std::views::reverse) {
    if (&literal != &literals.back()) {
      while (!text.empty() && is_continuation_byte(text.back())) text.remove_suffix(1);
      if (text.empty()) return false;
      text.remove_suffix(1);
    }
    if (!text.ends_with(literal)) return false;
    text.remove_suffix(literal.size());
  }
  return true;
}

/// Removes `text` up to the end of the leftmost match, which leaves most for later segments.
bool remove_through_match(std::span<const std::string> literals, std::string_view& text) {
  while (true) {
    const size_t offset = text.find(literals.front());
    if (offset == std::string_view::npos) return false;
    text.remove_prefix(offset);
    std::string_view remainder = text;
    if (remove_matching_prefix(literals, remainder)) {
      text = remainder;
      return true;
    }
    if (text.empty()) return false;
    remove_first_character(text);
  }
}

}  // namespace

LikePattern::LikePattern(std::string_view pattern, std::span<const Value> replacements)
    : segments_{Segment(1)} {
  std::iota(ascii_replacements_.begin(), ascii_replacements_.end(), 0);
  for (size_t index = 0; index < replacements.size(); index += 2) {
    const auto& source = std::get<std::string>(replacements[index]);
    const auto& target = std::get<std::string>(replacements[index + 1]);
    replacements_[source] = target;
    if (source.size() == 1 && is_ascii(source[0])) {
      ascii_replacements_[source[0]] = target.size() == 1 ? target[0] : '\0';
    }
  }
  for (size_t offset = 0; offset < pattern.size(); ++offset) {
    if (pattern[offset] == '%') {
      segments_.emplace_back(1);
    } else if (pattern[offset] == '_') {
      segments_.back().emplace_back();
    } else {
      if (pattern[offset] == '\\' && offset + 1 < pattern.size()) ++offset;
      segments_.back().back().push_back(pattern[offset]);
    }
  }
}

std::string_view LikePattern::get_literal_prefix() const {
  return replacements_.empty() ? segments_.front().front() : std::string_view();
}

std::string_view LikePattern::find_inner_literal() const {
  if (!replacements_.empty()) return {};
  std::string_view longest;
  for (size_t index = 1; index + 1 < segments_.size(); ++index) {
    for (const std::string& literal : segments_[index]) {
      if (literal.size() > longest.size()) longest = literal;
    }
  }
  return longest;
}

std::string_view LikePattern::replace_characters(std::string_view text, std::string& buffer) const {
  buffer.clear();
  while (!text.empty()) {
    if (is_ascii(text[0]) && ascii_replacements_[text[0]] != '\0') {
      buffer.push_back(ascii_replacements_[text[0]]);
      text.remove_prefix(1);
      continue;
    }
    const std::string_view character = remove_first_character(text);
    const auto replacement = replacements_.find(character);
    buffer.append(replacement != replacements_.end() ? replacement->second : character);
  }
  return buffer;
}

bool LikePattern::is_match(std::string_view text) const {
  thread_local std::string buffer;
  return is_replaced_text_match(replacements_.empty() ? text : replace_characters(text, buffer));
}

bool LikePattern::is_replaced_text_match(std::string_view text) const {
  if (!remove_matching_prefix(segments_.front(), text)) return false;
  if (segments_.size() == 1) return text.empty();
  for (size_t index = 1; index + 1 < segments_.size(); ++index) {
    if (!remove_through_match(segments_[index], text)) return false;
  }
  return has_matching_suffix(segments_.back(), text);
}

}  // namespace nyala::exec
