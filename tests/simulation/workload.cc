#include "simulation/workload.h"

#include "simulation/history_checker.h"

namespace nyala::simulation {
namespace {

using namespace std::chrono_literals;

/// No operation may time out later than this after the last failure has ended.
constexpr Duration kMaxRecoveryTime = 8s;

/// See journal/bugs/open/write-times-out-during-repeated-splits.md.
bool can_exceed_short_timeout(const Scenario& scenario) {
  return scenario.client.default_timeout <= 2s && scenario.simulation.max_network_delay >= 20ms &&
         (scenario.simulation.injects_faults ||
          (scenario.replication_factor == 1 && !scenario.faults.empty()));
}

}  // namespace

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
        return has_started_final_faults || can_exceed_short_timeout(scenario) ||
               (last_failure_time &&
                simulation.get_time() - *last_failure_time <= kMaxRecoveryTime);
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

void Workload::check_read_error(std::string_view operation, const Error& error, const Table& table,
                                Timestamp min_snapshot, bool is_leased) {
  if (error.code != ErrorCode::kSnapshotTooOld) return check_error(operation, error);
  ++statistics[fmt::format("error.{}.{}", operation, get_error_name(error.code))];
  history.rejected_snapshots.push_back(
      {.min_timestamp = min_snapshot,
       .history_window = is_leased ? std::nullopt : std::optional(table.history_window),
       .is_truncatable = table.id == initial_table->id,
       .end_time = simulation.get_time(),
       .description = fmt::format("{}: {}", operation, error)});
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
