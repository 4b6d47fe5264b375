// Runs the flushes and compactions that maintenance_policy.h chooses.
#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <vector>

#include "tserver/flow/flow_controller.h"
#include "tserver/maintenance/maintenance_policy.h"
#include "tserver/maintenance/maintenance_ranking.h"
#include "tserver/tablet_registry.h"

namespace nyala {

/// One flush runs at a time unless flushes are urgent, which spreads them even when the log asks
/// for all at once. Compactions have slots of their own, so a long one never delays a flush of
/// another tablet. A poll ranks all tablets, and the end of an operation examines only the first of
/// that ranking. Thread ownership: the event loop.
class MaintenanceScheduler {
 public:
  MaintenanceScheduler(Environment& environment, const StorageContext& storage,
                       TabletRegistry& registry, TabletServerMetrics& metrics,
                       const MaintenanceOptions& options);

  /// Starts the operations that are due, and advances the log time of idle tablets. Call it every
  /// MaintenanceOptions::poll_interval, with the hybrid clock.
  Backlog poll_tablets(Timestamp now);
  /// Starts flushes at the end of this event loop iteration, if a slot is free.
  void handle_write_pressure();
  /// See TabletOwner::request_split.
  bool request_split();
  /// Makes the next choice rank all tablets. Call it when the write buffers have changed much.
  void expire_ranking() { is_ranking_expired_ = true; }
  /// True from a flush that failed with kDiskFull until one succeeds or none is needed.
  bool is_disk_full() const { return is_disk_full_; }
  /// Includes the memory that a flush has released and the rate limit still withholds.
  double get_buffer_pressure() const;

 private:
  struct TabletSchedule {
    double jitter_factor = 1;
    std::optional<MonotonicTime> first_unflushed_time;
    MonotonicTime next_cleanup_time;
    bool is_advancing_time = false;
    /// Of its flushes and of its compactions, since the last that succeeded.
    size_t flush_io_error_count = 0;
    size_t compaction_io_error_count = 0;
    /// The commit index at the last polls, oldest first.
    std::array<LogIndex, 4> commit_indexes;
  };

  /// What the last flush has released. Under a rate limit, writers get that gradually, over the
  /// time until the next operation may start.
  struct FlushRelease {
    size_t buffer_bytes = 0;
    uint64_t unflushed_bytes = 0;
    MonotonicTime time;
  };

  TabletSchedule& get_schedule(TabletId tablet_id);
  double draw_jitter_factor();
  MaintenanceCandidate make_candidate(const Tablet& tablet, MonotonicTime now);
  /// Returns true while the bytes written so far exceed MaintenanceOptions::max_bytes_per_second.
  bool is_rate_limited(MonotonicTime now);
  /// Returns the share of last_release_ that writers do not get yet.
  double get_withheld_share() const;
  size_t get_withheld_buffer_bytes() const;
  void rank_tablets(MonotonicTime now);
  /// Adds the tablet to the ranking if it has no operation in progress.
  void rank_tablet(const Tablet* tablet, MonotonicTime now);
  bool may_compact(MonotonicTime now) const {
    return !flush_retry_time_ && now >= compaction_retry_time_;
  }
  void start_operations();
  /// Calls start_operations at the end of this event loop iteration.
  void defer_operations();
  /// Calls start_operations after the end of an operation on `tablet_id`.
  void continue_operations(TabletId tablet_id);
  void start_flush(Tablet& tablet, bool is_urgent);
  void start_compaction(Tablet& tablet);
  /// Fails the replica if `result` is one of too many consecutive I/O errors.
  void count_io_errors(TabletId tablet_id, const Result<void>& result, size_t& error_count);
  void add_to_backlog(const Tablet& tablet, const StoreStatus& status, Backlog& backlog);
  void advance_idle_time(Tablet& tablet, const StoreStatus& status, Timestamp now);

  Environment& environment_;
  const StorageContext& storage_;
  TabletRegistry& registry_;
  TabletServerMetrics& metrics_;
  const MaintenanceOptions options_;
  const size_t max_flush_count_;
  const size_t max_compaction_count_;

  absl::btree_map<TabletId, TabletSchedule> schedules_;
  MaintenanceRanking ranking_;
  bool is_ranking_expired_ = true;
  size_t running_flush_count_ = 0;
  /// Of the tablets of those flushes, when each started.
  size_t flushing_buffer_bytes_ = 0;
  size_t running_compaction_count_ = 0;
  bool is_start_deferred_ = false;
  bool is_disk_full_ = false;
  /// After a resource error, the operation is not tried again before this time.
  std::optional<MonotonicTime> flush_retry_time_;
  MonotonicTime compaction_retry_time_;
  /// At the rate limit, the first charged_bytes_ would be written by rate_limit_time_.
  uint64_t charged_bytes_ = 0;
  MonotonicTime rate_limit_time_;
  FlushRelease last_release_;
};

}  // namespace nyala
