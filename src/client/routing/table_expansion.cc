// Tells the masters of bulk loads into small tables. See docs/internals/splits.md.
#include <algorithm>

#include "client/routing/router.h"
#include "protocol/catalog_read_methods.h"

namespace nyala::client_internal {
namespace {

using namespace std::chrono_literals;

/// Writes of this size within this interval are a bulk load.
constexpr size_t kBulkLoadBytes = 1 << 20;
constexpr Duration kBulkLoadInterval = 1s;

}  // namespace

void Router::record_written_bytes(RemoteTable& table, size_t size_bytes) {
  if (!table.needs_expansion()) return;
  if (const MonotonicTime now = scheduler_.get_time(); now >= table.write_interval_end_time) {
    table.write_interval_end_time = now + kBulkLoadInterval;
    table.written_bytes = 0;
  }
  const size_t previous_bytes =
      std::exchange(table.written_bytes, table.written_bytes + size_bytes);
  if (previous_bytes < kBulkLoadBytes && table.written_bytes >= kBulkLoadBytes)
    expand_tables({table.routes->table}, kMaxExpansionWait, [] {});
}

bool Router::expand_tables(std::vector<TableHandle> tables, Duration timeout, Task on_done) {
  std::erase_if(tables, [this](const TableHandle& table) {
    return !tables_.at(table->id).needs_expansion();
  });
  if (tables.empty()) return false;
  timeout = std::clamp<Duration>(timeout, 1ms, kMaxExpansionWait);
  pb::ExpandTablesRequest request;
  for (const TableHandle& table : tables) request.add_table_ids(table->id.value);
  request.set_wait_ms(timeout * 3 / 4 / 1ms);
  auto on_response = [this, timeout, tables = std::move(tables), on_done = std::move(on_done)](
                         const Result<pb::ExpandTablesResponse>& response) mutable {
    // After a failure, the masters expand the table once they learn its size.
    for (const TableHandle& table : tables) tables_.at(table->id).has_requested_expansion = true;
    if (!response) return on_done();
    fetch_tables(tables, timeout / 4,
                 [on_done = std::move(on_done)](const Result<void>&) mutable { on_done(); });
  };
  master_.send_call(kExpandTablesMethod, request, timeout,
                    lifetime_.guard_callback(std::move(on_response)));
  return true;
}

}  // namespace nyala::client_internal
