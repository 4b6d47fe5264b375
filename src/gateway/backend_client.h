// The backend's connection to the cluster.
#pragma once

#include "client/blocking_client.h"
#include "gateway/postgres/error_bridge.h"

namespace nyala {

/// Returns the options of a client with its own connections to the servers.
ConnectOptions make_direct_options();

/// Created on first use, after fork, and destroyed when the process exits. A call returns
/// kCancelled when the statement is cancelled or times out, and get_or_throw then raises
/// PostgreSQL's own error. Requires C++ mode.
BlockingClient& get_backend_client();
/// See BlockingClient. Creates no client, and raises no error.
bool has_undelivered_commits();

/// Lets every backend find these masters if the configured ones are gone. After a failure, the next
/// call tries again.
void publish_master_addresses(const std::vector<Address>& addresses);

}  // namespace nyala
