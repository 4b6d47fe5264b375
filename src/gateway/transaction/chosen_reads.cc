#include "gateway/transaction/chosen_reads.h"

#include <chrono>

#include "gateway/backend_client.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/relation_locks.h"
#include "gateway/transaction/table_reads.h"

extern "C" {
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

/// The first call in a transaction may take a snapshot of `table`.
bool is_within_transaction(const TableHandle& table, Timestamp snapshot) {
  Timestamp& start_timestamp = get_transaction_context().start_timestamp;
  if (!start_timestamp) {
    // This plan needs no tablet.
    const ScanPlan plan{.keys = std::vector<std::string>()};
    const SnapshotTarget target{table, &plan};
    const Snapshot latest = get_or_throw(get_backend_client().get_latest_snapshot({&target, 1}));
    const std::chrono::microseconds age(
        pg_call([] { return GetCurrentTimestamp() - GetCurrentTransactionStartTimestamp(); }));
    start_timestamp = add_duration(latest.timestamp, -age);
  }
  return snapshot >= start_timestamp;
}

}  // namespace

void record_historical_read(Oid relation_id, const TableHandle& table, Timestamp snapshot) {
  // Any other read can neither copy the rows nor be locked.
  if (snapshot && (get_transaction().get_ddl().has_started() || is_write_running()) &&
      (snapshot >= get_table_read_times(relation_id).any_time ||
       is_within_transaction(table, snapshot))) {
    record_table_read(relation_id, table, snapshot);
  }
}

void record_change_scan(Oid relation_id, const TableHandle& table, Timestamp until) {
  const auto record_read = [&] { record_table_read(relation_id, table, until); };
  if (get_transaction().get_ddl().has_started() && is_within_transaction(table, until))
    return record_read();
  // An earlier write to a table that the transaction truncates must not fail a repeated batch.
  run_ddl_scan(relation_id, &TableReadTimes::any_time, record_read);
  if (is_write_running()) run_ddl_scan(relation_id, &TableReadTimes::copy_time, record_read);
  if (has_locked_write_path(relation_id))
    run_ddl_scan(relation_id, &TableReadTimes::locked_time, record_read);
}

}  // namespace nyala
