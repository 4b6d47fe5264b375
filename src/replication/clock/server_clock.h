// The hybrid clock with its durable ceiling.
#pragma once

#include <deque>
#include <optional>

#include "common/hybrid_clock.h"
#include "io/event_loop.h"
#include "replication/clock/clock_upper_bound_file.h"
#include "wal/write_ahead_log.h"

namespace nyala {

/// A restarted server resumes at its ceiling, so a promise never to stamp or accept a leader at or
/// below T survives a restart once a ceiling at or above T is durable.
/// Thread ownership: the event loop.
class ServerClock {
 public:
  /// How far ahead of the clock the ceiling is set. It is extended when half of that is left.
  static constexpr Duration kCeilingMargin = std::chrono::milliseconds(500);

  ServerClock(EventLoop& loop, WriteAheadLog& wal, CeilingFile ceiling_file, Timestamp wal_ceiling);

  /// Also extends the ceiling, in a record that precedes whatever the caller then appends.
  Timestamp issue_timestamp();
  Timestamp peek_timestamp() const { return clock_.peek_timestamp(read_clocks()); }
  Timestamp get_physical_timestamp() const { return clock_.get_physical_timestamp(read_clocks()); }
  Timestamp get_last_timestamp() const { return clock_.get_last_timestamp(); }
  void observe_timestamp(Timestamp timestamp) {
    if (timestamp > get_last_timestamp()) clock_.observe_timestamp(timestamp, read_clocks());
  }
  /// Also counts the long pauses of this process, during which no client could renew a lease.
  uint64_t get_step_count() const { return clock_.get_step_count() + pause_count_ + has_paused(); }
  bool is_synchronized() const { return clock_.is_synchronized(); }
  void synchronize_with_peer(Timestamp peer_time, Duration max_delay) {
    clock_.synchronize_with_peer(peer_time, max_delay, read_clocks());
  }
  /// Returns the timestamp for a frame. An unsynchronized clock keeps its wall time to itself.
  Timestamp get_shared_timestamp(const ClockReading& reading) const {
    return is_synchronized() ? clock_.peek_timestamp(reading) : get_last_timestamp();
  }
  ClockReading read_clocks() const { return {loop_.get_wall_time(), loop_.get_monotonic_time()}; }
  /// The process counts as paused if the next call does not follow within `max_interval`.
  void set_peer_offsets(std::vector<Duration> peer_offsets, Duration max_interval) {
    pause_count_ += has_paused();
    pause_deadline_ = loop_.get_monotonic_time() + max_interval;
    clock_.set_peer_offsets(std::move(peer_offsets), read_clocks());
  }

  /// Appends a ceiling record if the clock is near the latest one. The caller has it submitted.
  void extend_ceiling();
  /// Moves the ceiling ahead of the current time without using disk space. While this is called on
  /// every tick, extend_ceiling appends no record. `on_write`, which may be null, gets the ceiling
  /// before it counts as durable.
  void extend_ceiling_in_place(std::function<void(Timestamp)> on_write);
  /// Appends the current ceiling again, so that the segment that holds it can be released.
  WalPosition rewrite_ceiling();
  /// Returns nothing if the durable ceiling covers `timestamp`, and otherwise the position of the
  /// record that will. Requires `timestamp` <= get_last_timestamp().
  std::optional<WalPosition> find_pending_ceiling(Timestamp timestamp);
  /// Returns a ceiling that is durable once find_pending_ceiling(get_last_timestamp()) is.
  Timestamp get_covering_ceiling();
  /// Returns how long a restarted server waits before it replicates, so that a crash loop does not
  /// push cluster time ahead by one margin per restart.
  Duration get_restart_delay() const;

 private:
  struct PendingCeiling {
    Timestamp ceiling;
    WalPosition position;
  };

  bool has_paused() const { return loop_.get_monotonic_time() > pause_deadline_; }
  void retire_durable_ceilings();

  EventLoop& loop_;
  WriteAheadLog& wal_;
  CeilingFile ceiling_file_;
  bool is_writing_ceiling_file_ = false;
  bool has_ceiling_file_failed_ = false;
  HybridClock clock_;
  MonotonicTime pause_deadline_ = MonotonicTime::max();
  uint64_t pause_count_ = 0;
  Timestamp latest_ceiling_;
  Timestamp durable_ceiling_;
  std::deque<PendingCeiling> pending_ceilings_;
};

}  // namespace nyala
