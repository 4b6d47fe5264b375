#include "client/query/distribution.h"

#include <algorithm>

#include "common/data/type_categories.h"

namespace nyala::client_internal {
namespace {

/// `sources` has the input column that each output copies.
Distribution map_columns(Distribution result, std::span<const std::optional<uint32_t>> sources) {
  for (ColumnIndexes& key : result.keys) {
    ColumnIndexes outputs;
    for (uint32_t index = 0; index < sources.size(); ++index) {
      if (sources[index] && std::ranges::contains(key, *sources[index])) outputs.push_back(index);
    }
    key = std::move(outputs);
  }
  if (std::ranges::any_of(result.keys, &ColumnIndexes::empty)) result.keys.clear();
  return result;
}

}  // namespace

bool Distribution::groups_rows_by(std::span<const uint32_t> columns) const {
  if (kind == Kind::kSingle) return true;
  const auto is_covered = [&](const ColumnIndexes& key) {
    return std::ranges::find_first_of(key, columns) != key.end();
  };
  return !keys.empty() && std::ranges::all_of(keys, is_covered) &&
         (kind == Kind::kPartitions || layout->has_disjoint_shares());
}

Distribution Distribution::project_columns(const ScanPlan& plan) const {
  std::vector<std::optional<uint32_t>> sources;
  sources.reserve(plan.projections.size());
  for (const Expression& projection : plan.projections) {
    sources.push_back(find_copied_column(projection));
  }
  return map_columns(*this, sources);
}

Distribution Distribution::select_columns(std::span<const uint32_t> indexes) const {
  return map_columns(*this, std::vector<std::optional<uint32_t>>(indexes.begin(), indexes.end()));
}

std::optional<uint32_t> find_copied_column(const Expression& expression) {
  if (expression.kind == ExpressionKind::kColumn) return expression.column.value - 1;
  if (expression.kind == ExpressionKind::kCast && is_integer(expression.type) &&
      is_integer(expression.arguments[0].type) && expression.type.kind == TypeKind::kInt64) {
    return find_copied_column(expression.arguments[0]);
  }
  return std::nullopt;
}

ColumnIndexes list_copied_columns(const ScanPlan& plan) {
  ColumnIndexes columns;
  for (const Expression& projection : plan.projections) {
    if (const auto column = find_copied_column(projection)) columns.push_back(*column);
  }
  return columns;
}

bool are_keys_joined(std::span<const ColumnIndexes> left_keys,
                     std::span<const ColumnIndexes> right_keys,
                     std::span<const JoinKey> join_keys) {
  const auto is_joined = [&](const ColumnIndexes& left, const ColumnIndexes& right) {
    return std::ranges::any_of(join_keys, [&](const JoinKey& key) {
      return std::ranges::contains(left, key.left_index) &&
             std::ranges::contains(right, key.right_index);
    });
  };
  return !left_keys.empty() && std::ranges::equal(left_keys, right_keys, is_joined);
}

std::vector<JoinKey> list_strict_keys(const JoinNode& join) {
  std::vector<JoinKey> keys = join.keys;
  if (join.kind == JoinKind::kMark) {
    std::erase_if(keys, [](const JoinKey& key) {
      return key.null_comparison == NullComparison::kNullIsUnknown;
    });
  }
  return keys;
}

}  // namespace nyala::client_internal
