// Repeats a few scans with varying constants, so that the client's views answer them.
#pragma once

#include <map>
#include <vector>

#include "simulation/workload.h"

namespace nyala::simulation {

/// Compares each answer with that of an uncached scan at the same snapshot, which the other readers
/// check against the history. It records the snapshot, which must be the latest, or
/// within the scan's max_staleness.
class DashboardReader {
 public:
  explicit DashboardReader(ClientProcess& process);

 private:
  ScanPlan draw_plan();
  void schedule_step();
  void run_step();
  void run_scan(const ScanPlan& plan, ScanOptions options);
  void compare_result(ScanPlan plan, const ScanResult& result);

  ClientProcess& process_;
  Workload& workload_;
  Random& random_;
  /// Of the moving bound, as a key.
  RowKey position_ = 0;
  /// Changes rarely, so that the scans of one plan follow each other.
  uint64_t plan_index_ = 0;
  /// The simulation's time at the start of each scan, by the client's clock, which drifts.
  std::map<MonotonicTime, MonotonicTime> start_times_;
  uint64_t hit_count_ = 0;
  /// The greatest snapshot that a scan has returned.
  Timestamp last_timestamp_;
};

}  // namespace nyala::simulation
