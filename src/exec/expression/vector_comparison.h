// Comparisons over a batch.
#pragma once

#include "exec/expression/comparison_kinds.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// Keeps the rows that satisfy `comparison`. Requires compatible types, and no NULL in `rows`.
void keep_satisfying_rows(Comparison comparison, const Operand& left, const Operand& right,
                          RowSet& rows, ScratchArena& arena);

/// Equality is tested by size first, which decides most rows without reading the bytes.
inline bool is_satisfied(Comparison comparison, std::string_view left, std::string_view right) {
  if (comparison.accepts_less != comparison.accepts_greater) {
    return comparison.is_satisfied(left <=> right);
  }
  return (left == right) == comparison.accepts_equal;
}

}  // namespace nyala::exec
