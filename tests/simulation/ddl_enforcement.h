// Runs DDL while the masters are cut off from a table's servers, which clients still reach.
#pragma once

#include "simulation/workload.h"
#include "support/harness/simulated_cluster.h"

namespace nyala::simulation {

/// Fails if a client with the old routes can write after the DDL was acknowledged, or if the DDL
/// does not succeed once the links are restored. It does nothing for most seeds, and requires a
/// cluster without faults. It ends a lasting broken link.
Result<void> check_ddl_enforcement(SimulatedCluster& cluster, ClientProcess& administrator);

}  // namespace nyala::simulation
