// Makes queries wait before their snapshot is chosen while the server is overloaded.
#pragma once

#include <deque>
#include <list>
#include <memory>

#include "tserver/read/read_job.h"

namespace nyala {

/// A scan reverts every write that is newer than its snapshot, so time in the executor's queue
/// makes it more expensive, which lengthens the queue. Waiting here, before the snapshot exists,
/// has no such feedback. See journal/design/read-overload.md. Thread ownership: the event loop.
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
  /// True if a new query has to wait.
  bool must_wait();
  /// Runs `start_query` at once unless must_wait, and otherwise later, in order of arrival.
  /// Drops it if `call_token` expires first.
  void admit_query(std::weak_ptr<void> call_token, Task start_query);

 private:
  struct TrackedJob {
    MonotonicTime start_time;
    std::weak_ptr<const ReadJob> job;
  };

  struct WaitingQuery {
    std::weak_ptr<void> call_token;
    Task start_query;
  };

  /// Stops at kOverloadJobCount. Forgets the older jobs that have ended, been cancelled or become
  /// long scans.
  size_t count_slow_jobs();
  void admit_oldest_query();
  void schedule_admission();
  void admit_waiting_queries();

  Environment& environment_;
  TabletServerMetrics& metrics_;
  /// Both are ordered by time.
  std::list<TrackedJob> jobs_;
  std::deque<WaitingQuery> waiting_queries_;
  /// Falls during overload and rises otherwise, while queries wait.
  double queries_per_second_ = 0;
  /// The fraction of a query that the previous intervals have left over.
  double admission_credit_ = 0;
};

}  // namespace nyala
