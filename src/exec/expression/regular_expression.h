// The patterns of kRegexMatch and kRegexReplace.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"

namespace re2 {
class RE2;
}

namespace nyala::exec {

/// Matching takes time linear in the text, and bounded memory. Threads that share one object
/// contend for its lock.
class RegularExpression {
 public:
  /// `pattern` has RE2's syntax. Returns kInvalidArgument if it is malformed or too large.
  static Result<RegularExpression> compile_pattern(std::string_view pattern);

  /// A match cannot be interrupted, so a longer text is not searched.
  size_t get_max_text_bytes() const { return max_text_bytes_; }
  /// True if a part of `text` matches.
  bool is_match(std::string_view text) const;
  /// Sets `result` to `text` with its first match, or with all, replaced as kRegexReplace says.
  /// Returns false if the result or the searches are too long.
  bool replace_matches(std::string_view text, std::string_view replacement, bool replaces_all,
                       std::string& result) const;

 private:
  std::shared_ptr<const re2::RE2> program_;
  size_t max_text_bytes_ = 0;
};

}  // namespace nyala::exec
