// Parsing and formatting of dates and timestamps. Each function requires one of those types.
#pragma once

#include <optional>
#include <string>
#include <string_view>

#include "common/data/types.h"
#include "interchange/text/text_format.h"

namespace nyala {

/// Accepts the forms that docs/guide/import-export.md lists. A value that `type` cannot hold
/// exactly is an error. The caller checks the result against the range of `type`.
Result<Int128> parse_datetime(std::string_view text, Type type, const TextFormat& format);

/// Returns the type that holds `text` exactly, if `text` is evidently a date or a timestamp and not
/// a code such as 20240131 or 1234-5-6. The order of day and month may be unknown.
std::optional<TypeKind> classify_datetime(std::string_view text);

/// Returns PostgreSQL's ISO form, in UTC.
std::string format_datetime(int64_t value, Type type);

}  // namespace nyala
