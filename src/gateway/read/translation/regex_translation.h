// Translates PostgreSQL's regular expressions into RE2's syntax. Requires C++ mode.
#pragma once

#include <string>
#include <string_view>

namespace nyala {

/// Returns a pattern that matches the same texts as `pattern` does under the default collation.
/// Every character set is spelled out from PostgreSQL's Unicode tables, so RE2's own are not used.
/// Throws UnsupportedExpression for back references, lookaround, word boundaries and embedded
/// options other than (?i), and for every pattern that PostgreSQL rejects.
std::string translate_regular_expression(std::u32string_view pattern, bool ignores_case);

struct CapturingPattern {
  std::string translation;
  size_t group_count = 0;
  bool can_be_empty = true;
};

/// The same, but the match and its groups are PostgreSQL's too. Also throws for alternatives, lazy
/// quantifiers and most quantified groups.
CapturingPattern translate_capturing_pattern(std::u32string_view pattern, bool ignores_case);

}  // namespace nyala
