// The background worker that makes a gateway follow the cluster's catalog. It initializes a new
// data directory, replays the DDL log and keeps the table cache current. Clients are rejected until
// it has caught up for the first time.
#pragma once

namespace nyala {

void register_catalog_worker();

/// True once the gateway has admitted clients.
bool is_gateway_ready();
/// The hook step that ends a new session before that. Requires PostgreSQL mode.
void check_gateway_ready();
bool is_catalog_worker();
/// True while the worker creates the extension's own objects, which are not in the DDL log.
bool is_bootstrapping();

/// Shuts the gateway down, and logs `reason`. For the catalog worker, in C++ mode.
void stop_gateway(const char* reason);

}  // namespace nyala
