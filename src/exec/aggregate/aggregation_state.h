// The result of a plan with aggregation.
#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "exec/aggregate/accumulator.h"
#include "exec/aggregate/group_filter.h"
#include "exec/aggregate/group_pruning.h"
#include "exec/aggregate/grouping.h"
#include "exec/block_cursor.h"
#include "exec/result/result_state.h"

namespace nyala::exec {

/// The rows of a batch that one aggregate receives: those that pass its filter and are not NULL.
struct AggregateInput {
  Operand values;
  RowSet rows;
  /// False only if `rows` are all the rows that are aggregated.
  bool is_restricted = false;
};

/// Rows that are ignored rather than removed all update group 0, so each waits for the one before.
constexpr bool is_worth_compacting(size_t row_count, size_t batch_size) {
  return 4 * row_count < 3 * batch_size;
}

/// Returns the index of a count of all rows, if `aggregate` counts the values of an expression. Its
/// state is then the number of NULLs.
std::optional<size_t> find_total_count(const ScanPlan& plan, const Aggregate& aggregate);

/// A batch with few key combinations is split into one row set each, which the accumulators reduce
/// with SIMD. Otherwise every row is mapped to its group, and added to it by a scalar loop.
class AggregationState final : public ResultState {
 public:
  AggregationState(const ScanPlan& plan, size_t memory_limit_bytes);

  /// Starts a batch, with the arguments of Grouping::assign_rows. Then each aggregate needs
  /// add_input, unless can_change_extreme is false.
  Result<void> start_batch(std::span<Operand> keys, const RowSet& rows, ScratchArena& arena);
  /// False if values within `statistics` leave a kMin or kMax as it is in every group of the batch.
  bool can_change_extreme(size_t aggregate_index, const BlockStatistics& statistics) const;
  /// `rows` and `arena` are those of start_batch. It modifies `input`.
  Result<void> add_input(size_t aggregate_index, AggregateInput& input, const RowSet& rows,
                         ScratchArena& arena);
  Result<void> finish_batch() const { return check_memory_limit(); }

  /// Drops groups as PruningRecord describes. Requires ScanPlan::allows_group_pruning.
  void prune_groups(PruningMode mode);
  /// Drops the groups that the group filter or the limit exclude. Requires keys, and that no other
  /// state has a part of one of its groups.
  Result<void> keep_result_groups();
  /// False if groups were pruned, and the result may lack some or have incomplete ones. Then
  /// `candidate_keys` receives the keys of a few groups that include the result's, if it can.
  bool is_result_exact(std::optional<ColumnBatch>& candidate_keys) const;

  /// Merges the groups of a trusted partial result that pass `filters`. Its plan has one further
  /// key for each filter, and no allows_group_pruning. Requires
  /// that no group has been dropped.
  Result<void> merge_filtered_result(std::string_view partial_result,
                                     std::span<const GroupKeyFilter> filters);

  size_t get_group_count() const { return grouping_.get_group_count(); }
  Result<ColumnBatch> take_result() override;
  bool is_limit_reached() const override { return limit_ == 0; }
  size_t get_size_bytes() const override;

 private:
  struct AggregateState {
    AggregateKind kind;
    Type argument_type;
    /// If set, this count accumulates its NULLs, usually none, and subtracts them from that count.
    std::optional<size_t> total_count_index;
    std::unique_ptr<Accumulator> accumulator;
    /// By group: 1 once it has a value. Empty for a count, which is never NULL.
    std::vector<uint8_t> value_flags;
    /// Every group before it has a value.
    size_t first_empty_group = 1;
    /// Accumulator::get_reduction_cost in the last batch, which predicts it for the next.
    std::optional<size_t> reduction_cost;

    bool is_nullable() const {
      return kind != AggregateKind::kCount && kind != AggregateKind::kCountDistinct;
    }
    void resize_groups(size_t group_count) {
      accumulator->resize_groups(group_count);
      if (is_nullable()) value_flags.resize(group_count + 1);
    }
    /// Records that each of `groups` has a value. They include every group from first_new_group on
    /// if covers_new_groups is true.
    void flag_groups(std::span<const uint32_t> groups, size_t first_new_group,
                     bool covers_new_groups);
  };

  void reset_aggregates();
  Result<void> resize_aggregates();
  size_t get_max_partition_count(size_t batch_size) const;
  Result<void> reduce_partitions(AggregateState& aggregate, const AggregateInput& input,
                                 ScratchArena& arena);

  void take_state(ByteWriter& writer) override;
  Result<void> merge_state(ByteReader& reader) override;
  /// Reads the part of a state after the keys and the pruning record. `groups` is the result of
  /// Grouping::merge_keys, which added the groups from first_new_group on.
  Result<void> merge_aggregates(ByteReader& reader, std::span<const uint32_t> groups,
                                size_t first_new_group);

  Result<void> append_output(size_t output_index, std::span<const uint32_t> groups,
                             Column& column) const;
  /// Returns the outputs of `groups`. The columns that are not in `output_indexes` are empty.
  Result<ColumnBatch> compute_outputs(std::span<const size_t> output_indexes,
                                      std::span<const uint32_t> groups) const;
  /// Applies the group filter, the order and the limit.
  Result<std::vector<uint32_t>> find_result_groups() const;
  GroupRanking rank_groups() const;
  void keep_groups(std::span<const uint32_t> groups);

  std::vector<Type> output_types_;
  std::vector<SortKey> sort_keys_;
  uint64_t limit_;
  uint64_t max_group_count_;
  std::unique_ptr<const GroupFilter> group_filter_;
  /// Set if the plan allows pruning.
  std::optional<PruningRecord> pruning_record_;
  Grouping grouping_;
  /// Those of the batch, with only the rows of one input.
  std::vector<RowPartition> restricted_partitions_;
  std::vector<AggregateState> aggregates_;
  size_t first_new_group_ = 0;  ///< Of the current batch.
  /// The size of the accumulators to which the current batch has added rows. Each may grow to the
  /// whole memory limit, so the sum is checked after each.
  size_t added_state_bytes_ = 0;
};

}  // namespace nyala::exec
