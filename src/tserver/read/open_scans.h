// Summarizes a server's running reads and snapshot leases by table, for the console.
#pragma once

#include "protocol/heartbeat.pb.h"
#include "tserver/read/read_service.h"

namespace nyala {

/// The age of a lease is that of its snapshot at `clock`.
std::vector<pb::OpenScans> summarize_open_scans(ReadService& reads, const TabletRegistry& registry,
                                                MonotonicTime now, Timestamp clock);

}  // namespace nyala
