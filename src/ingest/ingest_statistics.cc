#include "ingest/ingest_statistics.h"

#include <fmt/format.h>

#include <algorithm>
#include <ranges>
#include <utility>

namespace nyala {

void IngestStatistics::record_commit(
    uint64_t event_count, uint64_t dead_letter_count,
    std::optional<std::chrono::system_clock::time_point> oldest_event_time) {
  const std::lock_guard lock(mutex_);
  event_count_ += event_count;
  dead_letter_count_ += dead_letter_count;
  if (!oldest_event_time) return;
  max_delay_ = std::max(max_delay_, std::chrono::ceil<std::chrono::milliseconds>(
                                        std::chrono::system_clock::now() - *oldest_event_time));
}

void IngestStatistics::set_lag(const std::string& partition, std::optional<uint64_t> lag) {
  const std::lock_guard lock(mutex_);
  if (lag) {
    lags_[partition] = *lag;
  } else {
    lags_.erase(partition);
  }
}

std::string IngestStatistics::take_report() {
  const std::lock_guard lock(mutex_);
  const auto now = std::chrono::steady_clock::now();
  const std::chrono::duration<double> elapsed = now - std::exchange(report_time_, now);
  const uint64_t new_count = event_count_ - std::exchange(reported_event_count_, event_count_);
  return fmt::format(
      "events={} events_per_second={:.0f} dead_letters={} partitions={} lag_{}={} max_delay_ms={}",
      event_count_, static_cast<double>(new_count) / elapsed.count(), dead_letter_count_,
      lags_.size(), lag_unit_,
      std::ranges::fold_left(lags_ | std::views::values, uint64_t{0}, std::plus()),
      std::exchange(max_delay_, {}).count());
}

}  // namespace nyala
