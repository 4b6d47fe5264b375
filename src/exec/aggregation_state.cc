#include "exec/aggregation_state.h"

#include <numeric>

#include "exec/compiled_plan.h"
#include "exec/operand_operations.h"
#include "exec/partial_format.h"
#include "exec/plan_validation.h"
#include "exec/row_sorting.h"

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
    case AggregateKind::kCountDistinct:
      return make_distinct_accumulator(argument_type, memory_limit_bytes);
    default:
      return make_extreme_accumulator(argument_type, kind == AggregateKind::kMax);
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

/// Returns the index of a count of all rows, if `aggregate` counts the values of an expression.
std::optional<size_t> find_total_count(const ScanPlan& plan, const Aggregate& aggregate) {
  if (aggregate.kind != AggregateKind::kCount || !aggregate.argument || aggregate.filter) return {};
  const auto total = std::ranges::find_if(
      plan.aggregates, [](const Aggregate& other) { return !other.argument && !other.filter; });
  if (total == plan.aggregates.end()) return {};
  return total - plan.aggregates.begin();
}

}  // namespace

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
      max_group_count_(plan.max_group_count.value_or(kNoLimit)) {
  keys_.reserve(plan.projections.size());
  for (const Expression& key : plan.projections) {
    keys_.emplace_back(KeyEncoder(key.type));
    if (is_binned_key(key)) keys_.back().bins.emplace(key);
  }
  aggregates_.reserve(plan.aggregates.size());
  for (const Aggregate& aggregate : plan.aggregates) {
    aggregates_.emplace_back(aggregate.kind, aggregate.argument ? aggregate.argument->type : Type{},
                             find_total_count(plan, aggregate));
  }
  reset_groups();
}

void AggregationState::reset_groups() {
  if (!keys_.empty()) index_.emplace(keys_.size(), get_memory_limit_bytes());
  for (AggregateState& aggregate : aggregates_) {
    aggregate = {
        aggregate.kind, aggregate.argument_type, aggregate.total_count_index,
        make_accumulator(aggregate.kind, aggregate.argument_type, get_memory_limit_bytes())};
    aggregate.resize_groups(get_group_count());
  }
}

Result<void> AggregationState::resize_groups() {
  if (get_group_count() > max_group_count_) {
    return make_error(ErrorCode::kLimitExceeded, "a scan has too many groups: max_group_count={}",
                      max_group_count_);
  }
  for (AggregateState& aggregate : aggregates_) aggregate.resize_groups(get_group_count());
  return {};
}

/// Compares the estimated cycles per row of the two methods. See journal/scan-kernels.md.
size_t AggregationState::get_max_partition_count(std::span<const AggregateInput> inputs,
                                                 size_t batch_size) const {
  constexpr size_t kMaxPartitionCount = 64;
  constexpr size_t kMinRowsPerPartition = 32;
  constexpr size_t kSplitBytes = 2;
  constexpr size_t kScalarCyclesPerStep = 1;
  // Vectors of 64 bytes have mask registers; narrower ones spend most of their time on masks.
  const size_t bytes_per_cycle = get_vector_size_bytes() == 64 ? 48 : get_vector_size_bytes() / 2;
  size_t pass_bytes = kSplitBytes;
  size_t saved_step_count = 1;
  bool needs_row_groups = false;
  for (size_t index = 0; index < inputs.size(); ++index) {
    const auto cost = aggregates_[index].accumulator->get_reduction_cost(inputs[index].values);
    needs_row_groups |= !cost;
    pass_bytes += cost.value_or(0);
    saved_step_count += cost ? 1 : 0;
  }
  if (needs_row_groups) --saved_step_count;
  const size_t affordable_count =
      saved_step_count * kScalarCyclesPerStep * bytes_per_cycle / pass_bytes;
  if (keys_.empty()) return 1;
  return std::min({affordable_count, kMaxPartitionCount, batch_size / kMinRowsPerPartition});
}

const uint32_t* AggregationState::find_row_groups(std::span<Operand> keys, const RowSet& rows,
                                                  ScratchArena& arena) {
  if (!index_) {
    auto* groups = arena.allocate_array<uint32_t>(rows.get_batch_size());
    scale_integers(make_integer_constant(1), {}, rows, groups);
    return groups;
  }
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index] = keys_[index].encoder.encode_values(keys[index], rows, arena);
  }
  return index_->find_groups(keys, rows, arena);
}

