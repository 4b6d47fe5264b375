// The methods of AggregationState that merge and correct the entries of the scan cache.
#include <algorithm>

#include "common/check.h"
#include "common/data/type_categories.h"
#include "common/data/value_identity.h"
#include "exec/aggregate/aggregation_state.h"
#include "exec/aggregate/number_list.h"
#include "exec/expression_builder.h"
#include "exec/result/partial_format.h"

namespace nyala::exec {
namespace {

using enum AggregateKind;

bool is_extreme(AggregateKind kind) { return kind == kMin || kind == kMax; }

ByteReader open_partial_result(std::string_view partial_result) {
  ByteReader reader(partial_result);
  NYALA_CHECK(reader.read_fixed<uint8_t>() == kPartialFormatVersion);
  return reader;
}

size_t find_or_add_aggregate(std::vector<Aggregate>& aggregates, Aggregate aggregate) {
  const size_t index = std::ranges::find(aggregates, aggregate) - aggregates.begin();
  if (index == aggregates.size()) aggregates.push_back(std::move(aggregate));
  return index;
}

}  // namespace

std::optional<RetractionCounts> add_retraction_counts(ScanPlan& plan) {
  std::vector<Aggregate>& aggregates = plan.aggregates;
  const auto is_retractable = [](const Aggregate& aggregate) {
    return aggregate.kind == kCount || is_extreme(aggregate.kind) ||
           (aggregate.kind == kSum && !is_float(aggregate.argument->type));
  };
  if (!std::ranges::all_of(aggregates, is_retractable)) return std::nullopt;
  RetractionCounts counts;
  counts.value_count_indexes.resize(aggregates.size());
  // A new count without an argument would change the state of the counts that have one.
  Aggregate row_count;
  if (!std::ranges::contains(aggregates, row_count)) {
    row_count.argument = make_constant({TypeKind::kInt64}, int64_t{0});
  }
  counts.row_count_index = find_or_add_aggregate(aggregates, std::move(row_count));
  for (size_t index = 0; index < counts.value_count_indexes.size(); ++index) {
    const Aggregate& sum = aggregates[index];
    if (sum.kind != kSum) continue;
    counts.value_count_indexes[index] =
        find_or_add_aggregate(aggregates, {kCount, sum.argument, sum.filter});
  }
  return counts;
}

Result<void> AggregationState::merge_filtered_result(std::string_view partial_result,
                                                     std::span<const KeyFilter> filters) {
  // An empty pruning record does not depend on the groups.
  NYALA_CHECK(!pruning_record_ || pruning_record_->is_empty());
  ByteReader reader = open_partial_result(partial_result);
  const size_t first_new_group = grouping_.get_group_count() + 1;
  RETURN_IF_ERROR(merge_aggregates(reader, grouping_.merge_keys(reader, filters), first_new_group));
  RETURN_IF_ERROR(check_reader(reader));
  return check_memory_limit();
}

Result<std::vector<uint32_t>> AggregationState::add_groups(AggregationState& other) {
  const std::string partial_result = other.take_partial_result();
  ByteReader reader = open_partial_result(partial_result);
  const size_t first_new_group = grouping_.get_group_count() + 1;
  std::vector<uint32_t> groups = grouping_.merge_keys(reader);
  RETURN_IF_ERROR(merge_aggregates(reader, groups, first_new_group));
  RETURN_IF_ERROR(check_reader(reader));
  return groups;
}

Result<std::vector<uint32_t>> AggregationState::subtract_groups(AggregationState& other) {
  const std::string partial_result = other.take_partial_result();
  ByteReader reader = open_partial_result(partial_result);
  std::vector<uint32_t> groups = grouping_.merge_keys(reader);
  RETURN_IF_ERROR(resize_aggregates());
  const std::vector<uint32_t> ignored_groups(groups.size(), 0);
  for (AggregateState& aggregate : aggregates_) {
    if (aggregate.is_nullable()) read_integers(reader, groups.size());
    if (is_extreme(aggregate.kind)) {
      RETURN_IF_ERROR(aggregate.accumulator->merge_state(reader, ignored_groups));
    } else {
      aggregate.accumulator->subtract_state(reader, groups);
    }
  }
  RETURN_IF_ERROR(check_reader(reader));
  return groups;
}

Result<ColumnBatch> AggregationState::compute_extremes(std::span<const uint32_t> groups) const {
  ColumnBatch extremes{.row_count = groups.size()};
  for (size_t index = 0; index < aggregates_.size(); ++index) {
    if (!is_extreme(aggregates_[index].kind)) continue;
    const size_t output_index = grouping_.get_key_count() + index;
    RETURN_IF_ERROR(append_output(output_index, groups,
                                  extremes.columns.emplace_back(output_types_[output_index])));
  }
  return extremes;
}

Result<InvalidGroups> AggregationState::apply_changes(AggregationState& added,
                                                      AggregationState& removed,
                                                      const RetractionCounts& counts) {
  const auto compute_all_extremes = [](const AggregationState& state) {
    return state.compute_extremes(list_numbers<uint32_t>(1, state.get_group_count()));
  };
  ASSIGN_OR_RETURN(const ColumnBatch added_extremes, compute_all_extremes(added));
  ASSIGN_OR_RETURN(const ColumnBatch removed_extremes, compute_all_extremes(removed));
  const size_t key_count = grouping_.get_key_count();
  const auto count_rows = [=](const AggregationState& state, size_t count_index,
                              std::span<const uint32_t> groups) {
    Column column(Type{TypeKind::kInt64});
    check_ok(state.append_output(key_count + count_index, groups, column));
    return column;
  };
  ASSIGN_OR_RETURN(const std::vector<uint32_t> added_groups, add_groups(added));
  ASSIGN_OR_RETURN(const std::vector<uint32_t> groups, subtract_groups(removed));

  for (size_t index = 0; index < counts.value_count_indexes.size(); ++index) {
    if (!counts.value_count_indexes[index]) continue;
    const Column value_counts = count_rows(*this, *counts.value_count_indexes[index], groups);
    for (size_t row = 0; row < groups.size(); ++row) {
      if (value_counts.get_int64(row) != 0) continue;
      aggregates_[index].value_flags[groups[row]] = 0;
      aggregates_[index].first_empty_group = 1;
    }
  }

  ASSIGN_OR_RETURN(const ColumnBatch extremes, compute_extremes(groups));
  std::vector<uint32_t> added_rows;  // By group: 1 + its row in added_extremes, or 0.
  // An extreme stays valid if no removed row had it, or if an added row has it.
  const auto has_valid_extremes = [&](size_t row) {
    for (size_t index = 0; index < extremes.columns.size(); ++index) {
      const ValueView extreme = extremes.columns[index].get_value(row);
      if (is_null(extreme) ||
          !is_same_value(extreme, removed_extremes.columns[index].get_value(row))) {
        continue;
      }
      if (added_rows.empty()) {
        added_rows.resize(get_group_count() + 1);
        for (uint32_t number = 0; const uint32_t group : added_groups) added_rows[group] = ++number;
      }
      const uint32_t number = added_rows[groups[row]];
      if (number == 0 ||
          !is_same_value(extreme, added_extremes.columns[index].get_value(number - 1))) {
        return false;
      }
    }
    return true;
  };

  InvalidGroups invalid;
  std::vector<uint32_t> invalid_groups;
  std::vector<uint32_t> dropped_groups;
  const Column row_counts = count_rows(*this, counts.row_count_index, groups);
  for (size_t row = 0; row < groups.size(); ++row) {
    const int64_t row_count = row_counts.get_int64(row);
    if (row_count == 0 && key_count != 0) {
      dropped_groups.push_back(groups[row]);
    } else if (!has_valid_extremes(row)) {
      dropped_groups.push_back(groups[row]);
      invalid_groups.push_back(groups[row]);
      invalid.row_count += row_count;
    }
  }
  if (dropped_groups.empty()) return invalid;
  ASSIGN_OR_RETURN(invalid.keys,
                   compute_outputs(list_numbers<size_t>(0, key_count), invalid_groups));
  if (key_count == 0) return invalid;
  std::ranges::sort(dropped_groups);
  std::vector<uint32_t> kept_groups;
  kept_groups.reserve(get_group_count());
  std::ranges::set_difference(list_numbers<uint32_t>(1, get_group_count()), dropped_groups,
                              std::back_inserter(kept_groups));
  keep_groups(kept_groups);
  return invalid;
}

}  // namespace nyala::exec
