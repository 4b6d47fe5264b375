#include "client/scan/partial_limit.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cmath>

#include "client/context.h"

namespace nyala::client_internal {
namespace {

/// A server's count of the first rows is about a Poisson variable. It reaches its mean plus these
/// with a probability below 1e-5.
constexpr double kDeviationCount = 4.5;
constexpr uint64_t kSpareRowCount = 4;

/// Returns an upper bound of the part of any range's keys that one server leads.
double measure_greatest_share(const Table& table, std::span<RemoteTablet* const> tablets) {
  absl::flat_hash_map<const RemoteServer*, double> bucket_counts;
  double total_count = 0;
  double greatest_count = 0;
  for (const RemoteTablet* tablet : tablets) {
    const double count = 1.0 / (1U << tablet->subbucket.get_depth());
    total_count += count;
    greatest_count = std::max(greatest_count, bucket_counts[tablet->leader] += count);
  }
  return greatest_count / std::min<double>(total_count, table.partition_schema.bucket_count);
}

}  // namespace

std::optional<uint64_t> choose_partial_limit(Context& context, const ScanPlan& plan,
                                             const Table& table,
                                             std::span<RemoteTablet* const> tablets) {
  if (plan.is_aggregation || plan.sort_keys.empty() || plan.keys || plan.limit <= 1U)
    return std::nullopt;
  if (context.environment.should_inject_fault("client.low_partial_limit")) return *plan.limit / 2;
  // Only a hash of the whole key spreads every set of rows evenly.
  if (*plan.limit <= 2 * kSpareRowCount ||
      table.partition_schema.hash_column_count != table.schema.key_columns.size()) {
    return std::nullopt;
  }
  const auto limit = static_cast<double>(*plan.limit);
  const double mean = limit * measure_greatest_share(table, tablets);
  const double partial_limit = mean + kDeviationCount * std::sqrt(mean) + kSpareRowCount;
  if (partial_limit > limit * 3 / 4) return std::nullopt;
  return static_cast<uint64_t>(partial_limit);
}

}  // namespace nyala::client_internal
