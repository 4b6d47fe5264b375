// Logs where the time of a slow request went. docs/guide/operations.md describes the fields.
#pragma once

#include <absl/functional/function_ref.h>

#include <optional>
#include <span>
#include <string>
#include <string_view>

#include "common/ids.h"

namespace nyala {

/// Writes at most one line per kIntervalFactor thresholds. Thread ownership: the event loop.
class SlowRequestLog {
 public:
  static constexpr Duration kDefaultThreshold = std::chrono::milliseconds(250);
  static constexpr int kIntervalFactor = 4;

  struct Stage {
    std::string_view name;
    Duration duration;
  };

  /// `kind` must outlive the object.
  explicit SlowRequestLog(std::string_view kind) : kind_(kind) {}

  void set_threshold(Duration threshold) { threshold_ = threshold; }
  /// Returns the line that it has logged, if any. `size` is in the request's `size_unit`.
  /// `describe_request` returns further fields, each after a space.
  std::optional<std::string> record_request(MonotonicTime arrival_time, MonotonicTime now,
                                            std::string_view size_unit, size_t size,
                                            std::span<const Stage> stages,
                                            absl::FunctionRef<std::string()> describe_request);

 private:
  const std::string_view kind_;
  Duration threshold_ = kDefaultThreshold;
  std::optional<MonotonicTime> last_line_time_;
  /// The slow requests since that line.
  uint64_t omitted_count_ = 0;
};

}  // namespace nyala
