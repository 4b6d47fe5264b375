// The bulk load and the open-loop writers.
#pragma once

#include <deque>

#include "workload/operations.h"
#include "workload/run_context.h"

namespace nyala::workload {

/// What one writer sent and what was acknowledged.
struct WriterRecord {
  /// The events of each batch, in submission order.
  std::deque<std::vector<Event>> batches;
  std::vector<LatencySample> latencies;
  /// The commits of a SQL writer that the gateway had to repeat.
  uint64_t aborted_commit_count = 0;
};

/// Inserts the initial rows with IDs in [first_id, end_id).
Result<void> load_rows(RunContext& context, uint64_t first_id, uint64_t end_id,
                       size_t tablet_count);

struct TimeRange {
  Clock::time_point start;
  Clock::time_point end;
};

/// Writes the batches that are due in `time_range`, and returns once all are acknowledged. A write
/// that fails stops the run.
std::vector<WriterRecord> run_writers(RunContext& context, const WriteMixOptions& options,
                                      size_t tablet_count, TimeRange time_range);

}  // namespace nyala::workload
