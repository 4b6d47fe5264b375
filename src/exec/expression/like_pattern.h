// SQL LIKE patterns.
#pragma once

#include <array>
#include <map>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/data/types.h"

namespace nyala::exec {

/// `%` matches any text, `_` one UTF-8 character, and a backslash escapes the next byte. Immutable.
/// Matching takes linear time, times 1/64 of the length of a part between two `%` that has a `_`.
class LikePattern {
 public:
  /// `replacements` are pairs of characters, as kLike describes.
  explicit LikePattern(std::string_view pattern, std::span<const Value> replacements = {});

  bool is_match(std::string_view text) const;
  /// Every match starts with it.
  std::string_view get_literal_prefix() const;

  /// Returns the longest literal between two `%`, which every match contains. It may be empty.
  std::string_view find_inner_literal() const;

 private:
  /// The part between two `%`: literals, possibly empty, with one `_` between neighbors.
  using Segment = std::vector<std::string>;

  bool is_replaced_text_match(std::string_view text) const;
  std::string_view replace_characters(std::string_view text, std::string& buffer) const;

  std::vector<Segment> segments_;
  std::map<std::string, std::string, std::less<>> replacements_;
  /// The replacement of each ASCII character, or 0 if that is in replacements_ only.
  std::array<char, 128> ascii_replacements_{};
};

}  // namespace nyala::exec
