// Runs a task the way a server does.
#pragma once

#include <mutex>

#include "exec/query/task_executor.h"
#include "exec/testing/reference_query.h"
#include "exec/testing/table_directory.h"

namespace nyala::testing {

class MemorySpillFile final : public SpillFile {
 public:
  Result<uint64_t> append_bytes(std::string_view bytes) override {
    const std::lock_guard lock(mutex_);
    contents_ += bytes;
    return contents_.size() - bytes.size();
  }
  Result<std::string> read_bytes(uint64_t offset, size_t size_bytes) override {
    const std::lock_guard lock(mutex_);
    return contents_.substr(offset, size_bytes);
  }
  /// Requires that no task is running.
  std::string& get_contents() { return contents_; }

 private:
  std::mutex mutex_;
  std::string contents_;
};

/// `tables` and `layout` must outlive the result.
TaskInputs make_task_inputs(std::span<const Table> tables, const BlockLayout& layout,
                            uint64_t seed);

/// Runs the task in options.max_worker_count threads. The plan passes through its codec.
Result<std::vector<RunPointer>> run_task(const TaskPlan& plan, TaskInputs inputs,
                                         const TaskOptions& options);

/// The runs pass through their codec.
Rows list_run_rows(std::span<const RunPointer> runs);

}  // namespace nyala::testing
