// Applies table_reads.h to the scans whose snapshot the user has chosen. Such a snapshot can be
// older than the transaction, and then says nothing about the writes to other tables. Requires C++
// mode.
#pragma once

#include "client/table.h"
#include "gateway/postgres.h"

namespace nyala {

/// For a scan at nyala.snapshot_timestamp. A snapshot from before the transaction does not count:
/// its copy omits the later writes on purpose.
void record_historical_read(Oid relation_id, const TableHandle& table, Timestamp snapshot);
/// For a change scan. Its copy lacks every write after `until`, however old that is.
void record_change_scan(Oid relation_id, const TableHandle& table, Timestamp until);

}  // namespace nyala
