// A master: one replica of the catalog, and the cluster's coordinator while it leads.
#pragma once

#include <memory>

#include "master/master_options.h"
#include "server/server.h"

namespace nyala {

/// Locks and opens the data directory, recovers the WAL and starts listening; the rest of the start
/// is asynchronous. With an empty directory, it creates a cluster if all of
/// ServerOptions::master_addresses are empty too, and otherwise joins theirs. It is ready once it
/// is a voter. Runs on any Environment, the simulated one included.
Result<std::unique_ptr<Server>> start_master_server(Environment& environment,
                                                    const ServerOptions& server_options,
                                                    const MasterOptions& master_options = {});

}  // namespace nyala
