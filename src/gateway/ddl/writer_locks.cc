#include "gateway/ddl/writer_locks.h"

#include <algorithm>
#include <chrono>
#include <ranges>

#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/table_access_method.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/relation_locks.h"
#include "gateway/transaction/view_privileges.h"

extern "C" {
#include <utils/lsyscache.h>
}

namespace nyala {
namespace {

constexpr Duration kMaxTimestampWait = std::chrono::seconds(5);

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

}  // namespace

bool WriterLocks::Lock::is_redirected() const {
  // The columns of a view may have been switched too.
  if (is_of_view() && !is_partition) return is_committed_name_in_use(locked_id);
  if (column_name.empty()) return has_redirected_name(locked_id, tablets.relation_id);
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

void WriterLocks::add_view_locks() {
  for (const Oid view_id : list_locked_relations()) {
    if (!examined_ids_.insert(view_id).second) continue;
    const Oid relation_id = find_written_table(view_id);
    if (!pg_call([&] { return is_nyala_relation(relation_id); })) continue;
    if (const TableId table_id = get_table_id(relation_id)) {
      locks_.push_back({.locked_id = view_id,
                        .tablets = {relation_id, table_id},
                        .is_partition = is_committed_partition(view_id),
                        .can_reserve = pg_call([&] { return can_exclude_writers(relation_id); })});
    }
  }
}

void WriterLocks::exclude_writers(bool includes_deferred) {
  std::vector<Lock*> new_locks;
  for (Lock& lock : locks_) {
    if (!lock.time && (!lock.is_deferred || includes_deferred)) new_locks.push_back(&lock);
  }
  if (new_locks.empty()) return;
  TableReservation& reservation = get_transaction().get_reservation();
  const auto reserve_tablets = [&](const auto& is_selected) {
    std::vector<TableTablets> tablets;
    for (const Lock* lock : new_locks) {
      if (is_selected(*lock)) tablets.push_back(lock->tablets);
    }
    reservation.reserve_tablets(tablets);
  };
  reserve_tablets([](const Lock& lock) { return !lock.is_of_view(); });
  // A writer that waits for a reservation keeps its locks, and so would block a remote one.
  std::vector<Oid> relation_ids;
  for (const Lock* lock : new_locks) {
    if (!lock->tablets.range && !reservation.has_table(lock->tablets.table_id) &&
        has_remote_locks()) {
      relation_ids.push_back(lock->locked_id);
    }
  }
  if (!relation_ids.empty()) begin_ddl(/*changes_only_tablets=*/true);
  remote_locks_.lock_relations(relation_ids);
  reserve_tablets([this](const Lock& lock) {
    return lock.is_of_view() && lock.can_reserve && !remote_locks_.has_relation(lock.locked_id) &&
           (!lock.is_partition || lock.is_redirected());
  });
  std::optional<Timestamp> time;
  bool has_fetched = false;
  for (Lock* lock : new_locks) {
    const Result<TableHandle> table =
        open_cached_table(lock->tablets.table_id, get_commit_timeout());
    if (table && !std::exchange(has_fetched, true)) time = fetch_lock_time(*table);
    // An earlier time only makes more writes conflict.
    lock->time = time.value_or(table ? (*table)->earliest_snapshot : Timestamp());
  }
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
  examined_ids_.clear();
  examined_ids_.insert_range(locks_ | std::views::transform(&Lock::locked_id));
  remote_locks_.discard_subtransaction(subtransaction_id);
}

Timestamp WriterLocks::get_lock_time(Oid relation_id, const std::optional<KeyRange>& range) const {
  Timestamp time = kMaxTimestamp;
  for (const Lock& lock : locks_) {
    if (lock.locked_id == relation_id && (!lock.tablets.range || lock.tablets.range == range)) {
      time = std::min(time, lock.time.value_or(kMaxTimestamp));
    }
  }
  return time;
}

bool WriterLocks::has_locked_view(Oid table_id) const {
  return std::ranges::any_of(locks_, [&](const Lock& lock) {
    return lock.tablets.relation_id == table_id && lock.is_of_view() && !lock.is_partition;
  });
}

std::map<Oid, Timestamp> WriterLocks::list_redirected_tables() const {
  std::map<Oid, Timestamp> times;
  for (const Lock& lock : locks_) {
    const Oid relation_id = lock.tablets.relation_id;
    if (!lock.time || lock.tablets.range || times.contains(relation_id)) continue;
    const bool is_remote = remote_locks_.has_relation(lock.locked_id);
    // No native writer uses a view.
    if (lock.is_of_view() && is_remote) continue;
    // A column must be removable without the tablets.
    if ((lock.is_of_dropped_column() && !is_remote) || lock.is_redirected())
      times.emplace(relation_id, *lock.time);
  }
  return times;
}

}  // namespace nyala
