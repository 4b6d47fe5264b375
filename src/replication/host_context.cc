#include "replication/host_context.h"

#include <algorithm>

namespace nyala {
namespace {

constexpr Duration kSendRetryDelay = std::chrono::milliseconds(1);

}  // namespace

Result<std::unique_ptr<HostContext>> HostContext::open_context(
    Environment& environment, StateMachineFactory& factory, ReplicaHostOptions options,
    std::vector<RecoveredReplica>& replicas) {
  auto context = std::make_unique<HostContext>(environment, factory, std::move(options));
  WalReplay replay(context->options.on_logged_command);
  ASSIGN_OR_RETURN(context->wal,
                   WriteAheadLog::open_log(
                       environment,
                       {.directory = context->options.directory + "/wal",
                        .max_segment_bytes = round_to_blocks(context->options.max_segment_bytes),
                        .on_durable = std::bind_front(&HostContext::handle_wal_write, &*context),
                        .max_commit_delay = context->options.max_commit_delay,
                        .max_batch_bytes = context->options.max_peer_queue_bytes,
                        .reserve_bytes = context->options.wal_reserve_bytes},
                       std::bind_front(&WalReplay::replay_record, &replay)));
  RETURN_IF_ERROR(context->retired_tablets.load_ranges());
  replay.forget_dropped_replicas(context->retired_tablets);
  ASSIGN_OR_RETURN(replicas, replay.finish_replay());
  ASSIGN_OR_RETURN(
      ClockUpperBoundFile clock_upper_bound_file,
      ClockUpperBoundFile::open_file(environment.get_file_system(), context->options.directory));
  context->clock =
      std::make_unique<ServerClock>(context->loop, *context->wal, std::move(clock_upper_bound_file),
                                    replay.get_clock_upper_bound());
  return context;
}

HostContext::HostContext(Environment& environment, StateMachineFactory& factory,
                         ReplicaHostOptions options)
    : environment(environment),
      loop(environment.get_loop()),
      factory(factory),
      options(std::move(options)),
      disks(environment, this->options),
      retired_tablets(environment, this->options.directory),
      copy_throttle(this->options.min_copy_bytes_per_second,
                    this->options.max_copy_bytes_per_second),
      elections_won(get_counter(environment.get_metrics(), "nyala_raft_elections_won_total",
                                "Times that a replica on this server became leader.")),
      replica_failures(
          get_counter(environment.get_metrics(), "nyala_replica_failures_total",
                      "Times that a replica stopped or did not open because of an error.")),
      disk_moves(get_counter(environment.get_metrics(), "nyala_disk_moves_total",
                             "Replicas that were moved between the disks of this server.")) {}

void HostContext::attach_handler(PeerTransport::Handler& handler,
                                 std::function<void()> before_send) {
  transport = std::make_unique<PeerTransport>(environment, options, *clock, *wal, disks, handler);
  before_send_ = std::move(before_send);
}

void HostContext::schedule_flush() {
  if (!std::exchange(is_flush_scheduled_, true)) loop.defer_task([this] { flush_work(); });
}

void HostContext::schedule_worker(BatchedWorker& worker) {
  if (std::exchange(worker.is_scheduled_, true)) return;
  scheduled_workers_.push_back(&worker);
  schedule_flush();
}

void HostContext::flush_work() {
  // A worker may schedule workers, itself included.
  for (size_t index = 0; index < scheduled_workers_.size(); ++index) {
    BatchedWorker& worker = *scheduled_workers_[index];
    worker.is_scheduled_ = false;
    worker.process_work();
  }
  scheduled_workers_.clear();
  wal->submit_records();
  before_send_();
  transport->send_frames();
  is_flush_scheduled_ = false;
  if (!scheduled_workers_.empty()) schedule_flush();
}

void HostContext::schedule_hedge(BatchedWorker& worker) {
  if (std::exchange(worker.awaits_hedge_, true)) return;
  workers_awaiting_hedge_.push_back(&worker);
  if (workers_awaiting_hedge_.size() > 1) return;
  loop.start_timer(options.hedge_delay, [this] {
    for (BatchedWorker* waiting_worker : std::exchange(workers_awaiting_hedge_, {})) {
      waiting_worker->awaits_hedge_ = false;
      waiting_worker->handle_hedge_timeout();
    }
  });
}

void HostContext::schedule_after_sync(BatchedWorker& worker) {
  if (!std::exchange(worker.awaits_sync_, true)) workers_awaiting_sync_.push_back(&worker);
  schedule_flush();
}

void HostContext::run_when_durable(WalPosition position, Task task) {
  if (position < wal->get_durable_position()) return loop.defer_task(std::move(task));
  tasks_awaiting_sync_.emplace(position, std::move(task));
  schedule_flush();
}

void HostContext::defer_error(Error error, CompletionCallback on_done) {
  if (!on_done) return;
  loop.defer_task([error = std::move(error), on_done = std::move(on_done)]() mutable {
    on_done(std::unexpected(std::move(error)));
  });
}

void HostContext::handle_wal_write(Duration write_time) {
  if (options.on_wal_write) options.on_wal_write(wal->get_durable_position());
  copy_throttle.record_latency(CopyThrottle::Signal::kWalWrite, write_time);
  transport->record_wal_write(write_time);
  clock->record_wal_write(write_time);
  for (BatchedWorker* worker : workers_awaiting_sync_) {
    worker->awaits_sync_ = false;
    schedule_worker(*worker);
  }
  workers_awaiting_sync_.clear();
  while (!tasks_awaiting_sync_.empty() &&
         tasks_awaiting_sync_.begin()->first < wal->get_durable_position()) {
    tasks_awaiting_sync_.extract(tasks_awaiting_sync_.begin()).mapped()();
  }
  schedule_flush();
}

void HostContext::schedule_send_retry(BatchedWorker& worker) {
  if (std::exchange(worker.awaits_send_capacity_, true)) return;
  workers_awaiting_send_capacity_.push_back(&worker);
  if (workers_awaiting_send_capacity_.size() == 1) {
    loop.start_timer(kSendRetryDelay, [this] { retry_sends(); });
  }
}

void HostContext::retry_sends() {
  std::vector<BatchedWorker*> workers = std::exchange(workers_awaiting_send_capacity_, {});
  // The first worker may use all the capacity, so they take turns at being first.
  std::ranges::rotate(workers, workers.begin() + 1);
  for (BatchedWorker* worker : workers) {
    worker->awaits_send_capacity_ = false;
    schedule_worker(*worker);
  }
}

DirectoryId HostContext::draw_directory_id(bool is_system) {
  const uint64_t odd_value = environment.get_random().draw_uint64() | 1;
  return {is_system ? odd_value << kSystemDirectoryZeroBitCount : odd_value};
}

}  // namespace nyala
