// Reduces a server's metrics to the current values that the web console shows.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "common/ids.h"
#include "common/process/metrics.h"
#include "protocol/master.pb.h"

namespace nyala {

class MetricsSummary {
 public:
  /// Returns each gauge as NAME or NAME:LABEL, each counter as NAME:rate, and each histogram as
  /// NAME:rate and NAME:p99. Rates are per second. All cover the time since the previous call, so
  /// the first call returns only gauges.
  std::vector<pb::Metric> summarize_metrics(const MetricRegistry& registry, MonotonicTime now);

 private:
  MonotonicTime previous_time_;
  std::map<std::string, prometheus::ClientMetric> previous_metrics_;
};

}  // namespace nyala
