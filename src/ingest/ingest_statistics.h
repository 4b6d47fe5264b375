// The rate and the lag of an ingest process.
#pragma once

#include <chrono>
#include <map>
#include <mutex>
#include <optional>
#include <string>

namespace nyala {

/// Thread-safe.
class IngestStatistics {
 public:
  /// `lag_unit` is a plural, such as "messages" or "bytes".
  explicit IngestStatistics(std::string lag_unit) : lag_unit_(std::move(lag_unit)) {}

  /// `event_count` includes the dead letters. `oldest_event_time` is on the source's clock.
  void record_commit(uint64_t event_count, uint64_t dead_letter_count,
                     std::optional<std::chrono::system_clock::time_point> oldest_event_time);
  /// `lag` is the part of the source's `partition` that is not committed. Nothing removes it.
  void set_lag(const std::string& partition, std::optional<uint64_t> lag);

  /// Returns one line with the totals, and the rate and greatest delay since the previous call.
  std::string take_report();

 private:
  const std::string lag_unit_;
  std::mutex mutex_;
  uint64_t event_count_ = 0;
  uint64_t dead_letter_count_ = 0;
  std::map<std::string, uint64_t> lags_;
  uint64_t reported_event_count_ = 0;
  std::chrono::steady_clock::time_point report_time_ = std::chrono::steady_clock::now();
  std::chrono::milliseconds max_delay_{};
};

}  // namespace nyala
