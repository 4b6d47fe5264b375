#include "protocol/master.pb.h"

#include "gateway/ddl/ddl_replay.h"

#include <chrono>
#include <csignal>
#include <optional>
#include <ranges>

#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/native_changes.h"
#include "gateway/ddl/restored_locks.h"
#include "gateway/error_bridge.h"
#include "gateway/shared_state.h"
#include "gateway/sql_execution.h"

extern "C" {
#include <storage/latch.h>
#include <storage/proc.h>
#include <storage/procarray.h>
#include <storage/procsignal.h>
#include <utils/timeout.h>
#include <utils/timestamp.h>
#include <utils/wait_event.h>
}

namespace nyala {
namespace {

constexpr int kLockTimeoutMs = 200;
constexpr int kRetryDelayMs = 200;
/// The DDL waits meanwhile, and the masters evict a gateway that takes much longer.
constexpr auto kConflictDelay = std::chrono::seconds(3);
constexpr auto kTerminationDelay = std::chrono::seconds(6);
constexpr auto kStuckDelay = std::chrono::seconds(60);

/// Written by a signal handler: the lock for which the cancelled attempt was waiting.
LOCKTAG awaited_lock;
LOCKMODE awaited_lock_mode = NoLock;

/// The `on_progress` of the current attempt, or empty.
std::function<void()> progress_callback;

void report_progress() {
  if (progress_callback) progress_callback();
}

void cancel_lock_wait() {
  const LOCALLOCK* lock = GetAwaitedLock();
  if (lock == nullptr) return;
  awaited_lock = lock->tag.lock;
  awaited_lock_mode = lock->tag.mode;
  kill(MyProcPid, SIGINT);
}

/// As on a hot standby, a running statement fails with SQLSTATE 40001, and an idle session ends
/// with it. A backend that waits for the cluster notices only the termination.
void cancel_lock_holders(bool terminates) {
  for (const VirtualTransactionId* holder =
           GetLockConflicts(&awaited_lock, awaited_lock_mode, nullptr);
       VirtualTransactionIdIsValid(*holder); ++holder) {
    const PGPROC* process = ProcNumberGetProc(holder->procNumber);
    if (process == nullptr || process->vxid.lxid != holder->localTransactionId) continue;
    // Its own timeouts bound the wait for a session whose entry is already in the log.
    if (process->pid == get_shared_state().committing_pid) continue;
    const int pid = process->pid;
    if (pid <= 0) continue;
    ereport(LOG, errmsg("ending the transaction of process %d, which blocks the DDL log", pid));
    if (terminates) {
      kill(pid, SIGTERM);
    } else {
      SendProcSignal(pid, PROCSIG_RECOVERY_CONFLICT_LOCK, holder->procNumber);
    }
  }
}

/// A temporary object can also block an entry, as when it belongs to a role that is dropped.
void terminate_temporary_schema_owners() {
  execute_sql(
      "SELECT pg_terminate_backend(pg_stat_get_backend_pid(substr(nspname, 9)::integer)) "
      "FROM pg_namespace WHERE nspname LIKE 'pg\\_temp\\_%' "
      "AND oid IN (SELECT relnamespace FROM pg_class)");
}

// A statement can fail here after it succeeded on its own gateway only if it named something of its
// session, such as the temporary schema. To retry it would stop every gateway for good.
void replay_statements(const pb::DdlEntry& entry) {
  bool has_skipped_statement = false;
  for (const LoggedStatement& statement : get_or_throw(decode_statements(entry.sql_payload()))) {
    has_skipped_statement |=
        !try_definition(fmt::format("skipped a statement at DDL log position {}", entry.position()),
                        [&] { replay_statement(statement); });
    restore_worker_role();
    report_progress();
  }
  mark_entry_applied(entry);
  if (has_skipped_statement) drop_mismatched_relations(entry);
  discard_ddl(TopSubTransactionId);
}

void apply_definitions(const pb::DdlEntry& entry) {
  if (!entry.sql_payload().empty()) return replay_statements(entry);
  apply_native_changes(entry);
  report_progress();
  discard_ddl(TopSubTransactionId);
  mark_entry_applied(entry);
}

void apply_entry(const pb::DdlEntry& entry) {
  // The entry is present if it came from this gateway, once its transaction releases the lock.
  if (read_applied_position() >= entry.position()) return;
  acquire_ddl_lock();
  if (read_applied_position() >= entry.position()) return;
  if (entry.restored_entries().empty()) return apply_definitions(entry);
  // The first one drops the staging tables, which sessions can see.
  apply_definitions(entry.restored_entries(0));
  RestoredLockReleaser releaser;
  for (const pb::DdlEntry& restored_entry : std::views::drop(entry.restored_entries(), 1)) {
    apply_definitions(restored_entry);
    releaser.release_locks_periodically();
  }
  mark_entry_applied(entry);
}

/// Returns the error, or nullptr on success. Requires PostgreSQL mode.
ErrorData* try_entry(const pb::DdlEntry& entry) {
  static const TimeoutId lock_timer = RegisterTimeout(USER_TIMEOUT, cancel_lock_wait);
  const MemoryContext memory_context = CurrentMemoryContext;
  ErrorData* volatile error = nullptr;
  awaited_lock_mode = NoLock;
  enable_timeout_every(lock_timer,
                       TimestampTzPlusMilliseconds(GetCurrentTimestamp(), kLockTimeoutMs),
                       kLockTimeoutMs);
  PG_TRY();
  {
    cpp_call([&] { run_transaction([&] { apply_entry(entry); }); });
  }
  PG_CATCH();
  {
    MemoryContextSwitchTo(memory_context);
    error = CopyErrorData();
    FlushErrorState();
    AbortOutOfAnyTransaction();
    cpp_call(restore_worker_role);
  }
  PG_END_TRY();
  disable_timeout(lock_timer, false);
  QueryCancelPending = false;
  return error;
}

}  // namespace

void run_transaction(const std::function<void()>& function) {
  pg_call([] {
    SetCurrentStatementStartTimestamp();
    StartTransactionCommand();
  });
  function();
  pg_call([] { CommitTransactionCommand(); });
}

bool replay_entry(const pb::DdlEntry& entry, const std::function<void()>& on_progress) {
  static std::optional<std::chrono::steady_clock::time_point> first_failure_time;
  const bool is_stuck =
      first_failure_time && std::chrono::steady_clock::now() > *first_failure_time + kStuckDelay;
  if (!is_stuck) progress_callback = on_progress;
  ErrorData* error = pg_call([&] { return try_entry(entry); });
  progress_callback = nullptr;
  if (error == nullptr) {
    first_failure_time.reset();
    return true;
  }
  const bool is_blocked = awaited_lock_mode != NoLock;
  const bool has_dependents = error->sqlerrcode == ERRCODE_DEPENDENT_OBJECTS_STILL_EXIST;
  const bool is_own_entry = is_blocked && get_shared_state().committing_pid != 0;
  const auto now = std::chrono::steady_clock::now();
  // The time in which the gateway commits DDL itself is not held against the other sessions.
  if (is_own_entry || !first_failure_time) first_failure_time = now;
  pg_call([&] {
    ereport(is_own_entry ? DEBUG1 : LOG,
            errmsg("could not apply DDL log position " UINT64_FORMAT ": %s", entry.position(),
                   is_blocked ? "a transaction holds a conflicting lock" : error->message));
    FreeErrorData(error);
  });
  if (is_own_entry) return false;
  if (const auto delay = now - *first_failure_time; delay > kConflictDelay) {
    run_transaction([&] {
      if (is_blocked) pg_call([&] { cancel_lock_holders(delay > kTerminationDelay); });
      if (has_dependents) terminate_temporary_schema_owners();
    });
  }
  pg_call([] {
    ResetLatch(MyLatch);
    WaitLatch(MyLatch, WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kRetryDelayMs, PG_WAIT_EXTENSION);
    CHECK_FOR_INTERRUPTS();
  });
  return false;
}

}  // namespace nyala
