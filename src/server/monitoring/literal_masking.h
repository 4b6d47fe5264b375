// Removes the values from SQL text, which may be truncated or invalid.
#pragma once

#include <string>
#include <string_view>

namespace nyala {

/// Replaces each string, number and comment in `sql` by "?". Unless standard_conforming_strings was
/// on, as `has_standard_strings` says, the end of a string with a backslash before a quote is
/// unknown, and the rest is dropped.
std::string mask_literals(std::string_view sql, bool has_standard_strings);

/// Also replaces parameters, drops comments, and reduces white space, lists of values and repeated
/// rows to one, so that statements of one shape get the same text. Truncates that to `max_bytes`,
/// at the start of a UTF-8 character.
std::string normalize_statement(std::string_view sql, bool has_standard_strings, size_t max_bytes);

}  // namespace nyala
