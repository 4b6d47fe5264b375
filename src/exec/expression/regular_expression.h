// The patterns of kRegexMatch.
#pragma once

#include <memory>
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

  /// True if a part of `text` matches.
  bool is_match(std::string_view text) const;

 private:
  std::shared_ptr<const re2::RE2> program_;
};

}  // namespace nyala::exec
