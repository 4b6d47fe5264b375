// The state of one aggregate for every group, from which rows can be removed again.
#pragma once

#include <memory>
#include <span>

#include "common/bytes.h"
#include "common/result.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// 1 adds rows, and -1 retracts them.
using RowSign = int;

/// Groups are numbered from 1. Between two calls of finish_update, additions and retractions may
/// have any order. After an error, the state is unusable.
class RetractableAccumulator {
 public:
  virtual ~RetractableAccumulator() = default;

  /// Must precede the use of new groups.
  virtual void resize_groups(size_t group_count) = 0;
  /// Applies each of `rows`, whose values are not NULL, to groups[row].
  virtual Result<void> apply_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                                  RowSign sign, ScratchArena& arena) = 0;
  /// Requires that every retracted row has been added.
  virtual Result<void> finish_update() { return {}; }
  /// Adds group `index + 1` of `other`, which is of the same aggregate, to groups[index]. Requires
  /// finish_update of both, and an aggregate that is no distinct count.
  virtual Result<void> merge_state(const RetractableAccumulator& other,
                                   std::span<const uint32_t> groups) {
    std::unreachable();
  }

  /// Writes the state of `groups`, in the format of the matching Accumulator::write_state.
  virtual void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const = 0;
  /// Of a sum: stores the rounded value of each of `groups`.
  virtual void estimate_values(std::span<const uint32_t> groups, std::span<double> values) const {
    std::unreachable();
  }
  virtual size_t get_size_bytes() const = 0;
};

/// True for counts, distinct counts, exact sums and the extremes of numbers.
bool is_retractable(const Aggregate& aggregate);
/// Requires is_retractable(aggregate). Returns null for a count, which needs only its row count.
std::unique_ptr<RetractableAccumulator> make_retractable_accumulator(const Aggregate& aggregate,
                                                                     size_t memory_limit_bytes);

}  // namespace nyala::exec
