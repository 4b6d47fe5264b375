// PostgreSQL's text functions for single values. Every argument is well-formed UTF-8.
#pragma once

#include <cstdint>
#include <string_view>

#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

// Each computes the ExpressionKind of a similar name.
std::string_view take_substring(std::string_view text, int64_t begin, int64_t end);
uint32_t find_position(std::string_view text, std::string_view needle);
std::string_view take_field(std::string_view text, std::string_view delimiter, int64_t number);
std::string_view trim_characters(std::string_view text, std::string_view leading,
                                 std::string_view trailing);
std::string_view replace_text(std::string_view text, std::string_view source,
                              std::string_view target, ScratchArena& arena);

}  // namespace nyala::exec
