// What the replicas of one host share, and the loop that batches their work.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "replication/copy/copy_throttle.h"
#include "replication/disk/replica_disks.h"
#include "replication/peer/peer_transport.h"

namespace nyala {

/// Something whose work is done once per loop iteration, however many events it had.
class BatchedWorker {
 public:
  virtual void process_work() = 0;
  virtual void handle_hedge_timeout() = 0;

 protected:
  ~BatchedWorker() = default;
  /// True while the HostContext holds a pointer to this worker.
  bool is_queued() const {
    return is_scheduled_ || awaits_sync_ || awaits_send_capacity_ || awaits_hedge_;
  }

 private:
  friend class HostContext;
  bool is_scheduled_ = false;
  bool awaits_sync_ = false;
  bool awaits_send_capacity_ = false;
  bool awaits_hedge_ = false;
};

/// Thread ownership: the event loop. A worker must not be destroyed before it while it is queued.
class HostContext {
 public:
  /// Recovers the WAL into `replicas`. The errors are those of ReplicaHost::open_host.
  static Result<std::unique_ptr<HostContext>> open_context(Environment& environment,
                                                           StateMachineFactory& factory,
                                                           ReplicaHostOptions options,
                                                           std::vector<RecoveredReplica>& replicas);

  HostContext(Environment& environment, StateMachineFactory& factory, ReplicaHostOptions options);

  /// Creates the transport. `before_send` runs in each flush, after the workers.
  void attach_handler(PeerTransport::Handler& handler, std::function<void()> before_send);

  /// Has the scheduled workers run, the WAL submitted and the frames sent, in that order, at the
  /// end of this loop iteration.
  void schedule_flush();
  void schedule_worker(BatchedWorker& worker);
  /// Schedules `worker` after the next WAL write.
  void schedule_after_sync(BatchedWorker& worker);
  /// Schedules `worker` shortly, to retry PeerTransport::has_send_capacity or a replay.
  void schedule_send_retry(BatchedWorker& worker);
  /// Calls handle_hedge_timeout within ReplicaHostOptions::hedge_delay.
  void schedule_hedge(BatchedWorker& worker);
  /// Runs `task` once the record at `position` is durable, but not inside this call.
  void run_when_durable(WalPosition position, Task task);
  size_t count_tasks_awaiting_sync() const { return tasks_awaiting_sync_.size(); }
  /// Passes `error` to `on_done`, unless that is null, after the current task.
  void defer_error(Error error, CompletionCallback on_done);
  /// Runs `work` on the executor, and then `on_done` with its result on the event loop.
  template <class Work, class Callback>
  void run_blocking(TaskPriority priority, Work work, Callback on_done) {
    environment.get_executor().submit_task(
        priority, [this, work = std::move(work), on_done = std::move(on_done)]() mutable {
          loop.post_task([result = work(), on_done = std::move(on_done)]() mutable {
            on_done(std::move(result));
          });
        });
  }

  DirectoryId draw_directory_id(bool is_system);
  void raise_entry_timestamp_floor(Timestamp timestamp) {
    clock->observe_timestamp(timestamp);
    entry_timestamp_floor = std::max(entry_timestamp_floor, timestamp);
  }
  bool is_disk_full() const { return is_storage_full || wal->is_disk_full(); }
  Duration get_tick_period() const { return options.failure_timeout / kTicksPerFailureTimeout; }

  Environment& environment;
  EventLoop& loop;
  StateMachineFactory& factory;
  const ReplicaHostOptions options;
  ReplicaDisks disks;
  std::unique_ptr<WriteAheadLog> wal;
  std::unique_ptr<ServerClock> clock;
  std::unique_ptr<PeerTransport> transport;
  RetiredTablets retired_tablets;
  CopyThrottle copy_throttle;
  prometheus::Counter& elections_won;
  prometheus::Counter& replica_failures;
  prometheus::Counter& disk_moves;

  uint64_t tick_count = 0;
  /// The host is shutting down, and its replicas no longer campaign.
  bool is_resigning = false;
  bool is_storage_full = false;
  /// The spill files have room for the entries of members that have been down for minutes.
  bool has_spare_spill_space = true;
  /// The consecutive ticks at which nothing has kept this host from leading.
  uint64_t stable_tick_count = 0;
  /// The leaderships that this host may still give up in this tick because of its capacity.
  size_t excess_leader_count = 0;
  size_t leader_capacity = 1;
  /// See ReplicaHost::record_master_contact.
  bool is_isolated_from_masters = false;
  /// See ReplicaHost::set_time_source. May be null.
  std::function<bool(TabletId)> request_cluster_time;
  /// Every later entry of this server is stamped above the first. Both are at most the clock.
  Timestamp entry_timestamp_floor;
  Timestamp max_entry_timestamp;
  /// A configuration has changed, so the set of peers may have.
  bool are_members_changed = false;
  /// Of the groups that this server led at the last tick, the number in which each peer votes.
  absl::flat_hash_map<ServerId, uint32_t> followed_group_counts;
  /// For each peer, the running reads of entries from the WAL that will be sent to it.
  absl::flat_hash_map<ServerId, size_t> peer_fetch_counts;
  // Sums over the replicas.
  size_t cached_bytes = 0;
  size_t proposed_bytes = 0;
  size_t applying_bytes = 0;
  size_t stored_entry_count = 0;
  /// One for each replica that applies entries from the WAL or waits to, in order of arrival.
  std::set<uint64_t> replay_tickets;
  /// The decaying maximum of the sizes of WAL reads. One entry can have many megabytes, which only
  /// its read shows.
  size_t recent_fetch_bytes = 32 << 20;
  /// It does not decay before this, so that the small reads between large ones leave it as it is.
  MonotonicTime fetch_decay_time;
  /// When the last large entry from a WAL read was sent to a peer.
  std::optional<MonotonicTime> large_send_time;
  /// Scratch space, to avoid an allocation per entry.
  std::string record_prefix;
  std::vector<LogEntry> delivered_entries;

 private:
  void flush_work();
  void handle_wal_write(Duration write_time);
  void retry_sends();

  std::function<void()> before_send_;
  bool is_flush_scheduled_ = false;
  std::vector<BatchedWorker*> scheduled_workers_;
  std::vector<BatchedWorker*> workers_awaiting_sync_;
  std::vector<BatchedWorker*> workers_awaiting_send_capacity_;
  std::vector<BatchedWorker*> workers_awaiting_hedge_;
  std::multimap<WalPosition, Task> tasks_awaiting_sync_;
};

}  // namespace nyala
