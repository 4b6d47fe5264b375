// The state of one aggregate for every group.
#pragma once

#include <memory>
#include <optional>
#include <span>

#include "common/data/column_batch.h"
#include "common/result.h"
#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// Groups are numbered as in GroupIndex: group 0 collects what should be ignored, which may be
/// arbitrary elements. No row that is added to another group is NULL.
class Accumulator {
 public:
  virtual ~Accumulator() = default;

  /// Must precede the use of new groups.
  virtual void resize_groups(size_t group_count) = 0;

  /// Adds each row of the batch to groups[row], which is 0 exactly outside `rows`.
  virtual Result<void> add_rows(const uint32_t* groups, const Operand& values, const RowSet& rows,
                                ScratchArena& arena) = 0;

  /// Returns the bytes per row that reduce_rows reads, or nothing if it must not be called.
  virtual std::optional<size_t> get_reduction_cost(const Operand& values) const {
    return std::nullopt;
  }
  /// Converts the values of a batch, once, to the input of reduce_rows.
  virtual Operand prepare_reduction(const Operand& values, size_t batch_size,
                                    ScratchArena& arena) const {
    return values;
  }
  /// Adds row_count > 0 rows to one group, in one vectorized pass over the batch.
  virtual Result<void> reduce_rows(uint32_t group, const Operand& values, const RowSet& rows,
                                   size_t row_count) {
    std::unreachable();
  }
  /// The same for each of `partitions`.
  virtual Result<void> reduce_partitions(std::span<const RowPartition> partitions,
                                         const Operand& values) {
    for (const RowPartition& partition : partitions) {
      RETURN_IF_ERROR(reduce_rows(partition.group, values, partition.rows, partition.row_count));
    }
    return {};
  }

  /// False only if values within `statistics` cannot change `group`, which has a value.
  virtual bool can_change(uint32_t group, const BlockStatistics& statistics) const { return true; }

  /// Of a count or a sum: stores each group's value, rounded, with infinity for NaN.
  virtual void estimate_values(std::span<double> values) const { std::unreachable(); }
  /// Removes all but the ascending `groups`, which become groups 1 and up.
  virtual void keep_groups(std::span<const uint32_t> groups) = 0;

  /// Writes the state of groups 1 and up.
  virtual void write_state(ByteWriter& writer) const = 0;
  /// Adds such a state, whose group i + 1 is groups[i] here, which may be 0 or repeat. Malformed
  /// input fails `reader`.
  virtual Result<void> merge_state(ByteReader& reader, std::span<const uint32_t> groups) = 0;

  /// Appends the result of each of `groups`, and NULL for group 0.
  virtual Result<void> append_results(std::span<const uint32_t> groups, Column& column) const = 0;

  virtual size_t get_size_bytes() const = 0;
};

/// Those whose result can be NULL do not record whether a group has a value; their caller does.
std::unique_ptr<Accumulator> make_count_accumulator();
std::unique_ptr<Accumulator> make_sum_accumulator(Type argument_type);
std::unique_ptr<Accumulator> make_extreme_accumulator(Type argument_type, bool is_max,
                                                      size_t memory_limit_bytes);
std::unique_ptr<Accumulator> make_variance_accumulator();
std::unique_ptr<Accumulator> make_numeric_sum_accumulator();
std::unique_ptr<Accumulator> make_interval_sum_accumulator();
std::unique_ptr<Accumulator> make_distinct_accumulator(Type argument_type,
                                                       size_t memory_limit_bytes);

/// Accumulator::keep_groups for one array that is indexed by group, or empty.
template <class T>
void keep_elements(std::vector<T>& elements, std::span<const uint32_t> groups) {
  if (elements.empty()) return;
  std::vector<T> kept{std::move(elements[0])};
  kept.reserve(groups.size() + 1);
  for (const uint32_t group : groups) kept.push_back(std::move(elements[group]));
  elements = std::move(kept);
}

template <class T>
size_t get_capacity_bytes(const std::vector<T>& elements) {
  return elements.capacity() * sizeof(T);
}

}  // namespace nyala::exec
