// What the tablet servers use, read from their metrics and, for a local cluster, from /proc.
#pragma once

#include <map>
#include <string>

#include "workload/options.h"

namespace nyala::workload {

/// Sums and maxima over the tablet servers. Counters continue across a server's restart.
struct ResourceUsage {
  size_t server_count = 0;
  /// These three are zero unless the cluster is local.
  double cpu_seconds = 0;
  uint64_t written_bytes = 0;
  uint64_t read_bytes = 0;
  uint64_t resident_bytes = 0;
  uint64_t max_server_resident_bytes = 0;
  /// The greatest resident size that a server has had since it started.
  uint64_t peak_server_resident_bytes = 0;
  /// Every metric without labels, by name.
  std::map<std::string, double> metrics;
  /// The number of reads whose wait for safe time was at most the key, in seconds.
  std::map<double, double> safe_time_wait_counts;
};

/// Not thread-safe.
class ResourceMonitor {
 public:
  explicit ResourceMonitor(const BenchmarkOptions& options) : options_(options) {}

  /// A server that does not answer keeps its previous values.
  ResourceUsage measure_usage();

 private:
  struct Series {
    double value = 0;
    /// What a counter had reached before the server's restarts.
    double offset = 0;

    void update_counter(double new_value);
  };
  using SeriesByName = std::map<std::string, Series>;

  void sample_local_servers(const std::string& directory);
  /// Reaches the servers whose /metrics needs neither TLS nor a password.
  void sample_remote_servers();
  /// Asks all servers at once, so that those that do not answer cost one timeout.
  void sample_metrics(const std::vector<std::string>& http_addresses, const std::string& password);
  static void parse_metrics(std::string_view page, SeriesByName& series);

  const BenchmarkOptions& options_;
  std::map<std::string, SeriesByName> series_by_address_;
};

uint64_t get_available_memory_bytes();

}  // namespace nyala::workload
