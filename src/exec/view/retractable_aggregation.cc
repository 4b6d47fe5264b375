#include "exec/view/retractable_aggregation.h"

#include <algorithm>
#include <cmath>
#include <numeric>
#include <queue>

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

void RetractableAggregation::write_state(ByteWriter& writer) const {
  std::vector<uint32_t> groups(get_group_count());
  std::ranges::iota(groups, 1);
  grouping_.write_keys(groups, writer);
  write_integers(writer, std::span(row_counts_).subspan(1));
  for (const AggregateState& aggregate : aggregates_) {
    write_group_integers(writer, groups, [&](uint32_t group) {
      return row_counts_[group] - count_values(aggregate, group);
    });
    if (aggregate.accumulator != nullptr) aggregate.accumulator->write_state(groups, writer);
  }
}

Result<void> RetractableAggregation::merge_state(ByteReader& reader, RowSign sign) {
  const std::vector<uint32_t> groups = grouping_.merge_keys(reader);
  RETURN_IF_ERROR(check_reader(reader));
  RETURN_IF_ERROR(resize_groups());
  const auto merge_counts = [&](std::vector<int64_t>& totals) {
    const Operand counts = read_integers(reader, groups.size());
    if (counts.is_constant() && counts.base == 0) return;
    totals.resize(row_counts_.size());
    for (size_t index = 0; index < groups.size(); ++index) {
      merge_count(reader, counts.get_integer(index), sign, totals[groups[index]]);
    }
  };
  merge_counts(row_counts_);
  empty_group_count_ = std::ranges::count(std::span(row_counts_).subspan(1), 0);
  for (AggregateState& aggregate : aggregates_) {
    merge_counts(aggregate.omitted_counts);
    if (aggregate.accumulator == nullptr) continue;
    RETURN_IF_ERROR(aggregate.accumulator->merge_state(reader, groups, sign));
  }
  if (!reader.is_at_end()) reader.mark_failed();
  RETURN_IF_ERROR(check_reader(reader));
  return check_size(get_size_bytes());
}

bool RetractableAggregation::needs_refresh() const {
  return std::ranges::any_of(aggregates_, [](const AggregateState& aggregate) {
    return aggregate.accumulator != nullptr && aggregate.accumulator->needs_refresh();
  });
}

void RetractableAggregation::remove_empty_groups(std::vector<uint32_t>& groups) const {
  if (keys_.empty() || empty_group_count_ == 0) return;
  std::erase_if(groups, [&](uint32_t group) { return row_counts_[group] == 0; });
}

// Rounding to a double keeps the order, apart from ties.
void RetractableAggregation::keep_top_groups(const ScanPlan& plan,
                                             std::vector<uint32_t>& groups) const {
  const uint64_t limit = plan.limit.value();
  if (groups.size() <= limit) return;
  const SortKey& key = plan.sort_keys[0];
  const AggregateState& aggregate = aggregates_[key.output_index - plan.projections.size()];
  std::vector<double> values(groups.size());
  if (aggregate.accumulator != nullptr) aggregate.accumulator->estimate_values(groups, values);
  const double null_value = key.has_nulls_first ? INFINITY : -INFINITY;
  std::priority_queue<double, std::vector<double>, std::greater<>> top_values;
  for (size_t index = 0; index < groups.size(); ++index) {
    const int64_t value_count = count_values(aggregate, groups[index]);
    if (aggregate.accumulator == nullptr) {
      values[index] = static_cast<double>(value_count);
    } else if (value_count == 0) {
      values[index] = null_value;
    }
    if (top_values.size() == limit && values[index] <= top_values.top()) continue;
    top_values.push(values[index]);
    if (top_values.size() > limit) top_values.pop();
  }
  size_t kept_count = 0;
  for (size_t index = 0; index < groups.size(); ++index) {
    if (values[index] >= top_values.top()) groups[kept_count++] = groups[index];
  }
  groups.resize(kept_count);
}

std::string RetractableAggregation::encode_groups(std::span<const uint32_t> groups) const {
  std::string partial_result;
  partial_result.reserve(groups.size() * (keys_.size() + aggregates_.size()) * sizeof(uint32_t));
  ByteWriter writer(partial_result);
  writer.write_fixed(kPartialFormatVersion);
  grouping_.write_keys(groups, writer);
  for (const AggregateState& aggregate : aggregates_) write_aggregate(aggregate, groups, writer);
  return partial_result;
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
  aggregate.accumulator->write_result(groups, writer);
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
