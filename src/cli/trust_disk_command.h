#pragma once

#include "protocol/cluster_admin.pb.h"

namespace nyala {

/// Prints the part of `nyala status` about replicas that wait. Prints nothing if none does.
void print_waiting_replicas(const pb::GetClusterStatusResponse& status);

}  // namespace nyala
