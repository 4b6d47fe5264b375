#include "tserver/read/view_build_task.h"

namespace nyala {
namespace {

/// Lets a waiting scan notice its timeout, its cancellation or the limit of its wait.
constexpr Duration kResumeInterval = std::chrono::milliseconds(50);

struct BuildTask {
  ReadResources& resources;
  std::unique_ptr<exec::ViewBuild::Worker> worker;
  MonotonicTime due_time;
  MonotonicTime resume_time;
};

void submit_step(BuildTask task) {
  ReadQueue& queue = task.resources.short_queue;
  const MonotonicTime due_time = task.due_time;
  queue.submit_task(due_time, [task = std::move(task)] mutable {
    Environment& environment = task.resources.environment;
    const Duration start_time = environment.get_executor().get_thread_cpu_time();
    const bool has_ended = environment.should_inject_fault("tserver.small_build_steps")
                               ? task.worker->run_step(1)
                               : task.worker->run_step();
    const Duration cpu_time = environment.get_executor().get_thread_cpu_time() - start_time;
    task.resources.metrics.scan_cpu_seconds.Increment(convert_to_seconds(cpu_time));
    task.due_time += cpu_time;
    const MonotonicTime now = environment.get_loop().get_monotonic_time();
    if (has_ended || now >= task.resume_time) {
      task.resume_time = now + kResumeInterval;
      task.worker->get_build().resume_waiters();
    }
    if (!has_ended) submit_step(std::move(task));
  });
}

}  // namespace

void start_build_worker(ReadResources& resources, std::unique_ptr<exec::ViewBuild::Worker> worker) {
  const MonotonicTime now = resources.environment.get_loop().get_monotonic_time();
  submit_step({resources, std::move(worker), now, now + kResumeInterval});
}

}  // namespace nyala
