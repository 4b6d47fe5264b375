#include "exec/aggregate/aggregation_state.h"

#include <ranges>

#include "common/check.h"
#include "exec/expression/operand_operations.h"
#include "exec/plan/plan_validation.h"
#include "exec/result/partial_format.h"

namespace nyala::exec {
namespace {

constexpr uint64_t kNoLimit = std::numeric_limits<uint64_t>::max();

std::unique_ptr<Accumulator> make_accumulator(AggregateKind kind, Type argument_type,
                                              size_t memory_limit_bytes) {
  switch (kind) {
    case AggregateKind::kCount:
      return make_count_accumulator();
    case AggregateKind::kSum:
      return make_sum_accumulator(argument_type);
    case AggregateKind::kSquaredDeviation:
      return make_variance_accumulator();
    case AggregateKind::kNumericSum:
      return make_numeric_sum_accumulator();
    case AggregateKind::kIntervalSum:
      return make_interval_sum_accumulator();
    case AggregateKind::kCountDistinct:
      return make_distinct_accumulator(argument_type, memory_limit_bytes);
    default:
      return make_extreme_accumulator(argument_type, kind == AggregateKind::kMax,
                                      memory_limit_bytes);
  }
}

/// Returns the groups with which `input` adds only its own rows, and may compact it.
const uint32_t* restrict_groups(const uint32_t* row_groups, AggregateInput& input,
                                ScratchArena& arena) {
  const Operand groups = make_array_operand(row_groups);
  const size_t row_count = input.rows.count_rows();
  if (!is_worth_compacting(row_count, input.rows.get_batch_size())) {
    auto* masked_groups = arena.allocate_array<uint32_t>(input.rows.get_batch_size());
    scale_integers(groups, {}, input.rows, masked_groups);
    return masked_groups;
  }
  input.values.null_bitmap = nullptr;
  input.values = compress_rows(input.values, input.rows, row_count, arena);
  const void* compacted_groups = compress_rows(groups, input.rows, row_count, arena).data;
  input.rows = RowSet::make_full(row_count);
  return static_cast<const uint32_t*>(compacted_groups);
}

}  // namespace

std::optional<size_t> find_total_count(const ScanPlan& plan, const Aggregate& aggregate) {
  if (aggregate.kind != AggregateKind::kCount || !aggregate.argument || aggregate.filter) return {};
  const auto total = std::ranges::find_if(
      plan.aggregates, [](const Aggregate& other) { return !other.argument && !other.filter; });
  if (total == plan.aggregates.end()) return {};
  return total - plan.aggregates.begin();
}

void AggregationState::AggregateState::flag_groups(std::span<const uint32_t> groups,
                                                   size_t first_new_group, bool covers_new_groups) {
  if (!is_nullable() || first_empty_group == value_flags.size()) return;
  uint8_t* flags = value_flags.data();
  if (covers_new_groups && first_empty_group >= first_new_group) {
    std::fill(flags + first_empty_group, flags + value_flags.size(), 1);
    first_empty_group = value_flags.size();
    return;
  }
  for (const uint32_t group : groups) flags[group] = 1;
  first_empty_group = std::find(flags + first_empty_group, flags + value_flags.size(), 0) - flags;
}

AggregationState::AggregationState(const ScanPlan& plan, size_t memory_limit_bytes)
    : ResultState(memory_limit_bytes),
      output_types_(get_output_types(plan)),
      sort_keys_(plan.sort_keys),
      limit_(plan.limit.value_or(kNoLimit)),
      max_group_count_(plan.max_group_count.value_or(kNoLimit)),
      grouping_(plan.projections, memory_limit_bytes) {
  if (plan.group_filter) group_filter_ = std::make_unique<GroupFilter>(*plan.group_filter);
  if (plan.allows_group_pruning) pruning_record_.emplace();
  aggregates_.reserve(plan.aggregates.size());
  for (const Aggregate& aggregate : plan.aggregates) {
    aggregates_.emplace_back(aggregate.kind, aggregate.argument ? aggregate.argument->type : Type{},
                             find_total_count(plan, aggregate));
  }
  reset_aggregates();
}

void AggregationState::reset_aggregates() {
  for (AggregateState& aggregate : aggregates_) {
    aggregate = {
        aggregate.kind, aggregate.argument_type, aggregate.total_count_index,
        make_accumulator(aggregate.kind, aggregate.argument_type, get_memory_limit_bytes())};
    aggregate.reduction_cost = aggregate.accumulator->get_reduction_cost({.width = 4});
    aggregate.resize_groups(grouping_.get_group_count());
  }
}

Result<void> AggregationState::resize_aggregates() {
  if (grouping_.get_group_count() > max_group_count_) {
    return make_error(ErrorCode::kLimitExceeded, "a scan has too many groups: max_group_count={}",
                      max_group_count_);
  }
  size_t size_bytes = 0;
  for (AggregateState& aggregate : aggregates_) {
    aggregate.resize_groups(grouping_.get_group_count());
    RETURN_IF_ERROR(check_size(size_bytes += aggregate.accumulator->get_size_bytes()));
  }
  return {};
}

/// Compares the estimated cycles of the two methods. See journal/design/scan-grouping.md.
size_t AggregationState::get_max_partition_count(size_t batch_size) const {
  constexpr size_t kScalarCyclesPerStep = 2;
  constexpr size_t kCyclesPerPass = 150;
  if (grouping_.get_key_count() == 0) return 1;
  // Splitting is one pass over the keys' bytes. It saves the step of finding each row's group.
  size_t pass_count = 1;
  size_t pass_bytes = 1;
  size_t saved_step_count = 1;
  bool needs_row_groups = false;
  for (const AggregateState& aggregate : aggregates_) {
    needs_row_groups |= !aggregate.reduction_cost;
    saved_step_count += aggregate.reduction_cost ? 1 : 0;
    pass_count += aggregate.reduction_cost > 0U ? 1 : 0;
    pass_bytes += aggregate.reduction_cost.value_or(0);
  }
  if (needs_row_groups) --saved_step_count;
  // Vectors of 64 bytes have mask registers; narrower ones spend most of their time on masks.
  const size_t bytes_per_cycle = get_vector_size_bytes() / (get_vector_size_bytes() == 64 ? 2 : 4);
  const size_t partition_cycles =
      pass_count * kCyclesPerPass + batch_size * pass_bytes / bytes_per_cycle;
  return std::min(kMaxPartitionCount,
                  batch_size * saved_step_count * kScalarCyclesPerStep / partition_cycles);
}

Result<void> AggregationState::start_batch(std::span<Operand> keys, const RowSet& rows,
                                           ScratchArena& arena) {
  first_new_group_ = grouping_.get_group_count() + 1;
  added_state_bytes_ = 0;
  grouping_.assign_rows(keys, rows, get_max_partition_count(rows.get_batch_size()), arena);
  return resize_aggregates();
}

bool AggregationState::can_change_extreme(size_t aggregate_index,
                                          const BlockStatistics& statistics) const {
  const AggregateState& aggregate = aggregates_[aggregate_index];
  const auto can_change = [&](size_t group) {
    return aggregate.value_flags[group] == 0 ||
           aggregate.accumulator->can_change(group, statistics);
  };
  if (!grouping_.get_partitions().empty()) {
    return std::ranges::any_of(grouping_.get_partitions(), can_change, &RowPartition::group);
  }
  // The groups of the batch are not listed, so all are checked, if they are few.
  constexpr size_t kMaxCheckedGroupCount = 256;
  return grouping_.get_group_count() > kMaxCheckedGroupCount ||
         std::ranges::any_of(std::views::iota(size_t{1}, aggregate.value_flags.size()), can_change);
}

Result<void> AggregationState::reduce_partitions(AggregateState& aggregate,
                                                 const AggregateInput& input, ScratchArena& arena) {
  const Operand values =
      aggregate.accumulator->prepare_reduction(input.values, input.rows.get_batch_size(), arena);
  std::span<const RowPartition> partitions = grouping_.get_partitions();
  if (input.is_restricted) {
    restricted_partitions_.clear();
    for (const RowPartition& partition : partitions) {
      RowPartition& restricted = restricted_partitions_.emplace_back(partition);
      restricted.rows.keep_rows(input.rows);
      restricted.row_count = restricted.rows.count_rows();
      if (restricted.row_count == 0) restricted_partitions_.pop_back();
    }
    partitions = restricted_partitions_;
  }
  RETURN_IF_ERROR(aggregate.accumulator->reduce_partitions(partitions, values));
  if (!aggregate.is_nullable()) return {};
  for (const RowPartition& partition : partitions) aggregate.value_flags[partition.group] = 1;
  return {};
}

Result<void> AggregationState::add_input(size_t aggregate_index, AggregateInput& input,
                                         const RowSet& rows, ScratchArena& arena) {
  AggregateState& aggregate = aggregates_[aggregate_index];
  if (aggregate.total_count_index) input = {{}, subtract_rows(rows, input.rows), true};
  if (input.is_restricted && input.rows.is_empty()) return {};
  aggregate.reduction_cost = aggregate.accumulator->get_reduction_cost(input.values);
  if (aggregate.reduction_cost && !grouping_.get_partitions().empty()) {
    return reduce_partitions(aggregate, input, arena);
  }
  const uint32_t* groups = grouping_.find_row_groups();
  if (input.is_restricted) groups = restrict_groups(groups, input, arena);
  aggregate.flag_groups({groups, input.rows.get_batch_size()}, first_new_group_,
                        !input.is_restricted);
  RETURN_IF_ERROR(aggregate.accumulator->add_rows(groups, input.values, input.rows, arena));
  return check_size(added_state_bytes_ += aggregate.accumulator->get_size_bytes());
}

void AggregationState::take_state(ByteWriter& writer) {
  const size_t group_count = grouping_.get_group_count();
  grouping_.take_keys(writer);
  if (pruning_record_) pruning_record_->take_record(writer, group_count);
  for (const AggregateState& aggregate : aggregates_) {
    if (aggregate.is_nullable()) {
      write_integers(writer, std::span(aggregate.value_flags).subspan(1));
    }
    aggregate.accumulator->write_state(writer);
  }
  reset_aggregates();
}

Result<void> AggregationState::merge_state(ByteReader& reader) {
  const size_t first_new_group = grouping_.get_group_count() + 1;
  const std::vector<uint32_t> groups = grouping_.merge_keys(reader);
  RETURN_IF_ERROR(check_reader(reader));
  if (pruning_record_) pruning_record_->merge_record(reader, groups, grouping_.get_group_count());
  return merge_aggregates(reader, groups, first_new_group);
}

Result<void> AggregationState::merge_filtered_result(std::string_view partial_result,
                                                     std::span<const GroupKeyFilter> filters) {
  // An empty pruning record does not depend on the groups.
  NYALA_CHECK(!pruning_record_ || pruning_record_->is_empty());
  ByteReader reader(partial_result);
  NYALA_CHECK(reader.read_fixed<uint8_t>() == kPartialFormatVersion);
  const size_t first_new_group = grouping_.get_group_count() + 1;
  RETURN_IF_ERROR(merge_aggregates(reader, grouping_.merge_keys(reader, filters), first_new_group));
  RETURN_IF_ERROR(check_reader(reader));
  return check_memory_limit();
}

Result<void> AggregationState::merge_aggregates(ByteReader& reader,
                                                std::span<const uint32_t> groups,
                                                size_t first_new_group) {
  RETURN_IF_ERROR(resize_aggregates());
  size_t size_bytes = 0;
  for (AggregateState& aggregate : aggregates_) {
    if (aggregate.is_nullable()) {
      const Operand flags = read_integers(reader, groups.size());
      if (flags.is_constant() && flags.base != 0) {
        aggregate.flag_groups(groups, first_new_group, true);
      } else {
        for (size_t row = 0; row < groups.size(); ++row) {
          aggregate.value_flags[groups[row]] |= flags.get_integer(row) != 0 ? 1 : 0;
        }
      }
    }
    RETURN_IF_ERROR(aggregate.accumulator->merge_state(reader, groups));
    RETURN_IF_ERROR(check_size(size_bytes += aggregate.accumulator->get_size_bytes()));
  }
  return {};
}

size_t AggregationState::get_size_bytes() const {
  size_t size_bytes = grouping_.get_size_bytes();
  if (pruning_record_) size_bytes += pruning_record_->get_size_bytes();
  for (const AggregateState& aggregate : aggregates_) {
    size_bytes += aggregate.accumulator->get_size_bytes() + aggregate.value_flags.capacity();
  }
  return size_bytes;
}

}  // namespace nyala::exec
