#include "exec/aggregate/group_pruning.h"

#include <algorithm>
#include <cmath>
#include <functional>
#include <queue>

#include "exec/result/partial_format.h"

namespace nyala::exec {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();
/// Covers the rounding of exact values to doubles, and of their sums.
constexpr double kRelativeError = 1e-9;

struct PruningRule {
  size_t min_group_count;
  /// A group is dropped if its magnitude is below the N-th value divided by this.
  double threshold_divisor;
  /// Nothing is dropped unless the groups shrink by at least this factor.
  size_t min_reduction;
};

PruningRule get_rule(PruningMode mode) {
  return mode == PruningMode::kWhenSkewed ? PruningRule{2048, 16, 8} : PruningRule{0, 2, 1};
}

/// Returns the `rank`-th greatest of `get_value(group)`, ignoring NaN, or -infinity.
template <class GetValue>
double find_ranked_value(size_t end_group, uint64_t rank, GetValue get_value) {
  std::priority_queue<double, std::vector<double>, std::greater<>> greatest_values;
  double threshold = -kInfinity;
  for (size_t group = 1; group < end_group; ++group) {
    const double value = get_value(group);
    if (!(value > threshold)) continue;
    greatest_values.push(value);
    if (greatest_values.size() > rank) greatest_values.pop();
    if (greatest_values.size() == rank) threshold = greatest_values.top();
  }
  return threshold;
}

struct ValueRange {
  double min;
  double max;
};

/// Returns bounds on a group's position in the order, given that `value` lacks at most `error`.
ValueRange bound_value(double value, double error, bool has_nulls_first) {
  if (std::isnan(value)) {
    const double null_position = has_nulls_first ? kInfinity : -kInfinity;
    if (error == 0) return {null_position, null_position};
    return {-kInfinity, std::max(null_position, error)};
  }
  if (std::isinf(value)) return {value, value};
  error += std::abs(value) * kRelativeError;
  return {value - error, value + error};
}

}  // namespace

std::optional<std::vector<uint32_t>> PruningRecord::prune_groups(const GroupRanking& ranking,
                                                                 PruningMode mode) {
  const PruningRule rule = get_rule(mode);
  const std::vector<double>& values = ranking.values;
  const size_t group_count = values.size() - 1;
  const size_t max_kept_count = group_count / rule.min_reduction;
  if (group_count < rule.min_group_count || ranking.limit >= max_kept_count) return std::nullopt;
  const double threshold =
      find_ranked_value(values.size(), ranking.limit, [&](size_t group) { return values[group]; }) /
      rule.threshold_divisor;
  if (!(threshold > 0 && threshold < kInfinity)) return std::nullopt;

  std::vector<uint32_t> kept_groups;
  for (uint32_t group = 1; group <= group_count; ++group) {
    const double value = values[group];
    if (std::isnan(value) ? !ranking.has_nulls_first : std::abs(value) < threshold) continue;
    if (kept_groups.size() == max_kept_count) return std::nullopt;
    kept_groups.push_back(group);
  }
  std::vector<int64_t> kept_counts{0};
  for (const uint32_t group : kept_groups) kept_counts.push_back(get_kept_count(group) + 1);
  kept_counts_ = std::move(kept_counts);
  ++pruning_count_;
  max_error_ += threshold * (1 + kRelativeError);
  return kept_groups;
}

std::optional<PruningRecord::Candidates> PruningRecord::find_candidates(
    const GroupRanking& ranking) const {
  const auto is_complete = [&](size_t group) { return get_kept_count(group) == pruning_count_; };
  const auto bound_group = [&](size_t group) {
    return bound_value(ranking.values[group], is_complete(group) ? 0 : max_error_,
                       ranking.has_nulls_first);
  };
  const double last_value = find_ranked_value(ranking.values.size(), ranking.limit,
                                              [&](size_t group) { return bound_group(group).min; });
  if (last_value <= max_error_) return std::nullopt;
  Candidates candidates;
  for (uint32_t group = 1; group < ranking.values.size(); ++group) {
    if (bound_group(group).max < last_value) continue;
    candidates.groups.push_back(group);
    candidates.are_complete &= is_complete(group);
  }
  return candidates;
}

void PruningRecord::take_record(ByteWriter& writer, size_t group_count) {
  writer.write_fixed(pruning_count_);
  if (is_empty()) return;
  writer.write_fixed(max_error_);
  kept_counts_.resize(group_count + 1);
  write_integers(writer, std::span(kept_counts_).subspan(1));
  *this = {};
}

void PruningRecord::merge_record(ByteReader& reader, std::span<const uint32_t> groups,
                                 size_t group_count) {
  const auto pruning_count = reader.read_fixed<uint32_t>();
  if (pruning_count == 0) return;
  const auto max_error = reader.read_fixed<double>();
  const Operand kept_counts = read_integers(reader, groups.size());
  if (!(max_error > 0) || __builtin_add_overflow(pruning_count_, pruning_count, &pruning_count_)) {
    return reader.mark_failed();
  }
  max_error_ += max_error;
  kept_counts_.resize(group_count + 1);
  for (size_t row = 0; row < groups.size(); ++row) {
    const int64_t kept_count = kept_counts.get_integer(row);
    if (kept_count < 0 || kept_count > pruning_count) return reader.mark_failed();
    kept_counts_[groups[row]] += kept_count;
  }
}

}  // namespace nyala::exec
