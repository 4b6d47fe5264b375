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

}  // namespace nyala