const uint32_t* AggregationState::find_partition_groups(std::span<const Operand> keys,
                                                        ScratchArena& arena) {
  const std::span first_rows(arena.allocate_array<uint16_t>(partitions_.size()),
                             partitions_.size());
  for (size_t index = 0; index < partitions_.size(); ++index) {
    first_rows[index] = partitions_[index].rows.find_first_row();
  }
  const std::span first_keys(arena.allocate_array<Operand>(keys.size()), keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    std::construct_at(&first_keys[index], gather_rows(keys[index], first_rows, arena));
  }
  return find_row_groups(first_keys, RowSet::make_full(partitions_.size()), arena);
}

Result<void> AggregationState::reduce_partitions(AggregateState& aggregate,
                                                 const AggregateInput& input,
                                                 const uint32_t* partition_groups,
                                                 ScratchArena& arena) {
  const Operand values =
      aggregate.accumulator->prepare_reduction(input.values, input.rows.get_batch_size(), arena);
  RowPartition restricted;
  for (size_t index = 0; index < partitions_.size(); ++index) {
    if (input.is_restricted) {
      restricted.rows = partitions_[index].rows;
      restricted.rows.keep_rows(input.rows);
      restricted.row_count = restricted.rows.count_rows();
      if (restricted.row_count == 0) continue;
    }
    const RowPartition& partition = input.is_restricted ? restricted : partitions_[index];
    RETURN_IF_ERROR(aggregate.accumulator->reduce_rows(partition_groups[index], values,
                                                       partition.rows, partition.row_count));
    if (aggregate.is_nullable()) aggregate.value_flags[partition_groups[index]] = 1;
  }
  return {};
}

Result<void> AggregationState::add_batch(std::span<Operand> keys, std::span<AggregateInput> inputs,
                                         const RowSet& rows, ScratchArena& arena) {
  const size_t batch_size = rows.get_batch_size();
  const size_t first_new_group = get_group_count() + 1;
  const bool is_partitioned =
      partition_rows(keys, rows, get_max_partition_count(inputs, batch_size), partitions_, arena);
  const uint32_t* partition_groups = is_partitioned ? find_partition_groups(keys, arena) : nullptr;
  const uint32_t* row_groups = is_partitioned ? nullptr : find_row_groups(keys, rows, arena);
  RETURN_IF_ERROR(resize_groups());

  for (size_t index = 0; index < inputs.size(); ++index) {
    AggregateState& aggregate = aggregates_[index];
    AggregateInput& input = inputs[index];
    if (aggregate.total_count_index) input = {{}, subtract_rows(rows, input.rows), true};
    if (input.is_restricted && input.rows.is_empty()) continue;
    if (is_partitioned && aggregate.accumulator->get_reduction_cost(input.values)) {
      RETURN_IF_ERROR(reduce_partitions(aggregate, input, partition_groups, arena));
    } else {
      if (row_groups == nullptr) row_groups = find_row_groups(keys, rows, arena);
      const uint32_t* groups =
          input.is_restricted ? restrict_groups(row_groups, input, arena) : row_groups;
      RETURN_IF_ERROR(aggregate.accumulator->add_rows(groups, input.values, input.rows, arena));
      aggregate.flag_groups({groups, input.rows.get_batch_size()}, first_new_group,
                            !input.is_restricted);
    }
  }
  return check_memory_limit();
}

void AggregationState::take_state(ByteWriter& writer) {
  if (index_) writer.write_varint(get_group_count());
  for (size_t index = 0; index < keys_.size(); ++index) {
    const GroupIndex::KeyColumn& column = index_->get_key_column(index);
    keys_[index].encoder.write_interned(writer);
    keys_[index].encoder = KeyEncoder(output_types_[index]);
    write_integers(writer, std::span(column.null_flags).subspan(1));
    std::vector<int64_t> values;
    if (column.has_nulls) {
      // The placeholder of a NULL would widen the array.
      values = column.values;
      for (size_t group = 1; group < values.size(); ++group) {
        if (column.null_flags[group] != 0) values[group] = column.bounds.min;
      }
    }
    write_integers(writer, std::span(column.has_nulls ? values : column.values).subspan(1));
  }
  for (const AggregateState& aggregate : aggregates_) {
    if (aggregate.is_nullable())
      write_integers(writer, std::span(aggregate.value_flags).subspan(1));
    aggregate.accumulator->write_state(writer);
  }
  reset_groups();
}

