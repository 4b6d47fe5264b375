#include "client/scan/partial_limit.h"

#include <algorithm>
#include <cmath>

#include "client/context.h"

namespace nyala::client_internal {
namespace {

/// A server's count of the first rows is about a Poisson variable. It reaches its mean plus these
/// with a probability below 1e-5.
constexpr double kDeviationCount = 4.5;
constexpr uint64_t kSpareRowCount = 4;

}  // namespace

std::optional<uint64_t> choose_partial_limit(Context& context, const ScanPlan& plan,
                                             const Table& table, const TabletList& tablets) {
  if (plan.is_aggregation || plan.sort_keys.empty() || plan.keys || plan.limit <= 1U)
    return std::nullopt;
  if (context.environment.should_inject_fault("client.low_partial_limit")) return *plan.limit / 2;
  // Only a hash of the whole key spreads every set of rows evenly.
  if (*plan.limit <= 2 * kSpareRowCount ||
      table.partition_schema.hash_column_count != table.schema.key_columns.size()) {
    return std::nullopt;
  }
  const auto limit = static_cast<double>(*plan.limit);
  // That is an upper bound of the part of any range's keys that one server leads.
  const auto [bucket_count, greatest_count] = tablets.count_buckets(context.scheduler.get_time());
  const double mean =
      limit * greatest_count / std::min<double>(bucket_count, table.partition_schema.bucket_count);
  const double partial_limit = mean + kDeviationCount * std::sqrt(mean) + kSpareRowCount;
  if (partial_limit > limit * 3 / 4) return std::nullopt;
  return static_cast<uint64_t>(partial_limit);
}

}  // namespace nyala::client_internal
