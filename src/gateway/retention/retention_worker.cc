#include "client/master_call.h"
#include "protocol/majority_time_methods.h"

#include "gateway/retention/retention_worker.h"

#include <unistd.h>

#include <map>
#include <random>

#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/data_directory.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/ddl_replay.h"
#include "gateway/ddl/table/range_partitions.h"
#include "gateway/postgres/background_worker.h"
#include "gateway/postgres/datum_conversion.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/retention/retention_policy.h"
#include "gateway/shared_state.h"

extern "C" {
#include <catalog/pg_database_d.h>
#include <postmaster/bgworker.h>
#include <storage/latch.h>
#include <storage/lmgr.h>
#include <tcop/tcopprot.h>
#include <utils/wait_classes.h>
}

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Time = RetentionPolicy::Time;

constexpr long kPollIntervalMs = 1000;
constexpr int kRestartDelaySeconds = 10;
constexpr Duration kMasterTimeout = 10s;
/// The longest pause between two passes over a table. A pass that deletes rows scans the table.
constexpr Clock::duration kMaxRangePause = 1min;
constexpr Clock::duration kMaxDeletionPause = 1h;
constexpr Clock::duration kRetryDelay = 5s;
/// A pause is also at most this fraction of the retention.
constexpr int kPassesPerRetention = 100;
/// A transaction deletes the oldest this many rows, and those with the time of the last.
constexpr uint64_t kBatchRowCount = 200'000;

struct TableSchedule {
  /// The result of format_retention_options.
  std::string options;
  Clock::time_point next_range_time;
  Clock::time_point next_deletion_time;
};

struct ClusterTimes {
  /// That of the majority of the tablet servers' machines.
  Time majority;
  /// Also not after the gateway's own clock.
  Time lower_bound;
};

void wait_for_interval(long interval_ms) {
  pg_call([&] {
    WaitLatch(MyLatch, WL_LATCH_SET | WL_TIMEOUT | WL_EXIT_ON_PM_DEATH, interval_ms,
              PG_WAIT_EXTENSION);
    ResetLatch(MyLatch);
    CHECK_FOR_INTERRUPTS();
  });
}

ClusterTimes fetch_times() {
  // After the first request, the servers report within two heartbeats.
  constexpr int kMaxAttemptCount = 8;
  constexpr long kAttemptIntervalMs = 250;
  for (int count = 0; count < kMaxAttemptCount; ++count, wait_for_interval(kAttemptIntervalMs)) {
    const Time time(get_or_throw(call_master(get_backend_client(), kGetMajorityTimeMethod,
                                             pb::GetMajorityTimeRequest(), kMasterTimeout))
                        .wall_time_us());
    if (time != 0s) return {time, std::min(time, get_local_time())};
  }
  throw_error({ErrorCode::kUnavailable, "no majority of the machines has reported its clock"});
}

/// Returns no option if the table has been dropped.
RetentionPolicy lock_policy(Oid relation_id, LOCKMODE mode) {
  pg_call([&] { LockRelationOid(relation_id, mode); });
  if (!pg_call([&] { return is_nyala_relation(relation_id); })) return {};
  return read_retention_policy(OpenRelation(relation_id, NoLock).get_relation());
}

/// Returns the time until the next pass. The gateways' passes spread at random.
Clock::duration choose_pause(const RetentionPolicy& policy, Clock::duration max_pause) {
  const Time now = get_local_time();
  if (policy.retention)
    max_pause = std::min<Time>(std::chrono::floor<Time>(max_pause),
                               (now - policy.get_cutoff(now)) / kPassesPerRetention);
  std::random_device random;
  return Clock::duration(
      std::uniform_int_distribution(max_pause.count() / 2, max_pause.count())(random));
}

void log_change(Oid relation_id, const std::string& change) {
  const std::string name = get_relation_sql(relation_id);
  pg_call([&] { ereport(LOG, errmsg("retention of table %s: %s", name.c_str(), change.c_str())); });
}

/// Additions have a transaction of their own, which does not wait for the table's readers.
Clock::duration change_ranges(Oid relation_id, bool is_addition) {
  RetentionPolicy policy;
  const auto list_changes = [&] -> std::vector<KeyRange> {
    policy = lock_policy(relation_id, AccessShareLock);
    if (!policy.range_column) return {};
    const ClusterTimes times = fetch_times();
    const std::vector<KeyRange> ranges = fetch_ranges(relation_id);
    return is_addition ? policy.list_missing_ranges(ranges, times.majority)
                       : policy.list_expired_ranges(ranges, times.lower_bound);
  };
  bool has_changes = false;
  run_transaction([&] { has_changes = !list_changes().empty(); });
  if (!has_changes) return choose_pause(policy, kMaxRangePause);
  run_transaction([&] {
    // Another gateway may have changed the ranges or the options, which now stay as they are.
    begin_ddl();
    const std::vector<KeyRange> ranges = list_changes();
    if (ranges.empty()) return release_idle_ddl_lock();
    for (const KeyRange& range : ranges)
      (is_addition ? record_added_range : record_dropped_range)(relation_id, range);
    log_change(relation_id, fmt::format("{} the ranges {}", is_addition ? "adding" : "dropping",
                                        format_ranges(ranges, policy.range_column->type)));
  });
  return choose_pause(policy, kMaxRangePause);
}

