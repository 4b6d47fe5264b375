// SQL LIKE patterns.
#pragma once

#include <string>
#include <string_view>
#include <vector>

namespace nyala::exec {

/// `%` matches any text, `_` one UTF-8 character, and a backslash escapes the next byte. Immutable.
/// Matching takes at most text size * pattern size steps.
class LikePattern {
 public:
  explicit LikePattern(std::string_view pattern);

  bool is_match(std::string_view text) const;
  /// Every match starts with it.
  std::string_view get_literal_prefix() const { return segments_.front().front(); }

  /// Returns the longest literal between two `%`, which every match contains. It may be empty.
  std::string_view find_inner_literal() const;

 private:
  /// The part between two `%`: literals, possibly empty, with one `_` between neighbors.
  using Segment = std::vector<std::string>;

  std::vector<Segment> segments_;
};

}  // namespace nyala::exec
