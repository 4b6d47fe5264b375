// The hybrid clock with its durable clock upper bound.
#pragma once

#include <deque>
#include <optional>

#include "common/hybrid_clock.h"
#include "io/event_loop.h"
#include "replication/clock/clock_upper_bound_file.h"
#include "wal/write_ahead_log.h"

namespace nyala {

/// A restarted server resumes at its clock upper bound, so a promise never to stamp or accept a
/// leader at or below T survives a restart once a clock upper bound at or above T is durable.
/// Thread ownership: the event loop.
class ServerClock {
 public:
  /// How far ahead of the clock the clock upper bound is set, unless WAL writes are slow. It is
  /// extended when half of the margin is left.
  static constexpr Duration kClockUpperBoundMargin = std::chrono::milliseconds(500);

  ServerClock(EventLoop& loop, WriteAheadLog& wal, ClockUpperBoundFile clock_upper_bound_file,
              Timestamp wal_clock_upper_bound);

  /// Also extends the clock upper bound, in a record that precedes whatever the caller then
  /// appends.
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

  /// Adapts the margin, so that a clock upper bound is durable before the clock reaches it.
  void record_wal_write(Duration write_time);
  /// Appends a clock upper bound record if the clock is near the latest one. The caller has it
  /// submitted.
  void extend_clock_upper_bound();
  /// Moves the clock upper bound ahead of the current time without using disk space. While this is
  /// called on every tick, extend_clock_upper_bound appends no record. `on_write`, which may be
  /// null, gets the clock upper bound before it counts as durable.
  void extend_clock_upper_bound_in_place(std::function<void(Timestamp)> on_write);
  /// Appends the current clock upper bound again, so that the segment that holds it can be
  /// released.
  WalPosition rewrite_clock_upper_bound();
  /// Returns nothing if the durable clock upper bound covers `timestamp`, and otherwise the
  /// position of the record that will. Requires `timestamp` <= get_last_timestamp().
  std::optional<WalPosition> find_pending_clock_upper_bound(Timestamp timestamp);
  /// Returns a clock upper bound that is durable once
  /// find_pending_clock_upper_bound(get_last_timestamp()) is.
  Timestamp get_covering_clock_upper_bound();
  /// Returns how long a restarted server waits before it replicates, so that a crash loop does not
  /// push cluster time ahead by one margin per restart.
  Duration get_restart_delay() const;

 private:
  struct PendingClockUpperBound {
    Timestamp clock_upper_bound;
    WalPosition position;
  };

  bool has_paused() const { return loop_.get_monotonic_time() > pause_deadline_; }
  Timestamp add_margin(Timestamp timestamp, int divisor = 1) const;
  void retire_durable_clock_upper_bounds();

  EventLoop& loop_;
  WriteAheadLog& wal_;
  ClockUpperBoundFile clock_upper_bound_file_;
  bool is_writing_clock_upper_bound_file_ = false;
  bool has_clock_upper_bound_file_failed_ = false;
  HybridClock clock_;
  MonotonicTime pause_deadline_ = MonotonicTime::max();
  uint64_t pause_count_ = 0;
  Duration last_write_time_{};
  Duration margin_ = kClockUpperBoundMargin;
  Timestamp latest_clock_upper_bound_;
  Timestamp durable_clock_upper_bound_;
  std::deque<PendingClockUpperBound> pending_clock_upper_bounds_;
};

}  // namespace nyala
