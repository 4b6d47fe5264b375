// Reads parts of JSON text that has the form in which PostgreSQL prints a jsonb. On any other text
// the results are arbitrary, but well-formed UTF-8 stays so.
#pragma once

#include <string_view>

#include "exec/scratch_arena.h"

namespace nyala::exec {

/// Returns the value of the member whose name, with its quotes and escapes, is `quoted_name`.
/// Returns "" if there is none, or if `json` is not an object.
std::string_view find_json_member(std::string_view json, std::string_view quoted_name);

/// Returns the characters of a JSON string, and any other value unchanged.
std::string_view unquote_json(std::string_view json, ScratchArena& arena);

}  // namespace nyala::exec
