// Starts the tasks of distributed queries once their memory is reserved.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "io/event_loop.h"
#include "io/lifetime.h"
#include "tserver/exchange/query_memory.h"

namespace nyala {

/// Tasks start in the order of their queries. A task reads only finished outputs, so a waiting one
/// blocks no running one. The first run of a task, which may be a light one, can overtake waiting
/// tasks with MemoryCharge::try_reserve_excess_bytes. Thread ownership: the event loop.
class TaskAdmission {
 public:
  static constexpr size_t kMaxWaitingCount = 4096;

  struct WaitingTask {
    /// The task is dropped once it has expired.
    std::weak_ptr<void> call_token;
    /// The memory that it holds while it waits.
    size_t request_bytes = 0;
    size_t reservation_bytes = 0;
    /// An earlier run has outgrown its reservation.
    bool is_repeated = false;
    std::move_only_function<void(std::shared_ptr<MemoryCharge>)> start_task;
  };

  TaskAdmission(EventLoop& loop, QueryMemory& memory);

  /// WaitingTask::start_task may run inside this call. Returns kResourceExhausted if the task is
  /// new, has to wait and exceeds kMaxWaitingCount or an eighth of the reads' memory with the
  /// other waiting requests.
  Result<void> add_task(MonotonicTime query_start_time, WaitingTask task);

 private:
  using Queue = std::multimap<MonotonicTime, WaitingTask>;

  void admit_tasks();
  /// Returns null if the task has to wait.
  std::shared_ptr<MemoryCharge> try_reserve_memory(const WaitingTask& task, bool is_first);

  QueryMemory& memory_;
  /// By the start time of the query.
  Queue waiting_tasks_;
  size_t request_bytes_ = 0;
  Lifetime lifetime_;
};

}  // namespace nyala
