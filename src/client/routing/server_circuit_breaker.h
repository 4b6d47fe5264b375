// The servers that reads avoid, in a form that several processes of one machine can share.
#pragma once

#include <array>
#include <atomic>
#include <string_view>

#include "common/ids.h"

namespace nyala {

/// Lock-free. A race costs only the accuracy of an avoidance, on which no promise depends.
class ServerCircuitBreaker {
 public:
  bool is_avoided(MonotonicTime now) const { return now < end_time_.load(); }
  /// False if is_avoided is false at any time. It spares the caller a clock reading.
  bool may_be_avoided() const { return end_time_.load() != MonotonicTime::min(); }
  /// Resets may_be_avoided once an avoidance can no longer lengthen the next one.
  void expire_circuit_breaker(MonotonicTime now);
  /// For a server that has failed a call or is unresponsive.
  void record_failure(MonotonicTime now);
  /// For a server that other replicas have overtaken. It has no effect within a second of a
  /// timely scan, because most delays are brief and the other replicas have cold caches. The
  /// avoidance is short at first, and doubles while the server is slow again soon after its end.
  void record_slowness(MonotonicTime now);
  void record_timely_scan(MonotonicTime now);

  /// The server's own verdict, which holds until it answers another ping.
  bool is_reported_slow() const { return is_reported_slow_; }
  void set_reported_slow(bool is_slow) { is_reported_slow_ = is_slow; }
  /// Returns true at most once per `interval`, to the one process that should send that ping.
  bool claim_poll(MonotonicTime now, Duration interval);

 private:
  std::atomic<bool> is_reported_slow_ = false;
  std::atomic<MonotonicTime> next_poll_time_ = MonotonicTime::min();
  std::atomic<MonotonicTime> end_time_ = MonotonicTime::min();
  std::atomic<MonotonicTime> timely_scan_time_ = MonotonicTime::min();
  std::atomic<Duration> slowness_duration_{};
};

/// Has no pointers, so it can be constructed in shared memory.
class CircuitBreakerTable {
 public:
  /// Returns null if the table is full.
  ServerCircuitBreaker* find_or_add_server(std::string_view address);

 private:
  struct Slot {
    /// Zero if the slot is free.
    std::atomic<size_t> address_hash = 0;
    ServerCircuitBreaker circuit_breaker;
  };

  std::array<Slot, 4096> slots_;
};

}  // namespace nyala
