// The faults of `nyala bench --fault`.
#pragma once

#include "workload/options.h"
#include "workload/write_load.h"

namespace nyala::workload {

struct FaultRecord {
  /// How long the last restored node took to become ready.
  Duration restart_duration{};
  /// For a fault of one server: writes to tablets without a replica on it, if there are any.
  std::vector<LatencySample> unaffected_write_latencies;
};

/// Returns when the fault starts and ends.
TimeRange get_fault_time_range(const FaultOptions& fault, TimeRange run_range);

/// Applies `fault` to the local cluster in `directory` during `fault_range`, then restores it.
Result<FaultRecord> inject_fault(RunContext& context, FaultKind fault, const std::string& directory,
                                 TimeRange fault_range);

}  // namespace nyala::workload
