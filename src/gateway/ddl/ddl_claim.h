// The gateway's side of master/gateway/ddl_queue.h. The session that holds the gateway's DDL lock
// publishes its claim, and the replay watchdog renews that while the session works. Without an
// answer from the masters, a transaction does not wait.
// Requires C++ mode unless stated.
#pragma once

#include <chrono>
#include <cstdint>

struct PGPROC;

namespace nyala {

/// Asks whether the transaction `claim_id` may begin, and if so publishes its claim. Requires the
/// DDL lock, which the caller must release before it waits and asks again.
bool try_claim_ddl(uint64_t claim_id, bool changes_only_tablets);
/// Withdraws a claim that still waits. Raises no error.
void withdraw_ddl_claim(uint64_t claim_id);
/// True if the published claim is this session's.
bool has_ddl_claim();
/// Declares that the transaction of the published claim changes definitions.
void widen_ddl_claim();
/// Waits for the earlier commits of other gateways, and until this gateway has passed their
/// entries. It gives up when that would fail, or after the commit timeout.
void claim_ddl_commit(uint64_t request_id);
/// Has the watchdog tell the masters while this session is not idle. Returns its claim's ID.
uint64_t report_claim_activity();
/// True if the masters have had no such report of the claim for 3 s.
bool is_claim_idle(uint64_t claim_id);
/// Ends this session's published claim, if any. Raises no error.
void release_ddl_claim();

/// Runs in the replay watchdog, whose latch it has release_ddl_claim set.
class DdlClaimRenewer {
 public:
  DdlClaimRenewer();
  /// Call it several times a second.
  void renew_claim();

 private:
  using Clock = std::chrono::steady_clock;

  void renew_locks(const PGPROC* holder);

  /// The last one that was published.
  uint64_t claim_id_ = 0;
  bool is_released_ = true;
  /// By how much the holder's recent waits exceed its work.
  Clock::duration idle_duration_{};
  /// The holder's CPU time, and the last sample at which it had changed.
  std::chrono::nanoseconds cpu_time_{};
  Clock::time_point progress_time_;
  Clock::time_point sample_time_;
  Clock::time_point renewal_time_;
  Clock::time_point lock_renewal_time_;
  /// That of the holder's last statement.
  int64_t statement_time_ = 0;
};

}  // namespace nyala
