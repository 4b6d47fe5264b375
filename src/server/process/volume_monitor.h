// Exports the size and the free space of the volumes that hold a server's directories.
#pragma once

#include <string>
#include <thread>
#include <vector>

#include "common/process/metrics.h"

namespace nyala {

/// The thread updates the gauges once a second. It is no worker, because a disk can hang.
/// `registry` must outlive it.
std::jthread start_volume_monitor(MetricRegistry& registry, std::vector<std::string> paths);

}  // namespace nyala
