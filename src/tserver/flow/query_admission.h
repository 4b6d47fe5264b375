// Makes queries wait before their snapshot is chosen while the server is overloaded.
#pragma once

#include <deque>
#include <memory>
#include <vector>

#include "tserver/read/read_job.h"

namespace nyala {

/// A scan reverts every write that is newer than its snapshot, so time in the executor's queue
/// makes it more expensive, which lengthens the queue. Waiting here, before the snapshot exists,
/// has no such feedback. Each job that ends admits the next query, so the server keeps working at
/// its capacity without an estimate of it. See journal/read-overload.md. Thread ownership: the
/// event loop.
class QueryAdmission {
 public:
  /// The server is overloaded while this many short jobs are each kSlowJobDuration past their
  /// due time.
  static constexpr size_t kOverloadJobCount = 4;
  static constexpr Duration kSlowJobDuration = std::chrono::milliseconds(100);
  /// Beyond this, the oldest query is admitted although the server is overloaded.
  static constexpr size_t kMaxWaitingCount = 4096;

  QueryAdmission(Environment& environment, TabletServerMetrics& metrics)
      : environment_(environment), metrics_(metrics) {}

  /// Call this for each job that starts.
  void track_job(std::weak_ptr<const ReadJob> job);
  /// Call this for each job that has ended.
  void handle_job_end();
  /// True if a new query has to wait.
  bool must_wait();
  /// Runs `start_query` at once unless must_wait, and otherwise later, in order of arrival.
  void admit_query(Task start_query);

 private:
  struct Load {
    size_t job_count = 0;
    bool is_overloaded = false;
  };

  /// Forgets the jobs that have ended, been cancelled or become long scans.
  Load measure_load();
  void admit_queries(size_t count);
  void start_progress_timer();
  /// Admits more queries with each interval in which no job did: an admitted query may be waiting
  /// for another server, or may read another replica.
  void ensure_progress();

  Environment& environment_;
  TabletServerMetrics& metrics_;
  std::vector<std::weak_ptr<const ReadJob>> jobs_;
  /// In order of arrival.
  std::deque<Task> waiting_queries_;
  bool has_timer_ = false;
  /// Since the timer started.
  bool has_admitted_ = false;
  size_t stalled_interval_count_ = 0;
};

}  // namespace nyala
