#pragma once

#include <string>
#include <string_view>

namespace nyala {

/// Replaces each string, number and comment in `sql`, which may be truncated, by "?". Drops the
/// rest after a backslash in a string, whose end then depends on the session's settings.
std::string mask_literals(std::string_view sql);

}  // namespace nyala
