// One benchmark run: cluster, load, measurement and verification.
#pragma once

#include "workload/options.h"
#include "workload/report.h"

namespace nyala::workload {

/// Prints progress to stderr. A wrong answer is not an error: it clears the report's "passed".
Result<Json> run_benchmark(const BenchmarkOptions& options);

inline std::string get_default_state_directory(const std::string& cluster_directory) {
  return cluster_directory + "/bench";
}

/// Creates `shipments` and `depots`, which must not exist.
Result<void> create_tables(const std::string& dsn, size_t tablet_count, bool creates_indexes);

}  // namespace nyala::workload
