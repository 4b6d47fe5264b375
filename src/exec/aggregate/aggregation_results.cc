// The methods of AggregationState that finalize, filter, order and drop groups.
#include <cmath>

#include "exec/aggregate/aggregation_state.h"
#include "exec/aggregate/number_list.h"
#include "exec/result/row_sorting.h"

namespace nyala::exec {
namespace {

/// With more candidates, a second round is hardly cheaper than reading all groups.
constexpr size_t kMaxCandidateCount = 10'000;

std::vector<uint32_t> select_groups(std::span<const uint32_t> groups, std::vector<uint32_t> rows) {
  for (uint32_t& row : rows) row = groups[row];
  return rows;
}

}  // namespace

Result<void> AggregationState::append_output(size_t output_index, std::span<const uint32_t> groups,
                                             Column& column) const {
  column.reserve_rows(groups.size());
  if (output_index < grouping_.get_key_count()) {
    grouping_.append_keys(output_index, groups, column);
    return {};
  }
  const AggregateState& aggregate = aggregates_[output_index - grouping_.get_key_count()];
  if (aggregate.total_count_index) {
    Column counts(column.get_type());
    RETURN_IF_ERROR(
        append_output(grouping_.get_key_count() + *aggregate.total_count_index, groups, counts));
    RETURN_IF_ERROR(aggregate.accumulator->append_results(groups, counts));
    for (size_t row = 0; row < groups.size(); ++row) {
      // Unsigned, because the counts of a malformed partial result could overflow.
      column.append_int64(static_cast<int64_t>(static_cast<uint64_t>(counts.get_int64(row)) -
                                               counts.get_int64(groups.size() + row)));
    }
    return {};
  }
  if (!aggregate.is_nullable()) return aggregate.accumulator->append_results(groups, column);
  std::vector<uint32_t> valued_groups(groups.begin(), groups.end());
  for (uint32_t& group : valued_groups) group = aggregate.value_flags[group] != 0 ? group : 0;
  return aggregate.accumulator->append_results(valued_groups, column);
}

Result<ColumnBatch> AggregationState::compute_outputs(std::span<const size_t> output_indexes,
                                                      std::span<const uint32_t> groups) const {
  size_t string_bytes = 0;
  for (size_t index = 0; index < grouping_.get_key_count(); ++index) {
    if (std::ranges::contains(output_indexes, index)) {
      string_bytes += grouping_.count_string_bytes(index, groups);
    }
  }
  RETURN_IF_ERROR(check_size(string_bytes));
  ColumnBatch outputs = make_empty_batch(output_types_);
  outputs.row_count = groups.size();
  for (const size_t index : output_indexes) {
    Column& column = outputs.columns[index];
    if (column.get_row_count() == 0) RETURN_IF_ERROR(append_output(index, groups, column));
  }
  return outputs;
}

Result<std::vector<uint32_t>> AggregationState::find_result_groups() const {
  std::vector<uint32_t> groups = list_numbers<uint32_t>(1, grouping_.get_group_count());
  if (group_filter_) {
    ASSIGN_OR_RETURN(const ColumnBatch outputs,
                     compute_outputs(group_filter_->get_output_indexes(), groups));
    ASSIGN_OR_RETURN(std::vector<uint32_t> rows, group_filter_->find_passing_rows(outputs));
    groups = select_groups(groups, std::move(rows));
  }
  std::vector<size_t> sort_outputs;
  for (const SortKey& key : sort_keys_) sort_outputs.push_back(key.output_index);
  ASSIGN_OR_RETURN(const ColumnBatch outputs, compute_outputs(sort_outputs, groups));
  return select_groups(groups, find_first_rows(outputs, sort_keys_, limit_));
}

Result<ColumnBatch> AggregationState::take_result() {
  ASSIGN_OR_RETURN(const std::vector<uint32_t> groups, find_result_groups());
  return compute_outputs(list_numbers<size_t>(0, output_types_.size()), groups);
}

void AggregationState::keep_groups(std::span<const uint32_t> groups) {
  grouping_.keep_groups(groups);
  for (AggregateState& aggregate : aggregates_) {
    aggregate.accumulator->keep_groups(groups);
    keep_elements(aggregate.value_flags, groups);
    aggregate.first_empty_group = 1;
  }
}

Result<void> AggregationState::keep_result_groups() {
  ASSIGN_OR_RETURN(std::vector<uint32_t> groups, find_result_groups());
  if (groups.size() == grouping_.get_group_count()) return {};
  std::ranges::sort(groups);
  keep_groups(groups);
  return {};
}

GroupRanking AggregationState::rank_groups() const {
  const SortKey& key = sort_keys_[0];
  const AggregateState& aggregate = aggregates_[key.output_index - grouping_.get_key_count()];
  std::vector<double> values(grouping_.get_group_count() + 1);
  aggregate.accumulator->estimate_values(values);
  if (aggregate.total_count_index) {
    std::vector<double> totals(values.size());
    aggregates_[*aggregate.total_count_index].accumulator->estimate_values(totals);
    std::ranges::transform(totals, values, values.begin(), std::minus());
  }
  for (size_t group = aggregate.first_empty_group; group < aggregate.value_flags.size(); ++group) {
    if (aggregate.value_flags[group] == 0) values[group] = std::nan("");
  }
  return {std::move(values), key.has_nulls_first, limit_};
}

void AggregationState::prune_groups(PruningMode mode) {
  if (const auto groups = pruning_record_->prune_groups(rank_groups(), mode)) keep_groups(*groups);
}

bool AggregationState::is_result_exact(std::optional<ColumnBatch>& candidate_keys) const {
  if (!pruning_record_ || pruning_record_->is_empty()) return true;
  const auto candidates = pruning_record_->find_candidates(rank_groups());
  if (!candidates) return false;
  if (candidates->are_complete) return true;
  if (candidates->groups.size() > kMaxCandidateCount) return false;
  const auto key_count = static_cast<ptrdiff_t>(grouping_.get_key_count());
  if (auto keys = compute_outputs(list_numbers<size_t>(0, key_count), candidates->groups)) {
    keys->columns.erase(keys->columns.begin() + key_count, keys->columns.end());
    candidate_keys = *std::move(keys);
  }
  return false;
}

}  // namespace nyala::exec
