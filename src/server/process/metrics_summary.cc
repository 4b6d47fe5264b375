#include "server/process/metrics_summary.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace nyala {
namespace {

using Histogram = prometheus::ClientMetric::Histogram;

/// The status reports a problem while the rate of this counter is positive.
constexpr std::string_view kRejectedWritesName = "nyala_rejected_writes_total";

/// Covers only the observations that `previous` lacks. Where the sum of the observations determines
/// the mean of the percentile's bucket, it returns that, which is exact for equal observations.
double estimate_p99(const Histogram& previous, const Histogram& current) {
  std::map<double, double> counts;
  for (const auto& [old_bucket, bucket] : std::views::zip(previous.bucket, current.bucket)) {
    counts[bucket.upper_bound] =
        static_cast<double>(bucket.cumulative_count - old_bucket.cumulative_count);
  }
  double estimate = estimate_quantile(counts, 0.99);
  if (estimate == 0) return 0;
  // The last bucket has no upper bound, so only the sum shows its values.
  if (std::next(counts.rbegin())->second < 0.99 * counts.rbegin()->second)
    estimate = std::nextafter(estimate, HUGE_VAL);
  // The sum of the estimate's bucket, and the most by which the other buckets make it wrong.
  double bucket_sum = current.sample_sum - previous.sample_sum;
  double max_error = 0;
  double bucket_count = 0;
  std::pair<double, double> bucket_bounds;
  double lower_bound = 0;
  double lower_count = 0;
  for (const auto& [upper_bound, cumulative_count] : counts) {
    const double count = cumulative_count - std::exchange(lower_count, cumulative_count);
    if (lower_bound < estimate && estimate <= upper_bound) {
      bucket_count = count;
      bucket_bounds = {lower_bound, upper_bound};
    } else if (count != 0) {
      bucket_sum -= count * (lower_bound + upper_bound) / 2;
      max_error += count * (upper_bound - lower_bound) / 2;
    }
    lower_bound = upper_bound;
  }
  const auto [min_value, max_value] = bucket_bounds;
  if (max_error >= bucket_count * (max_value - min_value) / 4) return estimate;
  return std::clamp(bucket_sum / bucket_count, min_value, max_value);
}

}  // namespace

std::vector<pb::Metric> MetricsSummary::summarize_metrics(const MetricRegistry& registry,
                                                          MonotonicTime now) {
  std::vector<pb::Metric> summary;
  const auto add_metric = [&](const std::string& name, double value) {
    summary.emplace_back().set_name(name);
    summary.back().set_value(value);
  };
  for (prometheus::MetricFamily& family : registry.Collect()) {
    if (family.metric.empty()) continue;
    prometheus::ClientMetric& metric = family.metric.front();
    if (family.type == prometheus::MetricType::Counter && !metric.label.empty()) continue;
    if (family.type == prometheus::MetricType::Gauge) {
      for (const prometheus::ClientMetric& gauge : family.metric) {
        add_metric(gauge.label.empty() ? family.name : family.name + ':' + gauge.label[0].value,
                   gauge.gauge.value);
      }
      continue;
    }
    const Duration window = family.name == kRejectedWritesName ? Duration() : kWindow;
    std::deque<Sample>& samples = samples_[family.name];
    while (samples.size() > 1 && now - samples[1].time >= window) samples.pop_front();
    samples.emplace_back(now, metric);
    const auto& [start_time, previous] = samples.front();
    const double seconds = std::chrono::duration<double>(now - start_time).count();
    if (seconds <= 0) continue;
    if (family.type == prometheus::MetricType::Counter) {
      add_metric(family.name + ":rate", (metric.counter.value - previous.counter.value) / seconds);
    } else {
      const uint64_t count = metric.histogram.sample_count - previous.histogram.sample_count;
      add_metric(family.name + ":rate", static_cast<double>(count) / seconds);
      add_metric(family.name + ":p99", estimate_p99(previous.histogram, metric.histogram));
    }
  }
  return summary;
}

}  // namespace nyala
