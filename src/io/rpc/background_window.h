// Congestion control for responses that yield to other traffic. Internal to src/io. See
// journal/design/background-transfers.md.
#pragma once

#include <algorithm>
#include <array>
#include <chrono>

#include "common/ids.h"

namespace nyala {

/// Bounds the unconfirmed bytes of one connection, as LEDBAT does: the window shrinks while the
/// round trip exceeds the least one by more than a target. TCP instead fills the queues of a link,
/// in which the messages of every other connection then wait. Performs no I/O and reads no clock.
class BackgroundWindow {
 public:
  /// Smaller parts cost more than they save on virtual machines, whose cost is per message.
  static constexpr size_t kMinSizeBytes = 64 << 10;
  /// The target is this, a quarter of the least round trip or twice the jitter, whichever is most.
  static constexpr Duration kMinTargetDelay = std::chrono::milliseconds(1);

  size_t get_size_bytes() const { return static_cast<size_t>(size_bytes_); }

  void record_receipt(size_t part_bytes, Duration round_trip_time, size_t max_size_bytes) {
    min_round_trip_time_ = std::min(min_round_trip_time_, round_trip_time);
    if (receipt_count_ == 0) recent_times_.fill(round_trip_time);
    recent_times_[receipt_count_++ % recent_times_.size()] = round_trip_time;
    // A queue delays every part, and a stall of either process only a few.
    const Duration recent_time = std::ranges::min(recent_times_);
    jitter_ += (round_trip_time - recent_time - jitter_) / kJitterSampleCount;
    const std::chrono::duration<double> delay = recent_time - min_round_trip_time_;
    const Duration target = std::max({kMinTargetDelay, min_round_trip_time_ / 4, 2 * jitter_});
    const double growth = std::max(kGain * (1 - delay / target), -kMaxDecrease);
    size_bytes_ = std::clamp<double>(size_bytes_ + growth * static_cast<double>(part_bytes),
                                     kMinSizeBytes, static_cast<double>(max_size_bytes));
  }

 private:
  /// Per round trip, the window grows by this share on an empty path.
  static constexpr double kGain = 0.25;
  static constexpr double kMaxDecrease = 0.5;
  static constexpr int kJitterSampleCount = 16;

  double size_bytes_ = kMinSizeBytes;
  Duration min_round_trip_time_ = Duration::max();
  Duration jitter_{};
  std::array<Duration, 4> recent_times_{};
  size_t receipt_count_ = 0;
};

}  // namespace nyala
