#include "simulation/workload.h"

#include "simulation/history_checker.h"

namespace nyala::simulation {

void Workload::report_violation(std::string description) {
  if (violation) return;
  violation = fmt::format("at {:.6f}: {}", get_seconds(simulation.get_time()), description);
}

void Workload::check_error(std::string_view operation, const Error& error) {
  ++statistics[fmt::format("error.{}.{}", operation, get_error_name(error.code))];
  const bool has_faults = !scenario.faults.empty() || scenario.simulation.injects_faults;
  const bool is_explained = [&] {
    switch (error.code) {
      case ErrorCode::kCancelled:
        return true;
      case ErrorCode::kTimedOut:
      case ErrorCode::kUnavailable:
        // SingleVoterMover has faults of its own.
        return has_had_failure || scenario.simulation.injects_faults ||
               (has_faults && scenario.replication_factor == 1);
      case ErrorCode::kSnapshotTooOld:
        return has_faults || scenario.has_truncation;
      case ErrorCode::kSchemaMismatch:
        return scenario.has_schema_changes;
      case ErrorCode::kSnapshotNotConfirmed:
        return scenario.has_schema_changes || is_timestamp_tablet_replaced;
      case ErrorCode::kOutcomeUnknown:
        // A fault has outlasted the retry window.
        return has_faults && scenario.time_scale > 1;
      case ErrorCode::kNotFound:  // No range covers a row.
        return scenario.drops_range && operation.ends_with("write");
      case ErrorCode::kDiskFull:
        return scenario.has_fault(FaultKind::kFullDisk) ||
               scenario.has_fault(FaultKind::kFileErrors);
      case ErrorCode::kConflict:
        return scenario.has_fault(FaultKind::kClientCrash);
      default:
        return false;
    }
  }();
  if (!is_explained) report_violation(fmt::format("unexpected error in {}: {}", operation, error));
}

bool Workload::reserve_write(RowKey key) {
  // One slot is left for increment_all_rows.
  if (unresolved_write_counts[key] + 1 >= kMaxUnknownWritesPerKey) return false;
  ++unresolved_write_counts[key];
  return true;
}

Duration Workload::get_age(Timestamp timestamp) const {
  return simulation.get_time().time_since_epoch() + wall_time_offset - get_physical_time(timestamp);
}

}  // namespace nyala::simulation
