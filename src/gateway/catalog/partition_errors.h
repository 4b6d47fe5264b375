#pragma once

#include <optional>
#include <string_view>

#include "gateway/postgres/error_bridge.h"

namespace nyala {

/// An ErrorFilter. A partition is a view, so the parser finds no system column of it, before any
/// hook runs. Returns SQLSTATE 0A000 for that error.
std::optional<SqlError> explain_partition_error(int sqlstate, std::string_view message);

}  // namespace nyala
