// The open-loop writers.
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
  /// One past the last operation of its last batch.
  uint64_t end_operation_index = 0;
};

/// Gets one past the last operation of each batch, before that is sent. Must be thread-safe.
using BatchObserver = std::function<Result<void>(uint64_t end_operation_index)>;

size_t choose_writer_count(const WriteMixOptions& options, size_t tablet_count);

/// Writes the batches that are due in `time_range`, and returns once all are acknowledged. A write
/// that fails stops the run.
std::vector<WriterRecord> run_writers(
    RunContext& context, const WriteMixOptions& options, size_t tablet_count, TimeRange time_range,
    const BatchObserver& observe_batch = [](uint64_t) { return Result<void>(); });

}  // namespace nyala::workload
