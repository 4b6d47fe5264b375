#include "protocol/catalog_change.pb.h"

#include "gateway/ddl/replay/ddl_replay.h"

#include <absl/strings/match.h>

#include <chrono>
#include <csignal>
#include <optional>
#include <ranges>

#include "gateway/catalog/history/change_log.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/migration/restored_locks.h"
#include "gateway/ddl/remote_locks.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/replay/domain_checks.h"
#include "gateway/ddl/replay/dropped_roles.h"
#include "gateway/ddl/replay/native_changes.h"
#include "gateway/ddl/replay/replay_failure.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/shared_state.h"

extern "C" {
#include <mb/pg_wchar.h>
#include <storage/latch.h>
#include <storage/proc.h>
#include <utils/timeout.h>
#include <utils/timestamp.h>
#include <utils/wait_event.h>
}

namespace nyala {
namespace {

using Clock = std::chrono::steady_clock;

constexpr int kYieldIntervalMs = 200;
constexpr int kRetryDelayMs = 200;
/// For this long, an entry that fails is only retried.
constexpr auto kFailureDelay = std::chrono::seconds(3);
/// After this long, no session with temporary objects can be the cause.
constexpr auto kMaxFailureDelay = std::chrono::seconds(12);

struct EntryAttempts {
  Clock::time_point start_time = Clock::now();
  /// Of the first error that was not caused by a lock.
  std::optional<Clock::time_point> failure_time;
  bool has_stopped_serving = false;
  bool has_deadlock = false;
};

}  // namespace

struct EntryReplay {
  /// Of the entry that has not been applied yet, if any.
  std::optional<EntryAttempts> attempts;
  /// Of that entry, also while its restored entries, which have other positions, are applied.
  uint64_t position = 0;
  /// The `on_progress` of the current attempt, or empty.
  std::function<void()> progress_callback;
};

namespace {

EntryReplay& get_replay() { return get_process_context().replay.get_state(); }

// A session that commits DDL can wait for a new generation, which the worker must fetch.
void yield_lock_wait() {
  SharedState& shared_state = get_shared_state();
  if (GetAwaitedLock() == nullptr ||
      (shared_state.committing_pid == 0 && !shared_state.must_replay_yield)) {
    return;
  }
  get_session_context().signal_flags.has_replay_yielded = true;
  kill(MyProcPid, SIGINT);
}

/// Omits the statements that can contain a password's verifier.
std::string describe_statement(const LoggedStatement& statement) {
  constexpr size_t kMaxLength = 1000;
  const std::string& text = statement.text;
  if (absl::StrContainsIgnoreCase(text, "password")) return "text omitted";
  return text.substr(0, pg_call([&] {
                       return pg_mbcliplen(text.c_str(), static_cast<int>(text.size()), kMaxLength);
                     }));
}

void replay_statements(const pb::DdlEntry& entry, uint64_t applied_position) {
  bool has_skipped_statement = false;
  for (const LoggedStatement& statement : get_or_throw(decode_statements(entry.sql_payload()))) {
    if (!try_replay_step(
            fmt::format("skipped a statement at DDL log position {} ({})", entry.position(),
                        describe_statement(statement)),
            [&] { retry_without_domain_checks([&] { replay_statement(statement); }); })) {
      has_skipped_statement = true;
      get_registration().skipped_position = get_replay().position;
      remove_dropped_roles(statement);
    }
    report_replay_step();
  }
  mark_entry_applied(entry, applied_position);
  if (has_skipped_statement) drop_mismatched_relations(entry);
  discard_ddl(TopSubTransactionId);
}

void apply_definitions(const pb::DdlEntry& entry, uint64_t applied_position) {
  const NestedContext context;
  context->ddl.precedes_recovery = entry.precedes_recovery();
  if (!entry.sql_payload().empty()) return replay_statements(entry, applied_position);
  run_with_standard_settings([&] { apply_native_changes(entry); });
  discard_ddl(TopSubTransactionId);
  mark_entry_applied(entry, applied_position);
}

void apply_restored_entries(const pb::DdlEntry& entry) {
  // The restored entries have the positions of another log.
  const uint64_t preceding_position = entry.position() - 1;
  // The first one drops the staging tables, which sessions can see.
  apply_definitions(entry.restored_entries(0), preceding_position);
  reset_replay_failures(true);
  RestoredLockReleaser releaser;
  for (const pb::DdlEntry& restored_entry : std::views::drop(entry.restored_entries(), 1)) {
    apply_definitions(restored_entry, preceding_position);
    releaser.release_locks();
  }
  mark_entry_applied(entry, entry.position());
}

void apply_entry(const pb::DdlEntry& entry) {
  if (is_remote_lock(entry)) return hold_remote_lock(entry);
  // The entry is present if it came from this gateway, once its transaction releases the lock.
  if (read_applied_position() >= entry.position()) return;
  acquire_ddl_lock();
  if (read_applied_position() >= entry.position()) return;
  if (get_replay().attempts->has_deadlock) wait_for_locked_relations();
  entry.restored_entries().empty() ? apply_definitions(entry, entry.position())
                                   : apply_restored_entries(entry);
  record_entry_changes(entry.position());
}

/// Returns the error, or nullptr on success. Requires PostgreSQL mode.
ErrorData* try_entry(const pb::DdlEntry& entry) {
  static const TimeoutId lock_timer = RegisterTimeout(USER_TIMEOUT, yield_lock_wait);
  const MemoryContext memory_context = CurrentMemoryContext;
  // An abort at the top level would release the remote locks.
  const bool keeps_locks = holds_remote_locks();
  ErrorData* volatile error = nullptr;
  get_session_context().signal_flags.has_replay_yielded = false;
  get_shared_state().must_replay_yield = false;
  enable_timeout_every(lock_timer,
                       TimestampTzPlusMilliseconds(GetCurrentTimestamp(), kYieldIntervalMs),
                       kYieldIntervalMs);
  PG_TRY();
  {
    cpp_call([&] {
      run_transaction([&] {
        if (keeps_locks) pg_call([] { BeginInternalSubTransaction(nullptr); });
        apply_entry(entry);
        if (keeps_locks) pg_call([] { ReleaseCurrentSubTransaction(); });
      });
    });
  }
  PG_CATCH();
  {
    MemoryContextSwitchTo(memory_context);
    error = CopyErrorData();
    FlushErrorState();
    if (keeps_locks && IsSubTransaction()) {
      while (IsSubTransaction()) RollbackAndReleaseCurrentSubTransaction();
      CommitTransactionCommand();
    }
    AbortOutOfAnyTransaction();
    cpp_call(restore_worker_role);
  }
  PG_END_TRY();
  disable_timeout(lock_timer, false);
  QueryCancelPending = false;
  return error;
}

void handle_failure(EntryAttempts& attempts, bool is_transient) {
  if (!attempts.failure_time) attempts.failure_time = Clock::now();
  const Clock::duration delay = Clock::now() - *attempts.failure_time;
  if (delay < kFailureDelay) return;
  if (is_transient || delay > kMaxFailureDelay) {
    attempts.has_stopped_serving = true;
    get_shared_state().is_serving = false;
  }
  if (!is_transient) run_transaction(remove_replay_obstacles);
}

}  // namespace

void report_replay_step() {
  if (get_replay().progress_callback) get_replay().progress_callback();
}

void run_transaction(const std::function<void()>& function) {
  pg_call([] {
    SetCurrentStatementStartTimestamp();
    StartTransactionCommand();
  });
  function();
  pg_call([] { CommitTransactionCommand(); });
}

ReplayOutcome replay_entry(const pb::DdlEntry& entry, const std::function<void()>& on_progress) {
  std::optional<EntryAttempts>& attempts = get_replay().attempts;
  if (!attempts) {
    attempts.emplace();
    get_replay().position = entry.position();
    reset_replay_failures(!is_gateway_ready());
  }
  SharedState& shared_state = get_shared_state();
  if (Clock::now() < attempts->start_time + kMaxReplayDelay)
    get_replay().progress_callback = on_progress;
  shared_state.replay_start_time = attempts->start_time;
  ErrorData* error = pg_call([&] { return try_entry(entry); });
  get_replay().progress_callback = nullptr;
  if (error == nullptr) {
    shared_state.replay_start_time = Clock::time_point();
    attempts.reset();
    return ReplayOutcome::kApplied;
  }
  const bool has_yielded = get_session_context().signal_flags.has_replay_yielded;
  attempts->has_deadlock |= error->sqlerrcode == ERRCODE_T_R_DEADLOCK_DETECTED;
  const bool is_blocked = has_yielded || error->sqlerrcode == ERRCODE_T_R_DEADLOCK_DETECTED;
  const bool is_transient = is_transient_error(error->sqlerrcode);
  const bool is_own_entry = has_yielded && !shared_state.must_replay_yield;
  pg_call([&] {
    ereport(is_own_entry ? DEBUG1 : LOG,
            errmsg("could not apply DDL log position " UINT64_FORMAT ": %s", entry.position(),
                   is_blocked ? "a transaction holds a conflicting lock" : error->message));
    FreeErrorData(error);
  });
  if (is_own_entry) {
    // The time in which the gateway commits DDL itself is held against neither it nor its sessions.
    attempts->start_time = Clock::now();
    on_progress();
    return ReplayOutcome::kDelayed;
  }
  if (!is_blocked) handle_failure(*attempts, is_transient);
  pg_call([] {
    ResetLatch(MyLatch);
    WaitLatch(MyLatch, WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kRetryDelayMs, PG_WAIT_EXTENSION);
    CHECK_FOR_INTERRUPTS();
  });
  return attempts->has_stopped_serving ? ReplayOutcome::kFailed : ReplayOutcome::kDelayed;
}

}  // namespace nyala
