// Limits a server's copy traffic to what foreground latency tolerates. It reads no clock itself.
#pragma once

#include <array>
#include <optional>

#include "common/ids.h"

namespace nyala {

/// Raises the rate while foreground latency stays near what it was without copies, and cuts it when
/// latency rises, down to half of its recent peak. The chunks are also background responses, so
/// HeavyWorkGovernor bounds their queues together with those of other heavy work. See
/// journal/design/copy-throttling.md and repair-and-return.md.
class CopyThrottle {
 public:
  enum class Direction : uint8_t { kSend, kReceive };
  /// They show this server's saturated network and disk, and not those of its peers.
  enum class Signal : uint8_t { kRoundTrip, kWalWrite };

  CopyThrottle(uint64_t min_bytes_per_second, uint64_t max_bytes_per_second);

  void record_latency(Signal signal, Duration latency, int64_t sample_count = 1);
  /// Returns how long to wait before transferring `size_bytes`.
  Duration reserve_bytes(Direction direction, uint64_t size_bytes, MonotonicTime now);
  /// Ends a measurement window. To be called about eight times a second.
  void adjust_rate(MonotonicTime now);
  /// As of the last window.
  bool is_copying() const { return is_copying_; }
  uint64_t get_bytes_per_second() const { return static_cast<uint64_t>(rate_); }
  /// A chunk is a burst that foreground messages queue behind, so it is short at the current rate.
  uint64_t get_chunk_bytes() const;

 private:
  struct LatencyWindow {
    Duration total{};
    int64_t sample_count = 0;
    Duration previous_mean{};
    /// Moving averages of the mean without copies, and of its distance from that.
    std::optional<Duration> baseline;
    Duration deviation{};
    /// The windows in those averages.
    int64_t normal_window_count = 0;
  };
  /// Latency that is too high but falling is a queue that drains, and needs no further decrease.
  enum class Trend : uint8_t { kNormal, kRecovering, kRising };

  /// Returns the worst trend of the signals. With `is_normal`, their baselines follow the windows.
  Trend end_windows(bool is_normal);

  const double min_rate_;
  const double max_rate_;
  double rate_;
  /// The throughput at which latency last began to rise.
  double congested_rate_ = 0;
  /// A decaying maximum of the throughput at a normal latency.
  double peak_throughput_ = 0;
  bool is_copying_ = false;
  Trend trend_ = Trend::kNormal;
  std::array<LatencyWindow, 2> windows_;
  /// Per direction, when the bytes reserved so far will have been paid for.
  std::array<MonotonicTime, 2> next_transfer_times_;
  /// Per direction, since `window_start_time_`.
  std::array<uint64_t, 2> reserved_bytes_{};
  MonotonicTime window_start_time_;
};

}  // namespace nyala
