#include "server/process/metrics_summary.h"

#include <ranges>

namespace nyala {
namespace {

using Histogram = prometheus::ClientMetric::Histogram;

/// Covers only the observations that `previous` lacks.
double estimate_p99(const Histogram& previous, const Histogram& current) {
  std::map<double, double> counts;
  for (const auto& [old_bucket, bucket] : std::views::zip(previous.bucket, current.bucket)) {
    counts[bucket.upper_bound] =
        static_cast<double>(bucket.cumulative_count - old_bucket.cumulative_count);
  }
  return estimate_quantile(counts, 0.99);
}

}  // namespace

std::vector<pb::Metric> MetricsSummary::summarize_metrics(const MetricRegistry& registry,
                                                          MonotonicTime now) {
  const double seconds =
      std::chrono::duration<double>(now - std::exchange(previous_time_, now)).count();
  std::vector<pb::Metric> summary;
  const auto add_metric = [&](const std::string& name, double value) {
    summary.emplace_back().set_name(name);
    summary.back().set_value(value);
  };
  for (prometheus::MetricFamily& family : registry.Collect()) {
    if (family.metric.empty()) continue;
    prometheus::ClientMetric& metric = family.metric.front();
    if (family.type == prometheus::MetricType::Gauge) {
      for (const prometheus::ClientMetric& gauge : family.metric) {
        add_metric(gauge.label.empty() ? family.name : family.name + ':' + gauge.label[0].value,
                   gauge.gauge.value);
      }
      continue;
    }
    const auto [entry, is_new] = previous_metrics_.try_emplace(family.name);
    const prometheus::ClientMetric previous = std::exchange(entry->second, metric);
    if (is_new || seconds <= 0) continue;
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
