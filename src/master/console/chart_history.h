// The last hour of the values that the console charts. Sans-IO.
#pragma once

#include <deque>
#include <span>
#include <vector>

#include "common/ids.h"
#include "protocol/console.pb.h"

namespace nyala {

class ChartHistory {
 public:
  static constexpr Duration kSampleInterval = std::chrono::seconds(2);
  static constexpr Duration kWindow = std::chrono::hours(1);
  /// Samples that are further apart are not connected.
  static constexpr Duration kMaxSampleDistance = std::chrono::milliseconds(5500);
  /// About this many points cover the samples.
  static constexpr size_t kPointCount = 240;

  using ProcessMetrics = google::protobuf::RepeatedPtrField<pb::Metric>;

  /// Combines the metrics of all live tablet servers and gateways.
  void add_sample(MonotonicTime now, std::span<const ProcessMetrics* const> processes);
  /// Each point has the maximums of its samples, so no peak is lost. The last is the last sample.
  pb::Charts describe_charts(MonotonicTime now, std::chrono::microseconds wall_time) const;

 private:
  struct Sample {
    MonotonicTime time;
    std::vector<float> values;
  };

  std::deque<Sample> samples_;
};

}  // namespace nyala
