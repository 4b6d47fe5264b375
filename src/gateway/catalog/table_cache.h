// The gateway-wide cache of table schemas and routes: one file per table, and a decoded copy in
// each backend. With it a new backend reads and writes while every master is down. A stale
// entry is safe, because tablets reject it and the client then fetches the table. Requires C++
// mode.
#pragma once

#include <chrono>

#include "client/table.h"

namespace nyala {

/// Returns nullptr if the table is not cached.
TableHandle find_cached_table(TableId id);
/// Returns the most servers that a scan of that table asks, or 0 if it is not cached.
size_t count_cached_table_servers(TableId id);

/// Fetches the table only if it is not cached. While a range drop waits for its tablets, the result
/// may be the table from before it.
Result<TableHandle> open_cached_table(TableId id, Duration timeout);

/// Fetches the table from the masters and caches it. Waits up to `ready_timeout` for its tablets to
/// have leaders with the current schema.
Result<TableHandle> fetch_table(TableId id, Duration timeout,
                                std::chrono::milliseconds ready_timeout = {});

/// The same for a staged table, which nobody else uses.
Result<TableHandle> fetch_uncached_table(TableId id, Duration timeout,
                                         std::chrono::milliseconds ready_timeout);

/// Like fetch_table, but waits for no tablet, and keeps the cached table after any failure.
void refresh_cached_table(TableId id, Duration timeout);

void remove_cached_table(TableId id);

/// Caches some tablet servers, any of which can confirm the generation of a gateway that knows no
/// tablet. For the catalog worker.
Result<void> fetch_server_addresses(Duration timeout);
std::vector<Address> list_cached_server_addresses();

}  // namespace nyala