/// Planning may run the functions of the owner's statistics and constraints, which must not get the
/// worker's privileges. No policy hides a row.
uint64_t execute_as_owner(Oid relation_id, const std::string& sql) {
  Oid user_id = InvalidOid;
  int security_context = 0;
  GetUserIdAndSecContext(&user_id, &security_context);
  // After an error, the abort restores the user.
  SetUserIdAndSecContext(OpenRelation(relation_id, NoLock).get_relation()->rd_rel->relowner,
                         security_context | SECURITY_RESTRICTED_OPERATION | SECURITY_NOFORCE_RLS);
  uint64_t row_count = 0;
  run_with_local_settings([&] { row_count = execute_sql(sql); });
  SetUserIdAndSecContext(user_id, security_context);
  return row_count;
}

/// Deletes one batch, and returns no pause if more rows may have expired.
Clock::duration delete_rows(Oid relation_id) {
  Clock::duration pause = kMaxDeletionPause;
  run_transaction([&] {
    // ALTER TABLE ... SET waits for this mode on every gateway, and writers do not.
    const RetentionPolicy policy = lock_policy(relation_id, ShareUpdateExclusiveLock);
    if (!policy.retention || !policy.retention_column) return;
    const Type type = policy.retention_column->type;
    const ValueView cutoff(convert_time(policy.get_cutoff(fetch_times().lower_bound), type));
    const uint64_t row_count = execute_as_owner(
        relation_id,
        fmt::format("DELETE FROM {0} WHERE {1} <= (SELECT max({1}) FROM "
                    "(SELECT {1} FROM {0} WHERE {1} < {2} ORDER BY 1 LIMIT {3}))",
                    get_relation_sql(relation_id),
                    quote_sql_identifier(policy.retention_column->name),
                    quote_sql_literal(pg_call([&] { return format_value(type, cutoff); })),
                    kBatchRowCount));
    pause = row_count >= kBatchRowCount ? 0s : choose_pause(policy, kMaxDeletionPause);
  });
  return pause;
}

/// Logs an error of `run_pass`, which must not affect the other tables, and returns kRetryDelay.
Clock::duration try_pass(Oid relation_id, const std::function<Clock::duration()>& run_pass) {
  Clock::duration pause = kRetryDelay;
  const std::function<void()> store_pause = [&] { pause = run_pass(); };
  pg_call([&] {
    const MemoryContext memory_context = CurrentMemoryContext;
    PG_TRY();
    {
      cpp_call(store_pause);
    }
    PG_CATCH();
    {
      HOLD_INTERRUPTS();
      MemoryContextSwitchTo(memory_context);
      ErrorData* error = CopyErrorData();
      AbortOutOfAnyTransaction();
      FlushErrorState();
      ereport(WARNING, errcode(error->sqlerrcode),
              errmsg("the retention of the table with OID %u is delayed: %s", relation_id,
                     error->message));
      FreeErrorData(error);
      RESUME_INTERRUPTS();
    }
    PG_END_TRY();
  });
  return pause;
}

/// A table whose options have changed is due at once.
void update_schedules(std::map<Oid, TableSchedule>& schedules) {
  std::map<Oid, TableSchedule> current;
  foreach_oid(relation_id, pg_call([] { return list_nyala_relations(InvalidOid); })) {
    std::string options = format_retention_options(relation_id);
    if (options.empty()) continue;
    const TableSchedule& schedule = schedules[relation_id];
    current[relation_id] =
        schedule.options == options ? schedule : TableSchedule{.options = std::move(options)};
  }
  schedules = std::move(current);
}

[[noreturn]] void run_retention_worker() {
  // The catalog worker renames the database at its start.
  while (access(gateway_files::kReadyMarker, F_OK) != 0) wait_for_interval(kPollIntervalMs);
  pg_call([] {
    connect_background_worker(PostgresDbOid);
    // The table's sessions queue behind a drop that waits for its lock.
    for (const auto& [name, value] : {std::pair("lock_timeout", "1s"),
                                      {"default_transaction_isolation", "read committed"},
                                      {"search_path", "pg_catalog"},
                                      {"transaction_timeout", "0"},
                                      {"nyala.atomic_commit", "on"},
                                      {"nyala.snapshot_timestamp", "0"},
                                      {"TimeZone", "UTC"},
                                      {"DateStyle", "ISO"}}) {
      SetConfigOption(name, value, PGC_SUSET, PGC_S_OVERRIDE);
    }
  });
  uint64_t listed_position = 0;
  for (std::map<Oid, TableSchedule> schedules;; wait_for_interval(kPollIntervalMs)) {
    if (!get_shared_state().is_serving) continue;
    run_transaction([&] {
      const uint64_t position = read_applied_position();
      if (std::exchange(listed_position, position) != position) update_schedules(schedules);
    });
    for (auto& [id, schedule] : schedules) {
      if (Clock::now() >= schedule.next_range_time) {
        const Clock::duration pause = try_pass(id, [&] { return change_ranges(id, true); });
        schedule.next_range_time =
            Clock::now() + std::min(pause, try_pass(id, [&] { return change_ranges(id, false); }));
      }
      if (Clock::now() >= schedule.next_deletion_time) {
        const Clock::duration pause = try_pass(id, [&] { return delete_rows(id); });
        schedule.next_deletion_time = Clock::now() + pause;
      }
    }
  }
}

}  // namespace

void register_retention_worker() {
  register_background_worker("nyala retention worker", "nyala_run_retention_worker",
                             kRestartDelaySeconds);
}

}  // namespace nyala

extern "C" PGDLLEXPORT void nyala_run_retention_worker(Datum) {
  pqsignal(SIGTERM, die);
  BackgroundWorkerUnblockSignals();
  nyala::cpp_call(nyala::run_retention_worker);
}
