// One benchmark run: cluster, load, measurement and verification.
#pragma once

#include "workload/options.h"
#include "workload/report.h"

namespace nyala::workload {

/// Prints progress to stderr. A wrong answer is not an error: it clears the report's "passed".
Result<Json> run_benchmark(const BenchmarkOptions& options);

/// Creates `shipments` and `depots`, which must not exist.
Result<void> create_tables(const std::string& dsn, size_t tablet_count, QueryMix query_mix);

}  // namespace nyala::workload
