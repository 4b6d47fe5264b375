// The log lines of slow requests and stalls. See docs/guide/slow-requests.md.
#pragma once

#include <initializer_list>
#include <string_view>

#include "common/request_timing.h"

namespace nyala {

inline constexpr Duration kDefaultSlowRequestThreshold = std::chrono::milliseconds(250);

/// Logs the events of one kind, at most one per four thresholds. Not thread-safe.
class SlowEventLog {
 public:
  struct Stage {
    std::string_view name;
    Duration time;
  };

  /// `kind` must be a literal.
  SlowEventLog(std::string_view kind, Duration threshold) : kind_(kind), threshold_(threshold) {}

  /// Returns true if the caller should pass the event that ended at `now` to log_event.
  bool admit_event(Duration total_time, MonotonicTime now);
  /// `fields` are further "name=value" pairs.
  void log_event(Duration total_time, std::initializer_list<Stage> stages,
                 const ProcessDelays* delays, std::string_view fields = {});

 private:
  std::string_view kind_;
  Duration threshold_;
  MonotonicTime next_line_time_ = MonotonicTime::min();
  /// The slow events since the last line.
  size_t omitted_count_ = 0;
};

}  // namespace nyala
