// Reads whole system catalogs. Requires C++ mode and a transaction.
#pragma once

#include <vector>

#include "gateway/error_bridge.h"

extern "C" {
#include <access/genam.h>
}

namespace nyala {

/// Returns the fixed-size part of each row for whose HeapTuple `is_selected` is true. That function
/// runs in PostgreSQL mode.
template <class Row>
std::vector<Row> read_catalog_rows(Oid catalog_id, const auto& is_selected) {
  std::vector<Row> rows;
  pg_call([&] {
    const Relation catalog = table_open(catalog_id, AccessShareLock);
    const SysScanDesc scan = systable_beginscan(catalog, InvalidOid, false, nullptr, 0, nullptr);
    while (const HeapTuple tuple = systable_getnext(scan)) {
      if (is_selected(tuple)) rows.push_back(*static_cast<const Row*>(GETSTRUCT(tuple)));
    }
    systable_endscan(scan);
    table_close(catalog, AccessShareLock);
  });
  return rows;
}

template <class Row>
std::vector<Row> read_catalog_rows(Oid catalog_id) {
  return read_catalog_rows<Row>(catalog_id, [](HeapTuple) { return true; });
}

}  // namespace nyala
