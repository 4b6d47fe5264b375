// The functions of kMathFunction.
#pragma once

#include "common/data/expression.h"
#include "common/result.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// A function of one argument ignores `right`. Requires that `rows` has no NULL.
Result<Operand> compute_math_function(const Expression& expression, const Operand& left,
                                      const Operand& right, const RowSet& rows,
                                      ScratchArena& arena);

}  // namespace nyala::exec
