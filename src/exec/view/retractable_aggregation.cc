#include "exec/view/retractable_aggregation.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "exec/aggregate/aggregate_input.h"
#include "exec/aggregate/aggregation_state.h"
#include "exec/kernels/kernels.h"
#include "exec/result/partial_format.h"

namespace nyala::exec {

RetractableAggregation::RetractableAggregation(ScanPlan plan, size_t bound_count,
                                               size_t memory_limit_bytes)
    : plan_(std::move(plan)),
      memory_limit_bytes_(memory_limit_bytes),
      evaluator_(plan_, memory_limit_bytes),
      filter_(plan_),
      keys_(plan_.projections.size() - bound_count),
      grouping_(std::span(plan_.source.projections).first(keys_.size()), memory_limit_bytes) {
  for (const Aggregate& aggregate : plan_.source.aggregates) {
    aggregates_.push_back({aggregate.kind, find_total_count(plan_.source, aggregate).has_value(),
                           make_retractable_accumulator(aggregate, memory_limit_bytes)});
  }
  // A plan without keys has one group. The first block reports an excess.
  row_counts_.resize(get_group_count() + 1);
  empty_group_count_ = get_group_count();
  for (AggregateState& aggregate : aggregates_) {
    if (aggregate.accumulator != nullptr) aggregate.accumulator->resize_groups(get_group_count());
  }
}

Result<void> RetractableAggregation::apply_block(BlockCursor& cursor, size_t row_count,
                                                 RowSign sign,
                                                 std::span<const Bounds> accepted_values) {
  if (!filter_.can_block_match(cursor)) return {};
  RETURN_IF_ERROR(evaluator_.start_block(cursor, row_count));
  const RowSet& rows = evaluator_.get_selected_rows();
  for (size_t index = 0; index < accepted_values.size() && !rows.is_empty(); ++index) {
    ASSIGN_OR_RETURN(const Operand values,
                     evaluator_.evaluate_node(plan_.projections[keys_.size() + index], rows));
    RowSet accepted_rows = find_valid_rows(values, rows);
    keep_within_bounds(values, accepted_values[index], accepted_rows);
    evaluator_.select_rows(accepted_rows);
  }
  RETURN_IF_ERROR(filter_.select_matching_rows(evaluator_));
  if (evaluator_.get_selected_count() == 0) return {};
  evaluator_.compact_sparse_batch();
  ASSIGN_OR_RETURN(const uint32_t* groups, assign_groups());
  size_t empty_group_count = empty_group_count_;
  rows.for_each_row([&](size_t row) {
    int64_t& count = row_counts_[groups[row]];
    empty_group_count -= count == 0 ? 1 : 0;
    count += sign;
    empty_group_count += count == 0 ? 1 : 0;
  });
  empty_group_count_ = empty_group_count;
  size_t size_bytes = 0;
  for (size_t index = 0; index < aggregates_.size(); ++index) {
    RETURN_IF_ERROR(apply_to_aggregate(index, groups, sign));
    RETURN_IF_ERROR(check_size(size_bytes += aggregates_[index].get_size_bytes()));
  }
  return check_size(get_size_bytes());
}

Result<void> RetractableAggregation::check_size(size_t size_bytes) const {
  if (size_bytes <= memory_limit_bytes_) return {};
  return make_error(ErrorCode::kLimitExceeded, "a view exceeds memory_limit_bytes={}",
                    memory_limit_bytes_);
}

Result<const uint32_t*> RetractableAggregation::assign_groups() {
  const RowSet& rows = evaluator_.get_selected_rows();
  for (size_t index = 0; index < keys_.size(); ++index) {
    ASSIGN_OR_RETURN(keys_[index], evaluator_.evaluate_node(plan_.projections[index], rows));
  }
  grouping_.assign_rows(keys_, rows, /*max_partition_count=*/0, evaluator_.get_arena());
  const uint32_t* groups = grouping_.find_row_groups();
  RETURN_IF_ERROR(resize_groups());
  return groups;
}

Result<void> RetractableAggregation::resize_groups() {
  const size_t group_count = get_group_count();
  empty_group_count_ += group_count + 1 - row_counts_.size();
  row_counts_.resize(group_count + 1);
  size_t size_bytes = 0;
  for (AggregateState& aggregate : aggregates_) {
    if (aggregate.accumulator != nullptr) aggregate.accumulator->resize_groups(group_count);
    if (!aggregate.omitted_counts.empty()) aggregate.omitted_counts.resize(group_count + 1);
    RETURN_IF_ERROR(check_size(size_bytes += aggregate.get_size_bytes()));
  }
  return {};
}

Result<void> RetractableAggregation::apply_to_aggregate(size_t index, const uint32_t* groups,
                                                        RowSign sign) {
  AggregateState& aggregate = aggregates_[index];
  AggregateInput input;
  RETURN_IF_ERROR(evaluate_aggregate_input(plan_.aggregates[index], evaluator_, input));
  const RowSet omitted_rows = subtract_rows(evaluator_.get_selected_rows(), input.rows);
  if (!omitted_rows.is_empty()) {
    aggregate.omitted_counts.resize(row_counts_.size());
    omitted_rows.for_each_row([&](size_t row) { aggregate.omitted_counts[groups[row]] += sign; });
  }
  if (aggregate.accumulator == nullptr || input.rows.is_empty()) return {};
  return aggregate.accumulator->apply_rows(groups, input.values, input.rows, sign,
                                           evaluator_.get_arena());
}

Result<void> RetractableAggregation::finish_update() {
  for (const AggregateState& aggregate : aggregates_) {
    if (aggregate.accumulator != nullptr) RETURN_IF_ERROR(aggregate.accumulator->finish_update());
  }
  return {};
}

std::unique_ptr<RetractableAggregation> RetractableAggregation::create_part() const {
  if (std::ranges::contains(plan_.source.aggregates, AggregateKind::kCountDistinct,
                            &Aggregate::kind)) {
    return nullptr;
  }
  return std::make_unique<RetractableAggregation>(
      plan_.source, plan_.projections.size() - keys_.size(), memory_limit_bytes_);
}

Result<void> RetractableAggregation::merge_aggregation(const RetractableAggregation& other) {
  std::vector<uint32_t> groups(other.get_group_count());
  if (groups.empty()) return {};
  std::ranges::iota(groups, 1);
  std::string keys;
  ByteWriter writer(keys);
  other.grouping_.write_keys(groups, writer);
  ByteReader reader(keys);
  groups = grouping_.merge_keys(reader);
  if (reader.has_failed()) {
    return make_error(ErrorCode::kUnavailable, "a view cannot merge group_count={}",
                      other.get_group_count());
  }
  RETURN_IF_ERROR(resize_groups());
  const auto add_counts = [&](const std::vector<int64_t>& source, std::vector<int64_t>& target) {
    if (source.empty()) return;
    target.resize(row_counts_.size());
    for (size_t index = 0; index < groups.size(); ++index)
      target[groups[index]] += source[index + 1];
  };
  add_counts(other.row_counts_, row_counts_);
  empty_group_count_ = std::ranges::count(std::span(row_counts_).subspan(1), 0);
  for (size_t index = 0; index < aggregates_.size(); ++index) {
    const AggregateState& source = other.aggregates_[index];
    add_counts(source.omitted_counts, aggregates_[index].omitted_counts);
    if (source.accumulator == nullptr) continue;
    RETURN_IF_ERROR(aggregates_[index].accumulator->merge_state(*source.accumulator, groups));
  }
  return {};
}

std::vector<uint32_t> RetractableAggregation::list_groups(
    std::span<const GroupKeyFilter> filters) const {
  if (keys_.empty()) return {1};
  std::vector<uint32_t> groups(get_group_count());
  size_t count = 0;
  for (uint32_t group = 1; group <= groups.size(); ++group) {
    groups[count] = group;
    count += row_counts_[group] != 0 ? 1 : 0;
  }
  groups.resize(count);
  for (size_t index = 0; index < filters.size(); ++index) {
    grouping_.keep_accepted_groups(keys_.size() - filters.size() + index, filters[index], groups);
  }
  return groups;
}

std::string RetractableAggregation::encode_groups(std::vector<uint32_t> groups,

                                                  const ScanPlan* pruned_plan,
                                                  PruningMode mode) const {
  PruningRecord record;
  if (pruned_plan != nullptr) {
    if (auto kept_groups = record.prune_groups(rank_groups(groups, *pruned_plan), mode)) {
      for (uint32_t& group : *kept_groups) group = groups[group - 1];
      groups = *std::move(kept_groups);
    }
  }
  std::string partial_result;
  partial_result.reserve(groups.size() * (keys_.size() + aggregates_.size()) * sizeof(uint32_t));
  ByteWriter writer(partial_result);
  writer.write_fixed(kPartialFormatVersion);
  grouping_.write_keys(groups, writer);
  if (pruned_plan != nullptr) record.take_record(writer, groups.size());
  for (const AggregateState& aggregate : aggregates_) write_aggregate(aggregate, groups, writer);
  return partial_result;
}

GroupRanking RetractableAggregation::rank_groups(std::span<const uint32_t> groups,
                                                 const ScanPlan& plan) const {
  const SortKey& key = plan.sort_keys[0];
  const AggregateState& aggregate = aggregates_[key.output_index - plan.projections.size()];
  GroupRanking ranking{std::vector<double>(groups.size() + 1), key.has_nulls_first,
                       plan.limit.value()};
  const std::span values = std::span(ranking.values).subspan(1);
  if (aggregate.accumulator == nullptr) {
    std::ranges::transform(groups, values.begin(), [&](uint32_t group) {
      return static_cast<double>(count_values(aggregate, group));
    });
    return ranking;
  }
  aggregate.accumulator->estimate_values(groups, values);
  for (size_t index = 0; index < groups.size() && !aggregate.omitted_counts.empty(); ++index) {
    if (count_values(aggregate, groups[index]) == 0) values[index] = std::nan("");
  }
  return ranking;
}

void RetractableAggregation::write_aggregate(const AggregateState& aggregate,
                                             std::span<const uint32_t> groups,
                                             ByteWriter& writer) const {
  const bool has_all_values = aggregate.omitted_counts.empty() && !keys_.empty();
  const auto get_count = [&](uint32_t group) { return count_values(aggregate, group); };
  if (aggregate.kind == AggregateKind::kCount) {
    if (!aggregate.counts_omitted_rows) return write_group_integers(writer, groups, get_count);
    if (has_all_values) return write_constant_integers(writer, 0);
    return write_group_integers(
        writer, groups, [&](uint32_t group) { return row_counts_[group] - get_count(group); });
  }
  if (aggregate.kind != AggregateKind::kCountDistinct) {
    const auto get_flag = [&](uint32_t group) { return std::min<int64_t>(get_count(group), 1); };
    has_all_values ? write_constant_integers(writer, 1)
                   : write_group_integers(writer, groups, get_flag);
  }
  aggregate.accumulator->write_state(groups, writer);
}

size_t RetractableAggregation::get_size_bytes() const {
  size_t size_bytes =
      evaluator_.get_scratch_bytes() + grouping_.get_size_bytes() + get_capacity_bytes(row_counts_);
  for (const AggregateState& aggregate : aggregates_) size_bytes += aggregate.get_size_bytes();
  return size_bytes;
}

size_t RetractableAggregation::AggregateState::get_size_bytes() const {
  return get_capacity_bytes(omitted_counts) + (accumulator ? accumulator->get_size_bytes() : 0);
}

}  // namespace nyala::exec
