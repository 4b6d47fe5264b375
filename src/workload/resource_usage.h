// What the tablet servers of a local cluster use, read from /proc and from their metrics.
#pragma once

#include <map>
#include <string>

#include "cli/local_cluster.h"

namespace nyala::workload {

struct ResourceUsage {
  /// Sums over the tablet servers that are running.
  double cpu_seconds = 0;
  uint64_t resident_bytes = 0;
  uint64_t max_server_resident_bytes = 0;
  uint64_t written_bytes = 0;
  /// Every counter and gauge without labels, by name, summed over the servers that answer.
  std::map<std::string, double> metrics;
};

ResourceUsage measure_resource_usage(const LocalClusterStatus& cluster);

uint64_t get_available_memory_bytes();

}  // namespace nyala::workload
