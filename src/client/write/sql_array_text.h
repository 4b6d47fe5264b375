// The text of PostgreSQL's arrays.
#pragma once

#include "client/write/sql_type_text.h"

namespace nyala {

/// Implements make_canonical_text for an array type. Also accepts a JSON array, unless the elements
/// are JSON. An element that is a float, a date or a timestamp is validated and keeps its spelling.
Result<std::string> make_canonical_array(const SqlType& type, std::string_view text);

}  // namespace nyala
