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

/// Applies the fault and the stalls of `options` to the local cluster in `directory` during
/// `run_range`, and then restores it.
Result<FaultRecord> inject_faults(RunContext& context, const FaultOptions& options,
                                  const std::string& directory, TimeRange run_range);

}  // namespace nyala::workload
