#include "gateway/ddl/replay/replay_watchdog.h"

#include <algorithm>
#include <chrono>
#include <csignal>
#include <map>
#include <vector>

#include "gateway/ddl/ddl_claim.h"
#include "gateway/ddl/ddl_priority.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/ddl/replay/log_follower.h"
#include "gateway/ddl/replay/replay_conflict.h"
#include "gateway/postgres/background_worker.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"

extern "C" {
#include <postmaster/bgworker.h>
#include <storage/latch.h>
#include <storage/proc.h>
#include <storage/procarray.h>
#include <tcop/tcopprot.h>
#include <utils/array.h>
#include <utils/backend_status.h>
#include <utils/fmgrprotos.h>
#include <utils/timestamp.h>
#include <utils/wait_classes.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr auto kIdleInterval = 100ms;
constexpr auto kReplayInterval = 10ms;
constexpr auto kProgressInterval = 1s;
/// A transaction is ended once both it and the replay of the entry are this old.
constexpr auto kConflictDelay = 3s;
/// After this time of the replay, a transaction of any age is ended.
constexpr auto kMaxConflictDelay = 6s;
/// Lets a client roll back, if a savepoint has kept its locks.
constexpr auto kConflictInterval = 2500ms;
/// From the first conflict. It bounds a commit, and a client that does not read its results.
constexpr auto kTerminationDelay = 5s;

std::vector<int> list_blocking_pids(int pid) {
  ArrayType* array = pg_call([&] {
    return DatumGetArrayTypeP(DirectFunctionCall1(pg_blocking_pids, Int32GetDatum(pid)));
  });
  const auto* elements = reinterpret_cast<const int32*>(ARR_DATA_PTR(array));
  std::vector<int> pids(elements, elements + ArrayGetNItems(ARR_NDIM(array), ARR_DIMS(array)));
  return pids;
}

/// True if `pid` waits for `holder_pid`, directly or through other processes.
bool is_waiting_for(int pid, int holder_pid) {
  std::vector<int> reached_pids = {pid};
  for (size_t index = 0; index < reached_pids.size(); ++index) {
    for (const int blocker_pid : list_blocking_pids(reached_pids[index])) {
      if (blocker_pid == holder_pid) return true;
      if (!std::ranges::contains(reached_pids, blocker_pid)) reached_pids.push_back(blocker_pid);
    }
  }
  return false;
}

/// Requires PostgreSQL mode.
bool has_old_transaction(const PGPROC* process) {
  const PgBackendStatus* status = pgstat_get_beentry_by_proc_number(GetNumberFromPGProc(process));
  return status == nullptr ||
         TimestampDifferenceExceeds(status->st_xact_start_timestamp, GetCurrentTimestamp(),
                                    std::chrono::milliseconds(kConflictDelay).count());
}

class ReplayWatchdog {
 public:
  /// Returns the time until the next call.
  std::chrono::milliseconds check_replay() {
    const Clock::time_point start_time = get_shared_state().replay_start_time;
    if (start_time == Clock::time_point()) {
      if (!end_outranked_holders()) conflicts_.clear();
      return kIdleInterval;
    }
    const Clock::duration delay = Clock::now() - start_time;
    bool is_blocked = false;
    run_transaction([&] {
      for (const int pid : list_blocking_pids(get_shared_state().catalog_worker_pid)) {
        is_blocked = true;
        handle_blocker(pid, delay);
      }
    });
    if (is_blocked && delay > kProgressInterval && delay < kMaxReplayDelay &&
        Clock::now() > report_time_ + kProgressInterval) {
      report_replay_progress();
      report_time_ = Clock::now();
    }
    return kReplayInterval;
  }

 private:
  struct Conflict {
    Clock::time_point first_time = Clock::now();
    Clock::time_point last_time;
  };

  /// Returns false if there are none.
  bool end_outranked_holders() {
    const auto list_holders = [] {
      return list_outranked_holders([](int waiter_pid) {
        std::vector<int> pids;
        run_transaction([&] { pids = list_blocking_pids(waiter_pid); });
        return pids;
      });
    };
    const std::vector<int> pids = list_holders();
    for (const int pid : pids) {
      const PGPROC* process = BackendPidGetProc(pid);
      if (process == nullptr || pid == get_shared_state().committing_pid) continue;
      const LocalTransactionId transaction_id = process->vxid.lxid;
      // The transaction that was listed may have ended before its ID was read.
      if (std::ranges::contains(list_holders(), pid)) end_transaction(pid, transaction_id);
    }
    return !pids.empty();
  }

  void handle_blocker(int pid, Clock::duration delay) {
    SharedState& shared_state = get_shared_state();
    const PGPROC* process = BackendPidGetProc(pid);
    // Its own timeouts bound the wait for a session whose entry is already in the log.
    if (process == nullptr || pid == shared_state.committing_pid) return;
    const LocalTransactionId transaction_id = process->vxid.lxid;
    if (delay > kMaxConflictDelay ||
        (delay > kConflictDelay && pg_call([&] { return has_old_transaction(process); }))) {
      // The transaction that was listed may have ended before its ID was read.
      if (std::ranges::contains(list_blocking_pids(shared_state.catalog_worker_pid), pid)) {
        end_transaction(pid, transaction_id);
      }
    } else if (is_waiting_for(pid, shared_state.catalog_worker_pid)) {
      // Otherwise PostgreSQL would fail the session with a deadlock.
      shared_state.must_replay_yield = true;
    }
  }

  void end_transaction(int pid, LocalTransactionId transaction_id) {
    Conflict& conflict = conflicts_[{pid, transaction_id}];
    if (Clock::now() < conflict.last_time + kConflictInterval) return;
    conflict.last_time = Clock::now();
    pg_call([&] {
      ereport(LOG, errmsg("ending the transaction of process %d, which blocks the DDL log", pid));
      if (conflict.last_time >= conflict.first_time + kTerminationDelay) {
        kill(pid, SIGTERM);
      } else {
        send_replay_conflict(pid, transaction_id);
      }
    });
  }

  std::map<std::pair<int, LocalTransactionId>, Conflict> conflicts_;
  Clock::time_point report_time_;
};

[[noreturn]] void run_watchdog() {
  ReplayWatchdog watchdog;
  DdlClaimRenewer renewer;
  while (true) {
    renewer.renew_claim();
    const std::chrono::milliseconds interval = watchdog.check_replay();
    pg_call([&] {
      WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, interval.count(),
                PG_WAIT_EXTENSION);
      ResetLatch(MyLatch);
      CHECK_FOR_INTERRUPTS();
    });
  }
}

}  // namespace

void register_replay_watchdog() {
  register_background_worker("nyala replay watchdog", "nyala_run_replay_watchdog", 1);
}

}  // namespace nyala

extern "C" PGDLLEXPORT void nyala_run_replay_watchdog(Datum) {
  pqsignal(SIGTERM, die);
  BackgroundWorkerUnblockSignals();
  // Without a database, it needs no lock that a session could hold.
  nyala::connect_background_worker(InvalidOid);
  nyala::cpp_call(nyala::run_watchdog);
}
