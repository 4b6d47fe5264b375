// Reads parts of JSON text as PostgreSQL reads them of a jsonb. The text usually has the form that
// PostgreSQL prints, but 0.2.0 stored any form. On invalid JSON the results are arbitrary, but
// well-formed UTF-8 stays so.
#pragma once

#include <string_view>

#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// Returns the value of the last member whose name, as PostgreSQL prints it, is `quoted_name`. A
/// string has that form too. Returns "" if there is none, or if `json` is not an object.
std::string_view find_json_member(std::string_view json, std::string_view quoted_name,
                                  ScratchArena& arena);

/// For a result of find_json_member, returns the characters of a string, and any other value as
/// PostgreSQL prints it.
std::string_view unquote_json(std::string_view json, ScratchArena& arena);

}  // namespace nyala::exec
