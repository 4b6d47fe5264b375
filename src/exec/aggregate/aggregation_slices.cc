// The methods of AggregationState that write and merge slices.
#include <map>
#include <numeric>

#include "common/check.h"
#include "exec/aggregate/aggregation_state.h"
#include "exec/result/partial_format.h"

namespace nyala::exec {

Result<std::vector<PartialSlice>> AggregationState::take_slices(const ScanPlan& plan,
                                                                size_t slice_key_count,
                                                                size_t max_slice_count) {
  NYALA_CHECK(!pruning_record_);
  std::vector<PartialSlice> slices;
  if (slice_key_count == 0) {
    slices.push_back({.partial_result = take_partial_result()});
    return slices;
  }
  const size_t kept_key_count = grouping_.get_key_count() - slice_key_count;
  std::vector<uint32_t> groups(grouping_.get_group_count());
  std::iota(groups.begin(), groups.end(), 1);
  std::vector<Column> key_columns;
  for (size_t index = kept_key_count; index < grouping_.get_key_count(); ++index) {
    grouping_.append_keys(index, groups, key_columns.emplace_back(output_types_[index]));
  }
  std::map<std::vector<Value>, std::vector<uint32_t>> groups_by_key;
  std::vector<Value> key;
  for (size_t row = 0; row < groups.size(); ++row) {
    key.clear();
    for (const Column& column : key_columns) key.push_back(copy_value(column.get_value(row)));
    groups_by_key[key].push_back(groups[row]);
    if (groups_by_key.size() > max_slice_count) {
      return make_error(ErrorCode::kLimitExceeded,
                        "take_slices: too many slices: max_slice_count={}", max_slice_count);
    }
  }
  const std::string all_groups = take_partial_result();
  for (const auto& [slice_key, slice_groups] : groups_by_key) {
    // An empty state numbers the merged groups as their source did.
    AggregationState copy(plan, get_memory_limit_bytes());
    RETURN_IF_ERROR(copy.merge_partial_result(all_groups));
    copy.keep_groups(slice_groups);
    ByteWriter writer(slices.emplace_back(slice_key).partial_result);
    writer.write_fixed(kPartialFormatVersion);
    copy.take_groups(writer, kept_key_count);
  }
  return slices;
}

Result<void> AggregationState::merge_slice(const PartialSlice& slice) {
  NYALA_CHECK(!pruning_record_ || pruning_record_->is_empty());
  // A slice has no pruning record, and an empty one does not depend on the groups.
  std::optional<PruningRecord> pruning_record = std::exchange(pruning_record_, std::nullopt);
  Result<void> result = merge_partial_result(slice.partial_result);
  pruning_record_ = std::move(pruning_record);
  return result;
}

}  // namespace nyala::exec
