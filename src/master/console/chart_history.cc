#include "master/console/chart_history.h"

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

enum class Combination : uint8_t { kSum, kMaximum };
using enum Combination;

/// console.js has their titles.
constexpr std::pair<std::string_view, Combination> kMetrics[] = {
    {"nyala_gateway_statement_seconds:rate", kSum},
    {"nyala_gateway_statement_seconds:p99", kMaximum},
    {"nyala_gateway_errors_total:rate", kSum},
    {"nyala_scan_cpu_seconds_total:rate", kSum},
    {"nyala_written_rows_total:rate", kSum},
    {"nyala_write_seconds:p99", kMaximum},
    {"nyala_scanned_rows_total:rate", kSum},
    {"nyala_scan_seconds:p99", kMaximum},
    {"nyala_safe_time_wait_seconds:p99", kMaximum},
    {"nyala_memory_bytes", kSum},
    {"nyala_history_bytes", kSum},
    {"nyala_unflushed_bytes", kSum},
    {"nyala_merge_backlog", kMaximum},
    {"nyala_max_rowsets", kMaximum},
    {"nyala_running_scans", kSum},
    {"nyala_copy_sent_bytes_total:rate", kSum}};

}  // namespace

void ChartHistory::add_sample(MonotonicTime now, std::span<const ProcessMetrics* const> processes) {
  while (!samples_.empty() && now - samples_.front().time > kWindow) samples_.pop_front();
  Sample& sample = samples_.emplace_back(now);
  for (const auto& [name, combination] : kMetrics) {
    double value = 0;
    for (const ProcessMetrics* metrics : processes) {
      const auto metric = std::ranges::find(*metrics, name, &pb::Metric::name);
      if (metric == metrics->end()) continue;
      value = combination == kSum ? value + metric->value() : std::max(value, metric->value());
    }
    sample.values.push_back(static_cast<float>(value));
  }
}

pb::Charts ChartHistory::describe_charts(MonotonicTime now,
                                         std::chrono::microseconds wall_time) const {
  using std::chrono::milliseconds;
  pb::Charts charts;
  charts.set_time_ms(wall_time / milliseconds(1));
  for (const std::string_view name : kMetrics | std::views::keys) charts.add_metrics(name);
  // The intervals are aligned, so that a chart keeps its shape from one request to the next.
  const Duration interval = kSampleInterval * static_cast<int>(samples_.size() / kPointCount + 1);
  const Sample* previous = nullptr;
  for (const Sample& sample : samples_) {
    const bool follows_gap =
        previous == nullptr || sample.time - previous->time > kMaxSampleDistance;
    if (follows_gap || &sample == &samples_.back() ||
        sample.time.time_since_epoch() / interval != previous->time.time_since_epoch() / interval) {
      pb::Charts::Point& point = *charts.add_points();
      point.set_age_ms((now - sample.time) / milliseconds(1));
      point.set_follows_gap(follows_gap);
      point.mutable_values()->Resize(std::size(kMetrics), 0);
    }
    auto& maximums = *charts.mutable_points()->rbegin()->mutable_values();
    for (auto [maximum, value] : std::views::zip(maximums, sample.values))
      maximum = std::max(maximum, value);
    previous = &sample;
  }
  return charts;
}

}  // namespace nyala
