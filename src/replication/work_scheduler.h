// Batches the work of all replicas of one host into one WAL submission and one frame per peer.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "replication/replica_host.h"
#include "wal/write_ahead_log.h"

namespace nyala {

/// Something whose work is done once per loop iteration, however many events it had.
class BatchedWorker {
 public:
  virtual void process_work() = 0;
  virtual void handle_hedge_timeout() = 0;

 protected:
  ~BatchedWorker() = default;
  /// True while a WorkerQueue holds a pointer to this worker.
  bool is_queued() const { return queue_mask_ != 0; }

 private:
  friend class WorkerQueue;
  /// Has a bit for each queue that holds this worker.
  uint8_t queue_mask_ = 0;
};

/// The workers that wait for one kind of event, each at most once and in order of arrival.
class WorkerQueue {
 public:
  /// `index` is below 8, and differs among the queues that can hold one worker.
  explicit WorkerQueue(int index) : bit_(1 << index) {}

  /// Returns true if the queue was empty.
  bool add_worker(BatchedWorker& worker) {
    if ((worker.queue_mask_ & bit_) != 0) return false;
    worker.queue_mask_ |= bit_;
    workers_.push_back(&worker);
    return workers_.size() == 1;
  }
  bool is_empty() const { return workers_.empty(); }
  /// Moves the first worker to the end. Requires one.
  void rotate_workers() { std::ranges::rotate(workers_, workers_.begin() + 1); }
  /// Removes each worker and then passes it to `visit`, which may add workers for the next call.
  template <class Visitor>
  void drain_workers(Visitor visit) {
    draining_workers_.swap(workers_);
    for (BatchedWorker* worker : draining_workers_) {
      worker->queue_mask_ &= ~bit_;
      visit(*worker);
    }
    draining_workers_.clear();
  }

 private:
  const uint8_t bit_;
  std::vector<BatchedWorker*> workers_;
  std::vector<BatchedWorker*> draining_workers_;
};

/// Thread ownership: the event loop. A worker must not be destroyed before it while it is queued.
class WorkScheduler {
 public:
  WorkScheduler(EventLoop& loop, WriteAheadLog& wal, Duration hedge_delay,
                std::function<void()> send_frames)
      : loop_(loop), wal_(wal), hedge_delay_(hedge_delay), send_frames_(std::move(send_frames)) {}

  /// Has the scheduled workers run, the WAL submitted and the frames sent, in that order, at the
  /// end of this loop iteration.
  void schedule_flush();
  void schedule_worker(BatchedWorker& worker) {
    if (ready_workers_.add_worker(worker)) schedule_flush();
  }
  /// Schedules `worker` after the next WAL write.
  void schedule_after_sync(BatchedWorker& worker);
  /// Schedules `worker` shortly, to retry PeerTransport::has_send_capacity.
  void schedule_send_retry(BatchedWorker& worker);
  /// Calls handle_hedge_timeout within `hedge_delay`.
  void schedule_hedge(BatchedWorker& worker);
  /// Runs `task` once the record at `position` is durable, but not inside this call.
  void run_when_durable(WalPosition position, Task task);
  size_t count_tasks_awaiting_sync() const { return tasks_awaiting_sync_.size(); }
  /// Passes `error` to `on_done`, unless that is null, after the current task.
  void defer_error(Error error, CompletionCallback on_done);

  void handle_wal_write();
  void handle_tick() { ++tick_count_; }
  /// The unit of the host's timeouts. See kTicksPerFailureTimeout.
  uint64_t get_tick_count() const { return tick_count_; }

 private:
  void flush_work();
  void schedule_workers(WorkerQueue& queue);

  EventLoop& loop_;
  WriteAheadLog& wal_;
  const Duration hedge_delay_;
  const std::function<void()> send_frames_;
  uint64_t tick_count_ = 0;
  bool is_flush_scheduled_ = false;
  WorkerQueue ready_workers_{0};
  WorkerQueue workers_awaiting_sync_{1};
  WorkerQueue workers_awaiting_send_capacity_{2};
  WorkerQueue workers_awaiting_hedge_{3};
  std::multimap<WalPosition, Task> tasks_awaiting_sync_;
};

}  // namespace nyala
