// Adds points to a backup until it is interrupted.
#pragma once

#include "common/process/metrics.h"
#include "interchange/backup/backup_store.h"

namespace nyala {

struct ContinuousOptions {
  /// From the start of one point to that of the next.
  std::chrono::milliseconds interval = std::chrono::seconds(10);
  /// If set, the points that are this much older than the last one expire.
  std::optional<std::chrono::milliseconds> kept_duration;
  std::function<void(const BackupSummary&)> report_point;
};

/// Reports a failure as a notice, and retries. Succeeds when `observer` cancels it, and fails only
/// if the first attempt shows that the arguments or credentials are wrong.
Result<void> run_continuous_backup(BackupWriter& writer, const BackupStore& store,
                                   const ContinuousOptions& options, MetricRegistry& metrics,
                                   const ProgressObserver& observer);

}  // namespace nyala
