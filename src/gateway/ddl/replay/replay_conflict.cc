#include "gateway/ddl/replay/replay_conflict.h"

#include <csignal>

#include "gateway/context/backend_context.h"
#include "gateway/transaction/gateway_transaction.h"

extern "C" {
#include <storage/latch.h>
#include <storage/proc.h>
#include <tcop/tcopprot.h>
}

namespace nyala {
namespace {

/// PostgreSQL's backends and background workers ignore it.
constexpr int kConflictSignal = SIGUSR2;

// A cancellation also interrupts a wait for the cluster, and keeps the session in a subtransaction.
// Where no hook could change its SQLSTATE, the conflict of a hot standby serves instead.
void handle_conflict_signal(int, siginfo_t* information, void*) {
  if (MyProc == nullptr ||
      MyProc->vxid.lxid != static_cast<LocalTransactionId>(information->si_value.sival_int) ||
      CommitScope::is_active() || get_transaction().is_committed()) {
    return;
  }
  SignalFlags& flags = get_session_context().signal_flags;
  const int saved_errno = errno;
  record_cluster_failure();
  if (flags.is_statement_running) {
    flags.has_replay_conflict = true;
    QueryCancelPending = true;
    InterruptPending = true;
  } else {
    HandleRecoveryConflictInterrupt(PROCSIG_RECOVERY_CONFLICT_LOCK);
  }
  SetLatch(MyLatch);
  errno = saved_errno;
}

}  // namespace

void accept_replay_conflicts() {
  struct sigaction action{};
  action.sa_sigaction = handle_conflict_signal;
  action.sa_flags = SA_SIGINFO | SA_RESTART;
  sigaction(kConflictSignal, &action, nullptr);
}

void convert_replay_conflict(absl::FunctionRef<void()> run_statement) {
  SignalFlags& flags = get_session_context().signal_flags;
  if (flags.is_statement_running) return run_statement();
  const MemoryContext caller_memory = CurrentMemoryContext;
  flags.has_replay_conflict = false;
  PG_TRY();
  {
    flags.is_statement_running = true;
    run_statement();
    flags.is_statement_running = false;
    if (flags.has_replay_conflict) CHECK_FOR_INTERRUPTS();
  }
  PG_CATCH();
  {
    flags.is_statement_running = false;
    if (!flags.has_replay_conflict || geterrcode() != ERRCODE_QUERY_CANCELED) PG_RE_THROW();
    MemoryContextSwitchTo(caller_memory);
    FlushErrorState();
    QueryCancelPending = false;
    ereport(ERROR, errcode(ERRCODE_T_R_SERIALIZATION_FAILURE),
            errmsg("could not serialize access because of concurrent DDL"),
            errdetail("The transaction held a lock that DDL of another gateway or client needs."),
            errhint("Retry the transaction."));
  }
  PG_END_TRY();
}

void send_replay_conflict(int pid, LocalTransactionId transaction_id) {
  sigqueue(pid, kConflictSignal, {.sival_int = static_cast<int>(transaction_id)});
}

}  // namespace nyala