/// Returns the local group of each group of the input.
Result<std::vector<uint32_t>> AggregationState::merge_keys(ByteReader& reader) {
  if (!index_) return std::vector<uint32_t>{1};
  struct SourceKey {
    KeyEncoder::Translation translation;
    Operand null_flags;
    Operand codes;
  };
  std::vector<uint32_t> groups(reader.read_count());
  std::vector<SourceKey> source_keys;
  for (Key& key : keys_) {
    source_keys.push_back({key.encoder.read_interned(reader), read_integers(reader, groups.size()),
                           read_integers(reader, groups.size())});
  }
  std::vector<Operand> keys(keys_.size());
  for_each_slice(groups.size(), [&](const Slice& slice) {
    for (size_t index = 0; index < keys.size(); ++index) {
      const SourceKey& source = source_keys[index];
      RowSet valid_rows = slice.rows;
      keep_within_bounds(slice.copy_integers(source.null_flags), {0, 0}, valid_rows);
      keys[index] = KeyEncoder::translate_codes(
          slice.copy_integers(source.codes), source.translation, valid_rows, reader, slice.arena);
      keys[index].null_bitmap = make_null_bitmap(slice.rows, valid_rows, slice.arena);
    }
    if (reader.has_failed()) return;
    std::copy_n(index_->find_groups(keys, slice.rows, slice.arena), slice.rows.get_batch_size(),
                &groups[slice.first_index]);
  });
  RETURN_IF_ERROR(check_reader(reader));
  return groups;
}

Result<void> AggregationState::merge_state(ByteReader& reader) {
  const size_t first_new_group = get_group_count() + 1;
  ASSIGN_OR_RETURN(const std::vector<uint32_t> groups, merge_keys(reader));
  RETURN_IF_ERROR(resize_groups());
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
  }
  return {};
}

Result<void> AggregationState::append_output(size_t output_index, std::span<const uint32_t> groups,
                                             Column& column) const {
  column.reserve_rows(groups.size());
  if (output_index < keys_.size()) {
    const Key& key = keys_[output_index];
    const GroupIndex::KeyColumn& codes = index_->get_key_column(output_index);
    for (const uint32_t group : groups) {
      if (codes.null_flags[group] != 0) {
        column.append_null();
      } else {
        const int64_t code = codes.values[group];
        key.encoder.append_decoded(key.bins ? key.bins->restore_timestamp(code) : code, column);
      }
    }
    return {};
  }
  const AggregateState& aggregate = aggregates_[output_index - keys_.size()];
  if (aggregate.total_count_index) {
    Column counts(column.get_type());
    RETURN_IF_ERROR(append_output(keys_.size() + *aggregate.total_count_index, groups, counts));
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

Result<ColumnBatch> AggregationState::take_result() {
  // Only the sort keys are finalized for every group.
  ColumnBatch sort_columns = make_empty_batch(output_types_);
  sort_columns.row_count = get_group_count();
  std::vector<uint32_t> groups(sort_keys_.empty() ? 0 : get_group_count());
  std::iota(groups.begin(), groups.end(), 1);
  for (const SortKey& key : sort_keys_) {
    Column& column = sort_columns.columns[key.output_index];
    if (column.get_row_count() == 0)
      RETURN_IF_ERROR(append_output(key.output_index, groups, column));
  }
  groups = find_first_rows(sort_columns, sort_keys_, limit_);
  for (uint32_t& group : groups) ++group;

  ColumnBatch result = make_empty_batch(output_types_);
  result.row_count = groups.size();
  for (size_t index = 0; index < output_types_.size(); ++index) {
    RETURN_IF_ERROR(append_output(index, groups, result.columns[index]));
  }
  return result;
}

size_t AggregationState::get_size_bytes() const {
  size_t size_bytes = index_ ? index_->get_size_bytes() : 0;
  for (const Key& key : keys_) size_bytes += key.encoder.get_size_bytes();
  for (const AggregateState& aggregate : aggregates_) {
    size_bytes += aggregate.accumulator->get_size_bytes() + aggregate.value_flags.capacity();
  }
  return size_bytes;
}

}  // namespace nyala::exec
