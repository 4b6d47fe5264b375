// The rows that a task has computed, in memory or spilled.
#pragma once

#include <memory>
#include <vector>

#include "exec/query/row_run.h"
#include "protocol/query_protocol.h"
#include "tserver/exchange/spill_directory.h"
#include "tserver/exchange/task_memory.h"

namespace nyala {

static_assert(kRunPartitionCount == kOutputPartitionCount);

/// One thread at a time adds runs. After the last one, it is immutable and thread-safe.
class TaskOutput {
 public:
  /// The memory of all outputs of a server.
  using TotalBytes = std::shared_ptr<std::atomic<size_t>>;

  TaskOutput(WorkScheduler& scheduler, const ResourceGroup& resource_group, TotalBytes total_bytes,
             SpillDirectory& directory)
      : permit_(scheduler, {.max_light_cpu_time = {}, .resource_group = resource_group}),
        fetch_permit_(std::make_shared<Permit>(
            scheduler, PermitOptions{.max_light_cpu_time = kMaxLightTaskCpuTime,
                                     .resource_group = resource_group})),
        total_bytes_(std::move(total_bytes)),
        max_total_bytes_(get_max_task_bytes(scheduler)),
        file_(directory.create_file()) {}
  ~TaskOutput() { *total_bytes_ -= resident_bytes_; }

  /// May write to disk.
  Result<void> add_run(RunPointer run, bool must_spill);
  /// The summary has the runs if they are in memory and within `max_inline_bytes` once encoded.
  TaskOutputSummary make_summary(uint64_t max_inline_bytes) const;

  /// Returns the runs that are in memory, without a copy.
  std::vector<RunSlice> list_resident_slices(PartitionRange partitions) const;
  bool has_spilled_runs() const { return spilled_bytes_ > 0; }
  /// For the steps that call read_runs for other servers. It has no memory.
  const std::shared_ptr<Permit>& get_fetch_permit() const { return fetch_permit_; }
  /// Encodes about a megabyte. May read from disk.
  Result<FetchOutputResponse> read_runs(PartitionRange partitions, uint64_t first_run_index,
                                        bool skips_resident_runs) const;

 private:
  /// A spilled run is stored as several, so that a reader of few partitions reads little more.
  struct StoredRun {
    /// Null if it is spilled.
    RunPointer run;
    PartitionRange partitions;
    uint64_t offset = 0;
    size_t size_bytes = 0;
  };

  void add_resident_bytes(size_t size_bytes);
  /// Returns the encoding of only those rows of `stored` that are in `partitions`.
  Result<std::string> read_spilled_run(const StoredRun& stored, PartitionRange partitions) const;

  /// It has no reservation, and runs no step.
  Permit permit_;
  const std::shared_ptr<Permit> fetch_permit_;
  const TotalBytes total_bytes_;
  const size_t max_total_bytes_;
  size_t resident_bytes_ = 0;
  const std::unique_ptr<SpillFile> file_;
  uint64_t spilled_bytes_ = 0;
  std::vector<StoredRun> runs_;
  uint64_t size_bytes_ = 0;
  uint64_t value_count_ = 0;
  std::vector<uint64_t> partition_row_counts_ = std::vector<uint64_t>(kRunPartitionCount);
};

}  // namespace nyala
