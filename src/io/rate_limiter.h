// Limits the average rate of an activity. It reads no clock itself.
#pragma once

#include <algorithm>

#include "common/ids.h"

namespace nyala {

/// A token bucket whose balance may become negative, so that work is charged once its size is
/// known.
class RateLimiter {
 public:
  /// At most `max_credit` of unused time is saved for later work.
  explicit RateLimiter(Duration max_credit = {}) : max_credit_(max_credit) {}

  /// Charges the time that `amount` takes at `amount_per_second`.
  void charge_amount(double amount, double amount_per_second, MonotonicTime now) {
    charge_time(std::chrono::duration_cast<Duration>(
                    std::chrono::duration<double>(amount / amount_per_second)),
                now);
  }
  void charge_time(Duration time, MonotonicTime now) {
    ready_time_ = std::max(ready_time_, now - max_credit_) + time;
  }

  /// Returns how long the next work must wait.
  Duration get_delay(MonotonicTime now) const { return std::max(ready_time_, now) - now; }

 private:
  Duration max_credit_;
  MonotonicTime ready_time_ = MonotonicTime::min();
};

}  // namespace nyala
