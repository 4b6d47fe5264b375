// PostgreSQL's pattern matching and case conversion as pushed expressions. Requires C++
// mode.
#pragma once

#include <string_view>

#include "gateway/postgres.h"
#include "gateway/read/translation/expression_algebra.h"

namespace nyala {

enum class CaseConversion : uint8_t { kNone, kLower, kUpper };

/// Returns lower(text) or upper(text).
Expression make_case_conversion(CaseConversion conversion, Oid collation, Expression text);

/// Returns `conversion`(operand) `name` pattern, where `name` is the operator of LIKE, ILIKE, =, ~,
/// ~* or their negations, or ^@. `pattern` must be a constant.
Expression make_text_match(std::string_view name, Oid collation, CaseConversion conversion,
                           Expression operand, const Expression& pattern);

/// These return regexp_replace, and substring with a pattern.
Expression make_regex_replacement(Oid collation, Expression text, std::string_view pattern,
                                  std::string_view replacement, std::string_view flags);
Expression make_regex_substring(Oid collation, Expression text, std::string_view pattern);

}  // namespace nyala
