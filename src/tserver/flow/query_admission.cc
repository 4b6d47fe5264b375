#include "tserver/flow/query_admission.h"

#include <algorithm>

namespace nyala {
namespace {

/// Bounds the work of measure_load. The oldest jobs are a sufficient sample.
constexpr size_t kMaxTrackedJobCount = 256;
/// Admissions keep the running jobs per thread between this and twice this.
constexpr size_t kJobsPerThread = 3;
constexpr Duration kProgressInterval = std::chrono::milliseconds(100);
/// During overload one query is admitted in this many intervals, so that reads which need no
/// admission cannot starve the queries.
constexpr size_t kIntervalsPerOverloadedQuery = 5;

}  // namespace

void QueryAdmission::track_job(std::weak_ptr<const ReadJob> job) {
  if (jobs_.size() < kMaxTrackedJobCount) jobs_.push_back(std::move(job));
}

void QueryAdmission::handle_job_end() {
  const Load load = measure_load();
  if (load.is_overloaded) return;
  const size_t min_job_count = kJobsPerThread * environment_.get_executor().get_thread_count();
  if (load.job_count < 2 * min_job_count) admit_queries(load.job_count < min_job_count ? 2 : 1);
}

QueryAdmission::Load QueryAdmission::measure_load() {
  if (jobs_.empty()) return {};
  const MonotonicTime latest_due_time =
      environment_.get_loop().get_monotonic_time() - kSlowJobDuration;
  size_t slow_count = 0;
  std::erase_if(jobs_, [&](const std::weak_ptr<const ReadJob>& tracked) {
    const std::shared_ptr<const ReadJob> job = tracked.lock();
    if (!job || job->is_cancelled() || job->get_priority() != TaskPriority::kShortScan) return true;
    // A heavy job that yields to lighter ones is not yet late.
    slow_count += job->get_due_time() <= latest_due_time;
    return false;
  });
  return {.job_count = jobs_.size(), .is_overloaded = slow_count >= kOverloadJobCount};
}

bool QueryAdmission::must_wait() {
  return !waiting_queries_.empty() || measure_load().is_overloaded ||
         environment_.should_inject_fault("tserver.query_overload");
}

void QueryAdmission::admit_query(Task start_query) {
  if (!must_wait()) return start_query();
  metrics_.delayed_queries.Increment();
  waiting_queries_.push_back(std::move(start_query));
  if (waiting_queries_.size() > kMaxWaitingCount) admit_queries(1);
  if (!std::exchange(has_timer_, true)) start_progress_timer();
}

void QueryAdmission::admit_queries(size_t count) {
  for (; count > 0 && !waiting_queries_.empty(); --count) {
    Task start_query = std::move(waiting_queries_.front());
    waiting_queries_.pop_front();
    has_admitted_ = true;
    start_query();
  }
}

void QueryAdmission::start_progress_timer() {
  has_admitted_ = false;
  environment_.get_loop().start_timer(kProgressInterval, [this] { ensure_progress(); });
}

void QueryAdmission::ensure_progress() {
  stalled_interval_count_ = has_admitted_ ? 0 : stalled_interval_count_ + 1;
  if (!measure_load().is_overloaded) {
    admit_queries(stalled_interval_count_);
  } else if (stalled_interval_count_ >= kIntervalsPerOverloadedQuery) {
    stalled_interval_count_ = 0;
    admit_queries(1);
  }
  if (!waiting_queries_.empty()) return start_progress_timer();
  has_timer_ = false;
  stalled_interval_count_ = 0;
}

}  // namespace nyala
