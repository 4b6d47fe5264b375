// Computes a TaskPlan on one server, with any number of threads.
#pragma once

#include <limits>
#include <memory>
#include <vector>

#include "common/data/schema.h"
#include "common/result.h"
#include "exec/block_directory.h"
#include "exec/query/query_plan.h"
#include "exec/query/row_run.h"
#include "exec/query/spill_file.h"

namespace nyala {

struct TaskTable {
  Schema schema;
  /// One per tablet, for the keys of the node's plan. A null one has no rows.
  std::vector<std::unique_ptr<BlockDirectory>> directories;
};

struct TaskInputs {
  /// By TableNode::table_index.
  std::vector<TaskTable> tables;
  /// By InputNode::input_index.
  std::vector<std::vector<RunSlice>> runs;
};

struct TaskOptions {
  /// Covers the operators' state and the runs that have not been taken, but not the inputs.
  size_t memory_limit_bytes = std::numeric_limits<size_t>::max();
  /// If set, the task keeps about half of that limit free by spilling. It must outlive the task.
  SpillFile* spill_file = nullptr;
  /// A low memory limit reduces it.
  size_t max_worker_count = 1;
  /// Divides the sizes at which the operators change their method, so that tests reach each
  /// method with few rows.
  size_t threshold_divisor = 1;
  /// The estimated size of the largest block of the tables. A large one reduces max_worker_count.
  size_t block_bytes = 0;
};

enum class TaskProgress : uint8_t {
  kRunnable,  ///< Call again.
  /// The remaining work of this phase is in other threads' steps. One of them will start the next.
  kBlocked,
  kFinished,
};

/// Thread-safe. The task is a sequence of phases, each of which several threads can share. It
/// chooses build sides and degrees of parallelism from the sizes that it has measured.
///
/// The errors are those of ScanExecutor and the spill file, and kConflict from a kSingle join.
/// After the first one, every step returns it.
class TaskExecutor {
 public:
  /// Validates the untrusted plan against the inputs. Reads no file.
  static Result<std::unique_ptr<TaskExecutor>> create(TaskPlan plan, TaskInputs inputs,
                                                      const TaskOptions& options);
  /// Requires that no step is running.
  virtual ~TaskExecutor() = default;

  /// Does work that usually takes less than a millisecond. A thread has no state between steps.
  virtual Result<TaskProgress> run_step() = 0;
  /// How many threads could run a step now, in addition to those that are in one.
  virtual size_t get_available_parallelism() const = 0;

  /// Returns the runs of the result that have been completed since the last call. They are in order
  /// if the last node is a SortNode or has sort keys, and there are no partition keys.
  virtual std::vector<RunPointer> take_runs() = 0;

  /// The memory that counts toward TaskOptions::memory_limit_bytes.
  virtual size_t get_size_bytes() const = 0;
  /// By node: the rows that it has returned. They exclude those that a later join has filtered out
  /// in advance.
  virtual std::vector<uint64_t> get_node_row_counts() const = 0;
};

}  // namespace nyala
