#include "gateway/ddl/writer_locks.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/relation_locks.h"
#include "gateway/transaction/table_reads.h"
#include "gateway/transaction/view_privileges.h"

extern "C" {
#include <utils/lsyscache.h>
}

namespace nyala {
namespace {

constexpr Duration kMaxTimestampWait = std::chrono::seconds(5);
/// After each statement, only so many of the last locks of views are tested for a redirection.
constexpr size_t kMaxTestedNameCount = 16;

/// Returns a timestamp between all acknowledged writes and those that begin later, or nothing if
/// the timestamp voters do not answer. It needs no tablet of `table`.
std::optional<Timestamp> fetch_lock_time(const TableHandle& table) {
  const ScanPlan plan{.keys = std::vector<std::string>()};
  const SnapshotTarget target{table, &plan};
  const auto result = std::make_shared<std::optional<Result<Snapshot>>>();
  Client& client = get_backend_client().get_async_client();
  const OperationId id = client.get_latest_snapshot(
      {&target, 1}, [result](Result<Snapshot> snapshot) { *result = std::move(snapshot); });
  const auto deadline =
      std::chrono::steady_clock::now() + std::min(get_commit_timeout(), kMaxTimestampWait);
  get_backend_client().wait_until(
      [&] { return result->has_value() || std::chrono::steady_clock::now() > deadline; });
  if (!*result) client.cancel_operation(id);
  pg_call([] { CHECK_FOR_INTERRUPTS(); });
  if (!*result || !**result) return std::nullopt;
  return (**result)->timestamp;
}

/// True if the transaction has written the table, and first read it under a lock after `time`, in a
/// write statement or a rewrite. That has seen the earlier writes, and the commit checks the later.
bool has_backfill_since(Oid relation_id, Timestamp time) {
  const TableReadTimes times = get_table_read_times(relation_id);
  // The backfill of an added column begins with a rewrite, after which the table counts as created.
  const Timestamp copy_time = get_transaction().get_ddl().get_definition(relation_id).is_created
                                  ? std::min(times.copy_time, times.locked_time)
                                  : times.copy_time;
  return copy_time != kMaxTimestamp && copy_time >= time && times.locked_time <= copy_time &&
         get_transaction().get_writes().has_writes(relation_id);
}

}  // namespace

bool WriterLocks::Lock::is_redirected() const {
  if (column_name.empty()) {
    return has_redirected_name(locked_id, tablets.relation_id) ||
           (is_of_view() && has_redirected_column(locked_id, tablets.relation_id));
  }
  const AttrNumber number = pg_call([&] { return get_attnum(locked_id, column_name.c_str()); });
  return number != InvalidAttrNumber && number != column_number;
}

void WriterLocks::add_table_lock(const TableTablets& tablets) {
  // The rename of a schema does not lock its tables.
  if (tablets.table_id && !is_catalog_worker() && is_locked_against_writes(tablets.relation_id))
    locks_.push_back({.locked_id = tablets.relation_id, .tablets = tablets});
}

void WriterLocks::add_column_lock(const TableTablets& tablets, std::string name,
                                  const std::string& new_name) {
  if (!tablets.table_id || is_catalog_worker()) return;
  const AttrNumber number =
      pg_call([&] { return get_attnum(tablets.relation_id, new_name.c_str()); });
  locks_.push_back({.locked_id = tablets.relation_id,
                    .tablets = tablets,
                    .column_name = std::move(name),
                    .column_number = number});
}

void WriterLocks::add_view_lock(Oid view_id) {
  if (is_catalog_worker()) return;
  const Oid relation_id = find_written_table(view_id);
  if (!pg_call([&] { return is_nyala_relation(relation_id); })) return;
  if (const TableId table_id = get_table_id(relation_id)) {
    locks_.push_back({.locked_id = view_id,
                      .tablets = {relation_id, table_id},
                      .is_partition = is_committed_partition(view_id),
                      .can_reserve = pg_call([&] { return can_exclude_writers(relation_id); })});
  }
}

void WriterLocks::exclude_writers(bool includes_deferred) {
  if (locks_.empty()) return;
  reserve_locked_tablets(includes_deferred);
  std::optional<Timestamp> time;
  bool has_fetched = false;
  for (Lock& lock : locks_) {
    if (lock.time || (lock.is_deferred && !includes_deferred)) continue;
    const Result<TableHandle> table =
        open_cached_table(lock.tablets.table_id, get_commit_timeout());
    if (table && !std::exchange(has_fetched, true)) time = fetch_lock_time(*table);
    // An earlier time only makes more writes conflict.
    lock.time = time.value_or(table ? (*table)->earliest_snapshot : Timestamp());
  }
}

// The lock of a view does not exclude the direct writers of its table. So they wait only if the
// name is reused, or for the next statement, which may reuse it.
void WriterLocks::reserve_locked_tablets(bool includes_deferred) const {
  std::vector<TableTablets> tablets;
  std::vector<TableTablets> provisional_tablets;
  size_t tested_name_count = 0;
  for (const Lock& lock : locks_ | std::views::reverse) {
    if (!lock.can_reserve || (lock.is_deferred && !lock.time && !includes_deferred)) continue;
    if (!lock.is_of_view()) {
      if (!lock.time) tablets.push_back(lock.tablets);
    } else if (++tested_name_count > kMaxTestedNameCount ||
               (lock.time && has_committed_name(lock.locked_id))) {
      // A later statement that redirects a view under its old name has a lock of its own.
      continue;
    } else if (lock.is_redirected()) {
      tablets.push_back(lock.tablets);
    } else if (!lock.time && !lock.is_partition && !is_committed_name_in_use(lock.locked_id)) {
      provisional_tablets.push_back(lock.tablets);
    }
  }
  get_transaction().get_reservation().reserve_tablets(tablets, provisional_tablets);
}

void WriterLocks::reserve_deferred_locks() {
  if (std::ranges::any_of(locks_, [](const Lock& lock) { return lock.is_deferred && !lock.time; }))
    exclude_writers(/*includes_deferred=*/true);
}

void WriterLocks::record_later_read(Timestamp snapshot) {
  for (Lock& lock : locks_) {
    if (lock.is_deferred) lock.time = std::min(lock.time.value_or(kMaxTimestamp), snapshot);
  }
}

void WriterLocks::discard_subtransaction(SubTransactionId subtransaction_id) {
  while (!locks_.empty() && locks_.back().subtransaction_id >= subtransaction_id) locks_.pop_back();
}

Timestamp WriterLocks::get_lock_time(Oid relation_id, const std::optional<KeyRange>& range,
                                     bool includes_views) const {
  Timestamp time = kMaxTimestamp;
  for (const Lock& lock : locks_) {
    if (lock.tablets.relation_id == relation_id && !lock.is_partition &&
        (includes_views || !lock.is_of_view()) &&
        (!lock.tablets.range || lock.tablets.range == range)) {
      time = std::min(time, lock.time.value_or(kMaxTimestamp));
    }
  }
  return time;
}

std::map<Oid, Timestamp> WriterLocks::list_redirected_tables() const {
  std::map<Oid, Timestamp> times;
  for (const Lock& lock : locks_) {
    const Oid relation_id = lock.tablets.relation_id;
    if (!lock.time || lock.tablets.range || times.contains(relation_id)) continue;
    // A column must be removable without the tablets.
    const bool removes_values = lock.is_of_dropped_column() &&
                                get_transaction().get_reservation().has_reserved(lock.tablets);
    if (lock.is_of_view() && has_backfill_since(relation_id, *lock.time) &&
        !has_redirected_name(lock.locked_id, relation_id)) {
      continue;
    }
    if (removes_values || lock.is_redirected()) times.emplace(relation_id, *lock.time);
  }
  return times;
}

}  // namespace nyala
