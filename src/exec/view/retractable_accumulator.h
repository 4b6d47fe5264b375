// The state of one aggregate for every group, from which rows can be removed again.
#pragma once

#include <memory>
#include <span>

#include "common/bytes.h"
#include "common/result.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"
#include "exec/scan_plan.h"
#include "exec/view/change_step.h"

namespace nyala::exec {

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

  // These require finish_update, and ascending `groups`.
  /// Writes the state of `groups`, in the format of the matching Accumulator::write_state.
  virtual void write_result(std::span<const uint32_t> groups, ByteWriter& writer) const = 0;
  /// Writes what retractions need too. `groups` are all groups.
  virtual void write_state(std::span<const uint32_t> groups, ByteWriter& writer) const = 0;
  /// Adds or retracts such a state, whose group i + 1 is groups[i] here, in any order. The rows of
  /// a retracted state must have been added. Malformed input fails `reader`.
  virtual Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups,
                                   RowSign sign) = 0;
  /// True if a few more retractions may fail finish_update.
  virtual bool needs_refresh() const { return false; }
  /// Of a sum: stores the rounded value of each of `groups`.
  virtual void estimate_values(std::span<const uint32_t> groups, std::span<double> values) const {
    std::unreachable();
  }
  virtual size_t get_size_bytes() const = 0;
};

/// False only for kNumericSum, whose scale depends on each value.
bool is_retractable(const Aggregate& aggregate);
/// Requires is_retractable(aggregate). Returns null for a count, which needs only its row count.
std::unique_ptr<RetractableAccumulator> make_retractable_accumulator(const Aggregate& aggregate,
                                                                     size_t memory_limit_bytes);

// The implementations.
std::unique_ptr<RetractableAccumulator> make_retractable_sum(Type argument_type);
std::unique_ptr<RetractableAccumulator> make_retractable_extreme(Type argument_type, bool is_max,
                                                                 size_t memory_limit_bytes);
std::unique_ptr<RetractableAccumulator> make_retractable_variance();
std::unique_ptr<RetractableAccumulator> make_retractable_interval_sum();
std::unique_ptr<RetractableAccumulator> make_retractable_distinct_count(Type argument_type,
                                                                        size_t memory_limit_bytes);

/// Adds `sign` times an untrusted `count` to `total`. Fails `reader` unless both are plausible.
inline void merge_count(ByteReader& reader, int64_t count, RowSign sign, int64_t& total) {
  constexpr int64_t kMaxRowCount = int64_t{1} << 60;
  if (count < 0 || count > kMaxRowCount - sign * total) return reader.mark_failed();
  total += sign * count;
}

/// Calls `visit(size_t row, Int128 value)` for each of `rows`.
template <class Visit>
void visit_integers(const Operand& values, const RowSet& rows, Visit visit) {
  if (!values.is_packed()) {
    return rows.for_each_row([&](size_t row) { visit(row, values.get_wide_integer(row)); });
  }
  visit_packed(values, [&](auto get_value) {
    rows.for_each_row([&](size_t row) { visit(row, get_value(row)); });
  });
}

}  // namespace nyala::exec
