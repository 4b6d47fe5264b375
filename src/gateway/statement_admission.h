// Limits the number of sessions that run statements at the same time. Thousands of them would take
// the CPUs from the shared client, and their timers would then cost more than their statements.
// docs/internals/gateway.md has the rules. All functions require PostgreSQL mode.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>

namespace nyala {

/// A ticket semaphore in shared memory. Ticket T has a slot once T < release_count + the limit.
struct AdmissionState {
  using TimePoint = std::chrono::steady_clock::time_point;
  /// A session with a greater ProcNumber needs no slot.
  static constexpr size_t kMaxSessionCount = 16384;

  /// For pg_stat_activity.
  std::atomic<uint32_t> wait_event;
  std::atomic<uint64_t> next_ticket;
  /// Counts each ticket once: at its release, its expiry or the cancellation of its wait.
  std::atomic<uint64_t> release_count;
  std::atomic<TimePoint> next_expiry_check_time;
  /// The ProcNumber of each waiting ticket, modulo the size.
  std::array<std::atomic<int>, kMaxSessionCount> waiters;
  /// By ProcNumber: since when it has a slot, or the clock's epoch.
  std::array<std::atomic<TimePoint>, kMaxSessionCount> start_times;
};

/// Waits for a slot, unless the session has had one since its last call of release_statement_slot.
/// A cancellation ends the wait with its error.
void acquire_statement_slot();
/// Raises no error.
void release_statement_slot();

}  // namespace nyala
