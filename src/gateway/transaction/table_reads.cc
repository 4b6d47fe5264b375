#include "gateway/transaction/table_reads.h"

#include <absl/cleanup/cleanup.h>

#include <algorithm>
#include <ranges>
#include <utility>

#include "gateway/backend_client.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/relation_locks.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/transaction/view_privileges.h"

namespace nyala {
namespace {

struct TableRead {
  TableReadTimes get_times() const {
    TableReadTimes result = times;
    if (get_transaction().get_writes().is_empty()) return result;
    result.locked_time = std::min(result.locked_time, lock_time);
    result.removal_time = std::min(result.removal_time, range_lock_time);
    return result;
  }

  /// May be null without an any_time.
  TableHandle table;
  TableReadTimes times;
  Timestamp lock_time = kMaxTimestamp;
  Timestamp range_lock_time = kMaxTimestamp;
  std::vector<TableTablets> removed_tablets;
};

}  // namespace

struct TransactionReads {
  std::map<Oid, TableRead> by_relation;
  Timestamp newest_snapshot;
  bool is_ddl_scan_running = false;
};

namespace {

std::map<Oid, TableRead>& get_table_reads() {
  return get_transaction_context().reads.get_state().by_relation;
}

Timestamp fetch_latest_snapshot(const TableHandle& table) {
  const SnapshotTarget target{table};
  return get_or_throw(get_backend_client().get_latest_snapshot({&target, 1})).timestamp;
}

/// True if the client knows that tablets of `table` were removed or created after `snapshot`.
bool is_table_replaced(const TableHandle& table, Timestamp snapshot) {
  return snapshot <
         get_backend_client().get_async_client().get_newest_table(table)->earliest_snapshot;
}

/// True if the current scan follows DDL, and shows its statement the present rows.
bool is_read_after_ddl() {
  return get_transaction().get_ddl().has_started() && !has_requested_timestamp() &&
         !get_transaction_context().reads.get_state().is_ddl_scan_running;
}

}  // namespace

void reserve_checked_tablets(Oid relation_id, TableId table_id) {
  if (!is_read_after_ddl()) return;
  get_transaction().get_ddl().reserve_deferred_locks();
  std::vector<TableTablets> tablets;
  for (const auto& [id, read] : get_table_reads()) {
    if (is_locked_against_writes(id)) tablets.append_range(read.removed_tablets);
  }
  // The owner of a view must not stop the writers of a table that it could not lock.
  if (has_locked_write_path(relation_id) && (is_locked_against_writes(relation_id) || pg_call([&] {
                                               return can_exclude_writers(relation_id);
                                             }))) {
    tablets.push_back({relation_id, table_id});
  }
  get_transaction().get_reservation().reserve_tablets(tablets);
}

void record_table_read(Oid relation_id, const TableHandle& table, Timestamp snapshot) {
  if (!snapshot) return;
  // REPEATABLE READ and an enclosing query can reuse a snapshot from before the locks.
  Timestamp& newest_snapshot = get_transaction_context().reads.get_state().newest_snapshot;
  if (snapshot > newest_snapshot && is_read_after_ddl())
    get_transaction().get_ddl().record_later_read(snapshot);
  newest_snapshot = std::max(newest_snapshot, snapshot);
  TableRead& read = get_table_reads()[relation_id];
  if (read.table == nullptr) read.table = table;
  TableReadTimes& times = read.times;
  times.any_time = std::min(times.any_time, snapshot);
  if (is_write_running()) times.copy_time = std::min(times.copy_time, snapshot);
  if (snapshot < times.locked_time && has_locked_write_path(relation_id))
    times.locked_time = snapshot;
  for (auto& [id, other] : get_table_reads()) {
    // The rollback of a removal releases its lock.
    if (!other.removed_tablets.empty() && is_locked_against_writes(id))
      other.times.removal_time = std::min(other.times.removal_time, snapshot);
  }
}

void record_row_removal(const TableTablets& tablets) {
  get_table_reads()[tablets.relation_id].removed_tablets.push_back(tablets);
}

void run_ddl_scan(Oid relation_id, Timestamp TableReadTimes::* read_time,
                  const std::function<void()>& function) {
  std::map<Oid, TableRead> reads = std::exchange(get_table_reads(), {});
  bool& is_running = get_transaction_context().reads.get_state().is_ddl_scan_running;
  const absl::Cleanup restore_reads = [&, was_running = std::exchange(is_running, true)] {
    get_table_reads() = std::move(reads);
    is_running = was_running;
  };
  function();
  // The scan of a table that the transaction has created or truncated reads no tablet.
  if (const auto scan = get_table_reads().extract(relation_id)) {
    TableReadTimes& times = reads.try_emplace(relation_id, scan.mapped().table).first->second.times;
    times.*read_time = std::min(times.*read_time, scan.mapped().times.any_time);
  }
}

void mark_reads_as_copies() {
  for (TableRead& read : get_table_reads() | std::views::values)
    read.times.copy_time = read.times.any_time;
}

void require_unchanged_table(Oid relation_id, const TableHandle& table) {
  TableReadTimes& times = get_table_reads().try_emplace(relation_id, table).first->second.times;
  times.locked_time = std::min(times.locked_time, fetch_latest_snapshot(table));
}

void record_table_lock(const TableTablets& tablets, bool removes_rows) {
  const auto entry = get_table_reads().find(tablets.relation_id);
  if (entry == get_table_reads().end() || entry->second.times.any_time == kMaxTimestamp) return;
  TableRead& read = entry->second;
  // A query before ADD COLUMN must not make a migration fail under a stream of writes.
  if (read.lock_time != kMaxTimestamp || (!removes_rows && read.times.copy_time == kMaxTimestamp))
    return;
  get_transaction().get_reservation().reserve_tablets({&tablets, 1});
  Timestamp& time = tablets.range ? read.range_lock_time : read.lock_time;
  time = std::min(time, fetch_latest_snapshot(read.table));
}

void clear_table_reads() { get_table_reads().clear(); }

TableReadTimes get_table_read_times(Oid relation_id) {
  const auto read = get_table_reads().find(relation_id);
  return read == get_table_reads().end() ? TableReadTimes() : read->second.get_times();
}

bool has_table_reads() { return !get_table_reads().empty(); }

std::vector<Oid> list_locked_reads() {
  std::vector<Oid> relation_ids;
  for (const auto& [relation_id, read] : get_table_reads()) {
    if (std::min(read.get_times().locked_time, read.times.row_size_check_time) != kMaxTimestamp) {
      relation_ids.push_back(relation_id);
    }
  }
  return relation_ids;
}

Error explain_replaced_table(const TableHandle& table, Timestamp snapshot, Error error) {
  if (error.code != ErrorCode::kSnapshotTooOld || has_requested_timestamp() ||
      !is_table_replaced(table, snapshot)) {
    return error;
  }
  return {ErrorCode::kConflict,
          "could not serialize access because of concurrent DDL: " + error.message};
}

bool has_read_truncated_rows(const std::map<Oid, TableHandle>& written_tables) {
  return std::ranges::any_of(get_table_reads() | std::views::values, [&](const TableRead& read) {
    const auto is_replaced = [&](const TableHandle& table) {
      return is_table_replaced(table, read.times.any_time);
    };
    // Otherwise the commit has the same effect as before the truncation.
    return std::ranges::any_of(written_tables | std::views::values, is_replaced) &&
           is_replaced(get_or_throw(fetch_table(read.table->id, get_commit_timeout())));
  });
}

}  // namespace nyala
