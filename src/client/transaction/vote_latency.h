// Predicts when a transaction will be decided. docs/internals/transactions.md describes the use.
#pragma once

#include <algorithm>

#include "io/event_loop.h"

namespace nyala::client_internal {

/// A low estimate of the time from the prepares of an attempt to its last vote. A commit waits for
/// an excess of the estimate, and a read for a deficit.
class VoteLatency {
 public:
  static constexpr Duration kMaxEstimate = std::chrono::milliseconds(50);

  Duration get_estimate() const { return estimate_; }

  void add_sample(Duration latency) {
    // A single stall says nothing about the next attempt.
    const Duration target =
        std::min({latency, std::exchange(last_latency_, latency), kMaxEstimate});
    estimate_ += (target - estimate_) / (target < estimate_ ? 2 : 4);
  }

 private:
  Duration estimate_{};
  Duration last_latency_{};
};

}  // namespace nyala::client_internal
