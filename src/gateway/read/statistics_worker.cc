#include "gateway/read/statistics_worker.h"

#include <unistd.h>

#include <chrono>
#include <map>

#include "gateway/catalog/relation_table.h"
#include "gateway/context/statement_context.h"
#include "gateway/data_directory.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/postgres/background_worker.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/planner/table_sample.h"
#include "gateway/shared_state.h"

extern "C" {
#include <catalog/pg_database_d.h>
#include <commands/vacuum.h>
#include <postmaster/bgworker.h>
#include <storage/latch.h>
#include <storage/proc.h>
#include <tcop/tcopprot.h>
#include <utils/snapmgr.h>
#include <utils/wait_classes.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

constexpr long kPollIntervalMs = 2000;
constexpr int kRestartDelaySeconds = 60;
/// Any plan for a smaller table is fast.
constexpr double kMinRowCount = 10'000;
constexpr double kMaxRowCountChange = 0.1;
/// Updates do not change the row count, so every table is sampled again after this time.
constexpr Clock::duration kMaxAge = 10min;
/// The pause after a table's sample is at least this many times as long as the sample took, if the
/// row count has changed and if it has not.
constexpr int kMinPauseFactor = 20;
constexpr int kMinUnchangedPauseFactor = 1000;

struct SampleRecord {
  double row_count = 0;
  Clock::time_point earliest_time;
  Clock::time_point latest_time;

  bool is_due(double current_row_count) const {
    const bool has_changed =
        std::abs(current_row_count - row_count) > kMaxRowCountChange * row_count;
    return Clock::now() >= earliest_time && (has_changed || Clock::now() >= latest_time);
  }
};

void wait_for_interval() {
  pg_call([] {
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, kPollIntervalMs,
              PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
  });
}

/// With this flag, a session that has waited for one of the worker's locks for deadlock_timeout
/// sends it SIGINT, as it would an autovacuum worker. Requires PostgreSQL mode.
void set_cancellable(bool is_cancellable) {
  LWLockAcquire(ProcArrayLock, LW_EXCLUSIVE);
  MyProc->statusFlags &= ~PROC_IS_AUTOVACUUM;
  if (is_cancellable) MyProc->statusFlags |= PROC_IS_AUTOVACUUM;
  ProcGlobal->statusFlags[MyProc->pgxactoff] = MyProc->statusFlags;
  LWLockRelease(ProcArrayLock);
  if (!is_cancellable) QueryCancelPending = false;
}

/// Ignores a signal that arrives after the analysis that it was meant for.
void handle_cancellation(int signal_number) {
  if (MyProc != nullptr && (MyProc->statusFlags & PROC_IS_AUTOVACUUM) != 0) {
    StatementCancelHandler(signal_number);
  }
}

/// Runs in its own transaction, and returns false if that was cancelled. Requires PostgreSQL mode.
bool try_analyze_relation(Oid relation_id) {
  volatile bool is_cancelled = false;
  SetCurrentStatementStartTimestamp();
  StartTransactionCommand();
  PG_TRY();
  {
    set_cancellable(true);
    VacuumParams parameters{.options = VACOPT_ANALYZE | VACOPT_SKIP_LOCKED, .log_min_duration = -1};
    PushActiveSnapshot(GetTransactionSnapshot());
    analyze_rel(relation_id, nullptr, &parameters, NIL, false, nullptr);
    PopActiveSnapshot();
    set_cancellable(false);
    CommitTransactionCommand();
  }
  PG_CATCH();
  {
    // An error, as of an expression of extended statistics, must not affect the other tables.
    is_cancelled = geterrcode() == ERRCODE_QUERY_CANCELED;
    HOLD_INTERRUPTS();
    AbortCurrentTransaction();
    FlushErrorState();
    set_cancellable(false);
    RESUME_INTERRUPTS();
  }
  PG_END_TRY();
  return !is_cancelled;
}

/// The servers are read before the relation is locked, so that their delays never block DDL.
bool analyze_table(Oid relation_id, double row_count) {
  TableHandle table;
  run_transaction([&] { table = open_stored_table(relation_id); });
  if (!table) return false;
  const Result<TableSample> sample = read_table_sample(table, row_count);
  if (!sample) return false;
  const NestedContext context;
  context->prepared_sample = &*sample;
  return pg_call([&] { return try_analyze_relation(relation_id); });
}

std::map<TableId, Oid> list_tables() {
  std::map<TableId, Oid> relation_ids;
  run_transaction([&] {
    foreach_oid(relation_id, pg_call([] { return list_nyala_relations(InvalidOid); })) {
      if (const TableId id = get_table_id(relation_id)) relation_ids[id] = relation_id;
    }
  });
  return relation_ids;
}

[[noreturn]] void run_statistics_worker() {
  // The catalog worker renames the database at its start.
  while (access(gateway_files::kReadyMarker, F_OK) != 0) wait_for_interval();
  pg_call([] {
    connect_background_worker(PostgresDbOid);
    SetConfigOption("default_transaction_isolation", "read committed", PGC_SUSET, PGC_S_OVERRIDE);
    SetConfigOption("transaction_timeout", "0", PGC_SUSET, PGC_S_OVERRIDE);
  });
  for (std::map<TableId, SampleRecord> records;; wait_for_interval()) {
    const std::map<TableId, Oid> tables = list_tables();
    std::erase_if(records, [&](const auto& entry) { return !tables.contains(entry.first); });
    for (const auto& [table_id, relation_id] : tables) {
      const auto row_count =
          static_cast<double>(get_shared_state().get_table_slot(table_id).row_count);
      if (row_count < kMinRowCount || !records[table_id].is_due(row_count)) continue;
      const Clock::time_point start_time = Clock::now();
      const bool is_analyzed = analyze_table(relation_id, row_count);
      const Clock::time_point now = Clock::now();
      records[table_id] = {
          .row_count = is_analyzed ? row_count : 0,
          .earliest_time = now + (now - start_time) * kMinPauseFactor,
          .latest_time = now + std::max(kMaxAge, (now - start_time) * kMinUnchangedPauseFactor)};
    }
  }
}

}  // namespace

void register_statistics_worker() {
  register_background_worker("nyala statistics worker", "nyala_run_statistics_worker",
                             kRestartDelaySeconds);
}

}  // namespace nyala

extern "C" PGDLLEXPORT void nyala_run_statistics_worker(Datum) {
  pqsignal(SIGTERM, die);
  pqsignal(SIGINT, nyala::handle_cancellation);
  BackgroundWorkerUnblockSignals();
  nyala::cpp_call(nyala::run_statistics_worker);
}
