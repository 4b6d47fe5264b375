// Decides whether this server is slower than its peers. See journal/design/slow-servers.md,
// journal/design/stable-server-conditions.md and journal/design/brownouts.md.
#pragma once

#include <array>
#include <bitset>
#include <span>

#include "common/ids.h"
#include "replication/server_condition.h"

namespace nyala {

/// Of one tick. Both are zero without a sample.
struct TickDelay {
  /// The root mean square, in which rare long delays count.
  Duration mean{};
  Duration peak{};
};

class TickDelayRecorder {
 public:
  /// The peak omits `max_error`, by which `delay` may be too long.
  void record_delay(Duration delay, Duration max_error = {});
  /// Discards the samples.
  TickDelay finish_tick();

 private:
  double square_sum_ = 0;
  uint32_t sample_count_ = 0;
  Duration peak_{};
};

/// What other servers compare their delays with. Zero means that no tick had a sample.
struct ReferenceDelays {
  /// Like DelaySummary::typical, but of the ticks with a sample.
  Duration typical{};
  /// Of the last 40 ticks.
  Duration peak{};
};

/// The work of this server's event loop, which delays its frames and the ends of its WAL writes.
struct LoopLoad {
  /// See EventLoop::take_longest_busy_period.
  Duration busy_period{};
  /// The part of the tick in which the loop ran, and thus of the frames that its work has delayed.
  double utilization = 1;
  /// The server's own work explains any delay.
  bool is_saturated = false;
};

/// Returns the part of `delay` that `load` does not explain.
TickDelay subtract_load(TickDelay delay, LoopLoad load);

/// All but `reference` omit the delays that the server's own work explains.
struct DelaySummary {
  ReferenceDelays reference;
  /// The mean that TypicalWindow::reached_count ticks reach.
  Duration typical{};
  /// The peak that 9 of the last 12 ticks reach, or 3 of the last 10 periods of 4 ticks, of which
  /// two are at least 5 periods apart. A few close pauses cannot raise it.
  Duration recurring{};
  /// The mean that each of the last 3 ticks with a sample reaches.
  Duration current{};
};

/// The latest `sample_count` ticks with a sample, among the last `tick_count`.
struct TypicalWindow {
  size_t reached_count = 24;
  size_t sample_count = 32;
  size_t tick_count = 32;
};

class DelayHistory {
 public:
  static constexpr size_t kTickCount = 40;

  explicit DelayHistory(TypicalWindow window = {}) : window_(window) {}

  DelaySummary add_tick(TickDelay delay, TickDelay unexplained_delay);

 private:
  struct Tick {
    TickDelay delay;
    TickDelay unexplained_delay;
  };

  TypicalWindow window_;
  /// The latest is first.
  std::array<Tick, kTickCount> ticks_{};
};

/// The round trips of one link. If the clocks of its ends differ in rate, one end measures too much
/// and the other too little, so a typical delay counts only if both measure it.
class LinkHistory {
 public:
  DelaySummary add_tick(TickDelay measured_delay, TickDelay reported_delay, LoopLoad load);

 private:
  /// A short window suffices, because a verdict needs most of the links. An idle link has a sample
  /// in every second tick.
  static constexpr TypicalWindow kWindow{.reached_count = 3, .sample_count = 5, .tick_count = 10};

  DelayHistory measured_history_{kWindow};
  DelayHistory reported_history_{kWindow};
  /// Of the last ticks, the latest first. The peer reports a round trip up to 3 ticks later.
  std::array<LoopLoad, 4> loads_{};
};

enum ServerResource : uint8_t { kNetworkResource, kWalResource, kWorkerResource, kResourceCount };

/// Of a peer that is up and shares a group.
struct PeerTiming {
  ServerId server_id;
  /// The round trips between the peer and this server. They include the time for which frames wait
  /// for the two event loops.
  DelaySummary link;
  /// What the peer says about itself.
  std::array<ReferenceDelays, kResourceCount> references;
  ServerCondition condition = ServerCondition::kNormal;
  /// See SlowServerDetector::get_pause_percent.
  uint8_t pause_percent = 0;
};

/// What WorkerProbe has measured in one tick.
struct WorkerSample {
  Duration delay{};
  /// Without the delays that the server's own work explains.
  Duration unexplained_delay{};
  LoopLoad loop_load;
};

/// Each server judges only itself, so all its peers and clients agree without a vote. Performs no
/// I/O.
class SlowServerDetector {
 public:
  /// A slow server recovers after this many consecutive ticks without an outlier. The number
  /// doubles with each early relapse.
  static constexpr size_t kMinRecoveryTickCount = 48;
  static constexpr size_t kMaxRecoveryTickCount = 64 * kMinRecoveryTickCount;

  static constexpr uint8_t kMaxPausePercent = 15;

  /// The margins of the outlier limits are proportional to `failure_timeout`.
  SlowServerDetector(ServerId server_id, Duration failure_timeout)
      : server_id_(server_id), failure_timeout_(failure_timeout) {}

  void record_wal_write(Duration write_time) { wal_writes_.record_delay(write_time); }
  void handle_tick(std::span<const PeerTiming> peers, const WorkerSample& workers);

  ServerCondition get_condition() const;
  const DelaySummary& get_delays(ServerResource resource) const { return summaries_[resource]; }
  /// Returns the part of the last 128 ticks that met a pause of this server, up to
  /// kMaxPausePercent. It estimates the part of the time in which the server does not run.
  uint8_t get_pause_percent() const;
  /// True if the recurrence of `round_trip` would be an outlier.
  bool is_long_round_trip(Duration round_trip) const;
  /// True if a server whose links all had this typical round trip would be slow.
  bool is_slow_round_trip(Duration round_trip) const;

 private:
  /// Counts the peers with at least `condition` that take precedence over this server.
  size_t count_preceding_peers(std::span<const PeerTiming> peers, ServerCondition condition,
                               bool has_condition) const;
  /// True if this server is paused far more often than the median of itself and `peers`.
  bool has_frequent_pauses(std::span<const PeerTiming> peers, double tolerance) const;
  /// Returns `reference`, with a typical round trip of at least its recent mean.
  ReferenceDelays update_reference_round_trips(ReferenceDelays reference);
  void update_slowness(std::span<const PeerTiming> peers, bool has_outlier);

  const ServerId server_id_;
  const Duration failure_timeout_;
  TickDelayRecorder wal_writes_;
  DelayHistory wal_history_;
  DelayHistory worker_history_;
  std::array<DelaySummary, kResourceCount> summaries_;
  /// What this server's round trips are compared with.
  ReferenceDelays reference_round_trips_;
  Duration mean_reference_round_trip_{};
  /// The latest is first.
  std::bitset<128> paused_ticks_;
  bool is_stalled_ = false;
  bool is_slow_ = false;
  size_t normal_tick_count_ = 0;
  size_t ticks_since_recovery_ = 0;
  /// Zero if a relapse would no longer be early.
  size_t recovery_tick_count_ = 0;
};

}  // namespace nyala
