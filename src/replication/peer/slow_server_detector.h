// Decides whether this server is lastingly slower than its peers. See
// journal/design/slow-servers.md.
#pragma once

#include <array>
#include <span>

#include "common/ids.h"

namespace nyala {

/// The delays of the last kTickCount ticks.
class DelayWindow {
 public:
  static constexpr size_t kTickCount = 8;

  void record_delay(Duration delay);
  /// Returns the root mean square, in which rare long delays count, or zero without a sample. Then
  /// forgets the oldest tick.
  Duration finish_tick();

 private:
  struct Bucket {
    double square_sum = 0;
    uint32_t count = 0;
  };

  std::array<Bucket, kTickCount> buckets_;
  size_t index_ = 0;
};

/// Zero means unknown.
struct ResponseTimes {
  /// It includes the time for which frames wait for the event loop, and is at least the tick lag.
  Duration round_trip{};
  Duration wal_write{};
};

/// Of a peer that is up and shares a group.
struct PeerTiming {
  ServerId server_id;
  /// The round trip between the peer and this server.
  Duration link_delay{};
  /// What the peer says about itself.
  ResponseTimes times;
  bool is_slow = false;
};

/// Each server judges only itself, so all its peers agree without a vote. Performs no I/O.
class SlowServerDetector {
 public:
  /// A server becomes slow when its outlier ticks outnumber its other recent ones by this much. One
  /// stall of any length affects only DelayWindow::kTickCount ticks.
  static constexpr size_t kOutlierTickCount = 18;
  /// It recovers after this many consecutive normal ticks. The number doubles with each relapse.
  static constexpr size_t kMinRecoveryTickCount = 80;
  static constexpr size_t kMaxRecoveryTickCount = 32 * kMinRecoveryTickCount;

  /// A time is an outlier above three times the servers' median plus `margin`.
  SlowServerDetector(ServerId server_id, Duration margin)
      : server_id_(server_id), margin_(margin) {}

  void record_wal_write(Duration write_time) { wal_writes_.record_delay(write_time); }
  /// Frames alone understate a pause, since their senders soon wait for it to end.
  void record_tick_lag(Duration lag) { tick_lags_.record_delay(lag); }
  void handle_tick(std::span<const PeerTiming> peers);

  bool is_slow() const { return is_slow_; }
  ResponseTimes get_times() const { return times_; }
  /// Compares with the medians of the last tick.
  bool is_outlier(ResponseTimes times) const;

 private:
  Duration compute_limit(std::span<const PeerTiming> peers, Duration ResponseTimes::* field) const;
  void update_check_result(std::span<const PeerTiming> peers);

  const ServerId server_id_;
  const Duration margin_;
  DelayWindow wal_writes_;
  DelayWindow tick_lags_;
  ResponseTimes times_;
  ResponseTimes limits_{Duration::max(), Duration::max()};
  bool is_slow_ = false;
  size_t outlier_tick_count_ = 0;
  size_t normal_tick_count_ = 0;
  size_t ticks_since_recovery_ = 0;
  /// Zero if the server has not been slow in the last kMaxRecoveryTickCount ticks.
  size_t recovery_tick_count_ = 0;
};

}  // namespace nyala
