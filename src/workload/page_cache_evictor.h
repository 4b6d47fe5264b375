// Keeps the tablet servers' data files out of the kernel's page cache, which on a benchmark machine
// holds a far greater share of the data than on a full server.
#pragma once

#include <string>
#include <thread>

#include "common/result.h"

namespace nyala::workload {

/// Evicts the files of the local cluster in `cluster_directory`, except its logs, ten times per
/// second until the returned thread is destroyed.
Result<std::jthread> start_page_cache_eviction(const std::string& cluster_directory);

}  // namespace nyala::workload
