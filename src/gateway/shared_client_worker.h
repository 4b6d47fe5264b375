// The process through which all sessions of a gateway reach the cluster. It runs one SharedClient
// per thread, each on a Unix socket in the data directory. Requires C++ mode unless stated.
#pragma once

#include "client/client.h"

namespace nyala {

/// Requires the postmaster, and PostgreSQL mode.
void register_shared_client_worker();

/// Returns the threads that serve this backend.
SharedClientAddresses choose_shared_client();

}  // namespace nyala
