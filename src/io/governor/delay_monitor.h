// Compares one delay of light work with its value without heavy work.
#pragma once

#include <vector>

#include "common/ids.h"

namespace nyala {

/// Summarizes the samples of each interval in one value, and keeps a baseline of those values.
/// Performs no I/O and reads no clock.
class DelayMonitor {
 public:
  enum class Statistic : uint8_t {
    /// Rare long delays count.
    kMean,
    /// The delays of a few slow peers do not count.
    kUpperQuartile,
  };
  enum class Verdict : uint8_t {
    /// The interval has too few samples, and is extended.
    kUnknown,
    kNormal,
    /// The delay is excessive, but slightly and for the first time, or it is already falling.
    kRaised,
    /// Also beside heavy work while there is no baseline.
    kExcessive,
  };

  explicit DelayMonitor(Statistic statistic) : statistic_(statistic) {}

  void record_delay(Duration delay);
  /// The delay may exceed its baseline by `min_tolerance`, or by twice its usual deviation. If
  /// `is_baseline`, heavy work cannot have caused it.
  Verdict finish_interval(Duration min_tolerance, bool is_baseline);

  /// Of the last interval with a verdict.
  Duration get_delay() const { return delay_; }
  Duration get_baseline() const { return baseline_; }

 private:
  const Statistic statistic_;
  std::vector<Duration> samples_;
  Duration delay_{};
  /// Moving averages of the delay and of its distance from that.
  Duration baseline_{};
  Duration deviation_{};
  int64_t baseline_interval_count_ = 0;
};

}  // namespace nyala
