// A consumer of the rows of a streaming plan.
#pragma once

#include <span>

#include "common/result.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

class RowSink {
 public:
  virtual ~RowSink() = default;

  /// `columns` has one operand per output, and is valid only during the call.
  virtual Result<void> add_batch(std::span<const Operand> columns, size_t row_count,
                                 ScratchArena& arena) = 0;
};

}  // namespace nyala::exec
