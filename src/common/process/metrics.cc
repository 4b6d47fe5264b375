#include "common/process/metrics.h"

#include <cmath>

#include "common/process/latency_buckets.h"

namespace nyala {

prometheus::Counter& get_counter(MetricRegistry& registry, const std::string& name,
                                 const std::string& help) {
  return prometheus::BuildCounter().Name(name).Help(help).Register(registry).Add({});
}

prometheus::Gauge& get_gauge(MetricRegistry& registry, const std::string& name,
                             const std::string& help) {
  return prometheus::BuildGauge().Name(name).Help(help).Register(registry).Add({});
}

prometheus::Histogram& get_latency_histogram(MetricRegistry& registry, const std::string& name,
                                             const std::string& help) {
  const prometheus::Histogram::BucketBoundaries bounds(std::from_range, kLatencyBounds);
  return prometheus::BuildHistogram().Name(name).Help(help).Register(registry).Add({}, bounds);
}

double estimate_quantile(const std::map<double, double>& cumulative_counts, double quantile) {
  if (cumulative_counts.empty()) return 0;
  const double rank = quantile * cumulative_counts.rbegin()->second;
  double lower_bound = 0;
  double lower_count = 0;
  for (const auto& [upper_bound, count] : cumulative_counts) {
    if (rank == 0 || !std::isfinite(upper_bound)) break;
    if (count >= rank) {
      return std::lerp(lower_bound, upper_bound, (rank - lower_count) / (count - lower_count));
    }
    lower_bound = upper_bound;
    lower_count = count;
  }
  return lower_bound;
}

}  // namespace nyala
