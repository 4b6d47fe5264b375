// The faults of `nyala bench --fault`.
#pragma once

#include "workload/options.h"
#include "workload/write_load.h"

namespace nyala::workload {

/// Returns when the fault starts and ends: from a third of the run, for a sixth of it or 15 s.
TimeRange get_fault_time_range(TimeRange run_range);

/// Applies `fault` to the local cluster in `directory` during `fault_range`, then restores the
/// nodes. Returns how long the restored nodes took to become ready.
Result<Duration> inject_fault(RunContext& context, FaultKind fault, const std::string& directory,
                              TimeRange fault_range);

}  // namespace nyala::workload
