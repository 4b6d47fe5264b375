#include "exec/testing/task_driver.h"

#include <thread>

#include "common/check.h"
#include "exec/query/query_codec.h"

namespace nyala::testing {

TaskInputs make_task_inputs(std::span<const Table> tables, const BlockLayout& layout,
                            uint64_t seed) {
  TaskInputs inputs;
  for (const Table& table : tables) {
    TaskTable& input = inputs.tables.emplace_back(table.schema);
    for (size_t tablet = 0; tablet < layout.tablet_count; ++tablet) {
      input.directories.push_back(std::make_unique<TableDirectory>(table, layout, tablet, seed));
    }
  }
  return inputs;
}

Result<std::vector<RunPointer>> run_task(const TaskPlan& plan, TaskInputs inputs,
                                         const TaskOptions& options) {
  ASSIGN_OR_RETURN(TaskPlan decoded, decode_task_plan(encode_task_plan(plan)));
  ASSIGN_OR_RETURN(const auto task,
                   TaskExecutor::create(std::move(decoded), std::move(inputs), options));
  std::mutex mutex;
  std::vector<RunPointer> runs;
  const auto run_steps = [&] {
    for (Result<TaskProgress> progress; progress && *progress != TaskProgress::kFinished;) {
      progress = task->run_step();
      if (const std::lock_guard lock(mutex); progress) runs.append_range(task->take_runs());
      if (progress == TaskProgress::kBlocked)
        std::this_thread::sleep_for(std::chrono::microseconds(20));
    }
  };
  {
    std::vector<std::jthread> threads;
    while (threads.size() + 1 < options.max_worker_count) threads.emplace_back(run_steps);
    run_steps();
  }
  RETURN_IF_ERROR(task->run_step());
  NYALA_CHECK(task->get_size_bytes() == 0, "size_bytes={}", task->get_size_bytes());
  return runs;
}

Rows list_run_rows(std::span<const RunPointer> runs) {
  Rows rows;
  for (const RunPointer& run : runs) {
    append_batch_rows(make_batch({check_ok(decode_run(encode_run({run})))}), rows);
  }
  return rows;
}

}  // namespace nyala::testing
