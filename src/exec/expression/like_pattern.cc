#include "exec/expression/like_pattern.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstring>
#include <functional>
#include <numeric>
#include <ranges>
#include <span>

#include "common/data/utf8.h"

namespace nyala::exec {
namespace {

/// A segment up to this size may be compared at every offset of a text. A longer one is compared at
/// no more than kMaxAttemptCount offsets.
constexpr size_t kShortSegmentBytes = 16;
constexpr size_t kMaxAttemptCount = 64;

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

/// std::string_view::find is faster for short literals, but quadratic.
size_t find_literal(std::string_view text, std::string_view literal) {
  if (literal.size() <= kShortSegmentBytes || text.empty()) return text.find(literal);
  const void* match = memmem(text.data(), text.size(), literal.data(), literal.size());
  return match == nullptr ? std::string_view::npos : static_cast<const char*>(match) - text.data();
}

/// remove_through_match by the Shift-And algorithm, which reads each character of `text` once.
/// Bit N of the state is set if the last N + 1 characters match the start of the segment.
bool remove_through_bitwise_match(std::span<const std::string> literals, std::string_view& text) {
  // For each character, the indexes and values of the words of its mask that are not zero.
  absl::flat_hash_map<std::string_view, std::vector<std::pair<size_t, uint64_t>>> masks;
  std::vector<uint64_t> wildcard_mask;
  size_t length = 0;
  const auto add_position = [&] {
    wildcard_mask.resize(length / 64 + 1);
    return uint64_t{1} << (length++ % 64);
  };
  for (const std::string& literal : literals) {
    if (&literal != &literals.front()) {
      const uint64_t bit = add_position();
      wildcard_mask.back() |= bit;
    }
    for (std::string_view remainder = literal; !remainder.empty();) {
      auto& words = masks[remove_first_character(remainder)];
      if (words.empty() || words.back().first != length / 64) words.emplace_back(length / 64, 0);
      words.back().second |= add_position();
    }
  }
  std::vector<uint64_t> state(wildcard_mask.size());
  std::vector<uint64_t> shifted(state.size());
  while (!text.empty()) {
    shifted[0] = state[0] << 1 | 1;
    for (size_t word = 1; word < state.size(); ++word) {
      shifted[word] = state[word] << 1 | state[word - 1] >> 63;
    }
    std::ranges::transform(shifted, wildcard_mask, state.begin(), std::bit_and());
    if (const auto mask = masks.find(remove_first_character(text)); mask != masks.end()) {
      for (const auto& [word, bits] : mask->second) state[word] |= shifted[word] & bits;
    }
    if (state.back() >> ((length - 1) % 64) != 0) return true;
  }
  return false;
}

/// Removes `text` up to the end of the leftmost match, which leaves most for later segments.
bool remove_through_match(std::span<const std::string> literals, std::string_view& text) {
  for (size_t attempt_count = 0;; ++attempt_count) {
    if (attempt_count == kMaxAttemptCount) {
      size_t segment_bytes = 0;
      for (const std::string& literal : literals) segment_bytes += literal.size() + 1;
      if (segment_bytes > kShortSegmentBytes) return remove_through_bitwise_match(literals, text);
    }
    const size_t offset = find_literal(text, literals.front());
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
  if (replacements_.empty()) return is_replaced_text_match(text);
  constexpr size_t kMaxRetainedBytes = 256 << 10;
  thread_local std::string retained_buffer;
  std::string own_buffer;
  return is_replaced_text_match(
      replace_characters(text, text.size() <= kMaxRetainedBytes ? retained_buffer : own_buffer));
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
