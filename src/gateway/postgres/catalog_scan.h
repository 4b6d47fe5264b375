// Reads whole system catalogs. Requires C++ mode and a transaction.
#pragma once

#include <vector>

#include "gateway/postgres/error_bridge.h"

extern "C" {
#include <access/genam.h>
}

namespace nyala {

/// True if this transaction has written `tuple` in `first_command_id` or later. Requires PostgreSQL
/// mode.
inline bool is_written_since(HeapTuple tuple, CommandId first_command_id) {
  return TransactionIdIsCurrentTransactionId(HeapTupleHeaderGetXmin(tuple->t_data)) &&
         HeapTupleHeaderGetCmin(tuple->t_data) >= first_command_id;
}

/// Calls `visit` with each HeapTuple, in PostgreSQL mode. The default is the catalog snapshot.
/// With an `index_id`, it visits only the rows that match `key`.
void scan_catalog(Oid catalog_id, const auto& visit, SnapshotData* snapshot = nullptr,
                  Oid index_id = InvalidOid, ScanKey key = nullptr) {
  pg_call([&] {
    const Relation catalog = table_open(catalog_id, AccessShareLock);
    const SysScanDesc scan = systable_beginscan(catalog, index_id, OidIsValid(index_id), snapshot,
                                                key != nullptr ? 1 : 0, key);
    while (const HeapTuple tuple = systable_getnext(scan)) visit(tuple);
    systable_endscan(scan);
    table_close(catalog, AccessShareLock);
  });
}

/// Returns the fixed-size part of each row for whose HeapTuple `is_selected` is true.
template <class Row>
std::vector<Row> read_catalog_rows(Oid catalog_id, const auto& is_selected) {
  std::vector<Row> rows;
  scan_catalog(catalog_id, [&](HeapTuple tuple) {
    if (is_selected(tuple)) rows.push_back(*static_cast<const Row*>(GETSTRUCT(tuple)));
  });
  return rows;
}

template <class Row>
std::vector<Row> read_catalog_rows(Oid catalog_id) {
  return read_catalog_rows<Row>(catalog_id, [](HeapTuple) { return true; });
}

}  // namespace nyala
