#include "master/placement/resource_usage.h"

#include <algorithm>

namespace nyala {
namespace {

using Seconds = std::chrono::duration<double>;

constexpr int kRecentPeriodDivisor = 10;

double compute_weight(Duration elapsed_time, Duration period) {
  return Seconds(elapsed_time) / (elapsed_time + period);
}

void update_range(UsageRange& range, double value, double weight) {
  range = {std::min(value, range.min + weight * (value - range.min)),
           std::max(value, range.max + weight * (value - range.max))};
}

void add_range(UsageRange& sum, UsageRange range, double factor) {
  sum = {sum.min + factor * range.min, sum.max + factor * range.max};
}

}  // namespace

void ResourceUsage::add_usage(const ResourceUsage& other, double factor) {
  disk_bytes += factor * other.disk_bytes;
  write_bytes_per_second += factor * other.write_bytes_per_second;
  add_range(disk_bytes_range, other.disk_bytes_range, factor);
  add_range(write_rate_range, other.write_rate_range, factor);
}

void UsageAverage::add_report(MonotonicTime now, ServerId server_id, uint64_t disk_bytes,
                              uint64_t applied_bytes, Duration period) {
  const Duration elapsed_time = server_id_ ? now - time_ : Duration();
  const double weight = elapsed_time > Duration() ? compute_weight(elapsed_time, period) : 0;
  // Another leader, or a reopened replica, has a counter of its own.
  if (weight > 0 && server_id == server_id_ && applied_bytes >= applied_bytes_) {
    const double rate =
        static_cast<double>(applied_bytes - applied_bytes_) / Seconds(elapsed_time).count();
    usage_.write_bytes_per_second += weight * (rate - usage_.write_bytes_per_second);
    recent_write_rate_ +=
        compute_weight(elapsed_time, period / kRecentPeriodDivisor) * (rate - recent_write_rate_);
  }
  usage_.disk_bytes = static_cast<double>(disk_bytes);
  update_range(usage_.disk_bytes_range, usage_.disk_bytes, weight);
  update_range(usage_.write_rate_range, recent_write_rate_, weight);
  time_ = now;
  server_id_ = server_id;
  applied_bytes_ = applied_bytes;
}

}  // namespace nyala
