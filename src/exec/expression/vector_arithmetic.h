// Arithmetic, casts and time bins over a batch.
//
// Each operation first tries to prove from the bounds of its operands that no row overflows or is
// infinite, and then runs unchecked kernels. Otherwise it applies scalar_operations.h to each row.
#pragma once

#include "common/result.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// Computes kAdd to kCast, kFloor and the time bins. A unary operation ignores `right`. Requires
/// that `rows` is not empty and has no NULL. The result's null bitmap is unspecified.
Result<Operand> compute_operation(const Expression& expression, const Operand& left,
                                  const Operand& right, const RowSet& rows, ScratchArena& arena);

/// Applies compute_bin_index, under the same conditions.
Result<Operand> compute_bin_indexes(const Expression& expression, const Operand& timestamps,
                                    const RowSet& rows, ScratchArena& arena);

}  // namespace nyala::exec
