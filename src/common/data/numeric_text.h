// PostgreSQL's text of a numeric, which has no exponent and keeps the value's scale.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "common/result.h"

namespace nyala {

/// Returns the text of digits * 10^-scale, or nothing if that is out of range for numeric.
std::optional<std::string> format_numeric(bool is_negative, std::string digits, int64_t scale);

/// Returns what PostgreSQL prints for `text` as a numeric, or as a numeric(precision, scale).
Result<std::string> make_canonical_numeric(std::string_view text,
                                           std::optional<uint32_t> precision = {}, int scale = 0);

}  // namespace nyala
