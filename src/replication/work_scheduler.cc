#include "replication/work_scheduler.h"

namespace nyala {
namespace {

constexpr Duration kSendRetryDelay = std::chrono::milliseconds(1);

}  // namespace

void WorkScheduler::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) loop_.defer_task([this] { flush_work(); });
}

void WorkScheduler::flush_work() {
  // A worker may schedule workers, itself included.
  while (!ready_workers_.is_empty()) {
    ready_workers_.drain_workers([](BatchedWorker& worker) { worker.process_work(); });
  }
  wal_.submit_records();
  send_frames_();
  is_flush_scheduled_ = false;
  if (!ready_workers_.is_empty()) schedule_flush();
}

void WorkScheduler::schedule_workers(WorkerQueue& queue) {
  queue.drain_workers([this](BatchedWorker& worker) { schedule_worker(worker); });
}

void WorkScheduler::schedule_after_sync(BatchedWorker& worker) {
  workers_awaiting_sync_.add_worker(worker);
  schedule_flush();
}

void WorkScheduler::schedule_send_retry(BatchedWorker& worker) {
  if (!workers_awaiting_send_capacity_.add_worker(worker)) return;
  loop_.start_timer(kSendRetryDelay, [this] {
    // The first worker may use all the capacity, so they take turns at being first.
    workers_awaiting_send_capacity_.rotate_workers();
    schedule_workers(workers_awaiting_send_capacity_);
  });
}

void WorkScheduler::schedule_hedge(BatchedWorker& worker) {
  if (!workers_awaiting_hedge_.add_worker(worker)) return;
  loop_.start_timer(hedge_delay_, [this] {
    workers_awaiting_hedge_.drain_workers(std::mem_fn(&BatchedWorker::handle_hedge_timeout));
  });
}

void WorkScheduler::run_when_durable(WalPosition position, Task task) {
  if (position < wal_.get_durable_position()) return loop_.defer_task(std::move(task));
  tasks_awaiting_sync_.emplace(position, std::move(task));
  schedule_flush();
}

void WorkScheduler::defer_error(Error error, CompletionCallback on_done) {
  if (!on_done) return;
  loop_.defer_task([error = std::move(error), on_done = std::move(on_done)]() mutable {
    on_done(std::unexpected(std::move(error)));
  });
}

void WorkScheduler::handle_wal_write() {
  schedule_workers(workers_awaiting_sync_);
  while (!tasks_awaiting_sync_.empty() &&
         tasks_awaiting_sync_.begin()->first < wal_.get_durable_position()) {
    tasks_awaiting_sync_.extract(tasks_awaiting_sync_.begin()).mapped()();
  }
  schedule_flush();
}

}  // namespace nyala
