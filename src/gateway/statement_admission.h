// Limits the number of sessions that run statements at the same time. Thousands of them would take
// the CPUs from the shared client, and their timers would then cost more than their statements.
// docs/internals/gateway.md has the rules. All functions but the last require PostgreSQL mode.
#pragma once

#include <array>
#include <atomic>
#include <chrono>
#include <cstdint>

#include "gateway/postgres.h"

namespace nyala {

/// A ticket semaphore in shared memory. Ticket T has a slot once T < release_count + the limit.
struct AdmissionState {
  using TimePoint = std::chrono::steady_clock::time_point;
  /// A session with a greater ProcNumber needs no slot.
  static constexpr size_t kMaxSessionCount = 16384;

  /// A rejection by the shared client costs its scan thread a third as much as an answer. So the
  /// next few statements with the same text are rejected before they send anything.
  struct RepeatedRejection {
    std::atomic<size_t> text_hash;
    std::atomic<TimePoint> expiry_time;
    std::atomic<int> remaining_count;
  };

  /// Indexed by text_hash, modulo the size.
  std::array<RepeatedRejection, 256> repeated_rejections;
  /// The latest of their expiry times.
  std::atomic<TimePoint> rejection_expiry_time;
  /// The text hashes of the last queries that found no free slot, and the number of all such.
  std::array<std::atomic<size_t>, 256> delayed_text_hashes;
  std::atomic<uint64_t> delayed_query_count;
  /// For pg_stat_activity.
  std::atomic<uint32_t> wait_event;
  std::atomic<uint64_t> next_ticket;
  /// Counts each ticket once: at its release, its expiry or the cancellation of its wait. Also
  /// counts the slots that are lent.
  std::atomic<uint64_t> release_count;
  std::atomic<TimePoint> next_expiry_check_time;
  std::atomic<TimePoint> last_rejection_time;
  /// These three give the recent rate of releases: the start of the current window, release_count
  /// at that time, and the releases that the previous window's rate gives for one of normal length.
  std::atomic<TimePoint> window_start_time;
  std::atomic<uint64_t> window_start_count;
  std::atomic<int64_t> releases_per_window;
  /// The ProcNumber of each waiting ticket, modulo the size.
  std::array<std::atomic<int>, kMaxSessionCount> waiters;
  /// By ProcNumber: since when it has a slot, or the clock's epoch.
  std::array<std::atomic<TimePoint>, kMaxSessionCount> start_times;
};

/// Waits for a slot, unless the session has had one since its last call of release_statement_slot.
/// A cancellation ends the wait with its error. `query` is the session's Query or PlannedStmt, or
/// null. If it only reads tables, outside a transaction block, a long wait gives SQLSTATE 53000.
void acquire_statement_slot(const Node* query);
/// True if the cluster's overload may fail a read of the running `statement` with SQLSTATE 53000.
bool may_reject_reads(const EState* statement);
/// Call it if such a read has failed so. Neither of these two raises an error.
void record_rejected_read();
void release_statement_slot();
/// A statement whose read waits in the shared client uses no CPU, so another one may run meanwhile.
/// Any thread may call it, first with true and later with false.
void set_slot_lent(bool is_lent);

}  // namespace nyala
