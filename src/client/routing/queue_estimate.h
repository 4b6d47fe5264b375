// How long a lookup would wait for a thread of a server.
#pragma once

#include <algorithm>
#include <utility>

#include "common/ids.h"

namespace nyala::client_internal {

/// Its waits fall with time, because a server that gets no lookups reports none. See
/// journal/design/full-size-reads.md.
class QueueEstimate {
 public:
  /// A follower must be this much faster than the leader, whose snapshot needs no round trip.
  static constexpr Duration kMinGain = std::chrono::milliseconds(5);

  void record_wait(Duration wait, MonotonicTime now) {
    if (wait >= peak_.get_wait(now)) peak_ = {wait, now};
    const Duration repeated_wait = std::min(std::exchange(last_wait_, wait), wait);
    sustained_ = {std::max(repeated_wait, (3 * sustained_.get_wait(now) + repeated_wait) / 4), now};
  }
  /// Rises with two long waits in a row, and falls gradually with shorter ones.
  Duration get_sustained_wait(MonotonicTime now) const { return sustained_.get_wait(now); }

  /// Returns the share of its tablets that a leader with this sustained wait passes to this server.
  /// It is 0 unless that is twice this one's recent peak, so a general overload moves nothing.
  double choose_moved_share(Duration leader_wait, MonotonicTime now) const {
    constexpr std::chrono::duration<double> kFullExcess = std::chrono::milliseconds(20);
    return std::clamp((leader_wait - 2 * peak_.get_wait(now) - kMinGain) / kFullExcess, 0.0, 1.0);
  }

 private:
  struct DecayingWait {
    Duration get_wait(MonotonicTime now) const {
      constexpr Duration kDecayTime = std::chrono::milliseconds(1500);
      constexpr int kStepCount = 1024;
      const Duration age = now - time;
      if (wait == Duration() || age >= kDecayTime) return {};
      return wait / kStepCount * ((kDecayTime - age) * kStepCount / kDecayTime);
    }

    Duration wait{};
    MonotonicTime time;
  };

  Duration last_wait_{};
  DecayingWait sustained_;
  DecayingWait peak_;
};

}  // namespace nyala::client_internal
