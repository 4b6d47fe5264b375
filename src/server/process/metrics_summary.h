// Reduces a server's metrics to the current values that the web console shows.
#pragma once

#include <deque>
#include <map>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/process/metrics.h"
#include "protocol/heartbeat.pb.h"

namespace nyala {

class MetricsSummary {
 public:
  /// Longer than the console's polling interval, so that a page misses no request.
  static constexpr Duration kWindow = std::chrono::seconds(10);

  /// Returns each gauge as NAME or NAME:LABEL, each counter without labels as NAME:rate, and each
  /// histogram as NAME:rate and NAME:p99. Rates are per second. They cover the time since the
  /// latest call that is kWindow old, or else since the first, which returns only gauges.
  std::vector<pb::Metric> summarize_metrics(const MetricRegistry& registry, MonotonicTime now);

 private:
  struct Sample {
    MonotonicTime time;
    prometheus::ClientMetric metric;
  };

  /// By name, from the oldest to the newest.
  std::map<std::string, std::deque<Sample>> samples_;
};

}  // namespace nyala
