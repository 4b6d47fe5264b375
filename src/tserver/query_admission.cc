#include "tserver/query_admission.h"

namespace nyala {
namespace {

/// An admitted query's scan arrives a round trip later and counts as slow only after
/// kSlowJobDuration, so admission has to be gradual.
constexpr Duration kAdmissionInterval = std::chrono::milliseconds(25);

}  // namespace

void QueryAdmission::track_job(std::weak_ptr<const ReadJob> job) {
  count_slow_jobs();
  jobs_.emplace_back(environment_.get_loop().get_monotonic_time(), std::move(job));
}

size_t QueryAdmission::count_slow_jobs() {
  const MonotonicTime latest_start =
      environment_.get_loop().get_monotonic_time() - kSlowJobDuration;
  size_t slow_count = 0;
  for (auto entry = jobs_.begin(); entry != jobs_.end() && entry->start_time <= latest_start &&
                                   slow_count < kOverloadJobCount;) {
    const std::shared_ptr<const ReadJob> job = entry->job.lock();
    if (job && !job->is_cancelled() && job->get_priority() == TaskPriority::kShortScan) {
      ++slow_count;
      ++entry;
    } else {
      entry = jobs_.erase(entry);
    }
  }
  return slow_count;
}

bool QueryAdmission::must_wait() {
  return !waiting_queries_.empty() || count_slow_jobs() == kOverloadJobCount ||
         environment_.should_inject_fault("tserver.query_overload");
}

void QueryAdmission::admit_query(Task start_query) {
  if (!must_wait()) return start_query();
  metrics_.delayed_queries.Increment();
  if (waiting_queries_.empty()) {
    batch_size_ = 0;
    schedule_admission();
  }
  waiting_queries_.emplace_back(environment_.get_loop().get_monotonic_time(),
                                std::move(start_query));
  if (waiting_queries_.size() > kMaxWaitingCount) admit_oldest_query();
}

void QueryAdmission::admit_oldest_query() {
  Task start_query = std::move(waiting_queries_.front().start_query);
  waiting_queries_.pop_front();
  start_query();
}

void QueryAdmission::schedule_admission() {
  environment_.get_loop().start_timer(kAdmissionInterval, [this] { admit_waiting_queries(); });
}

void QueryAdmission::admit_waiting_queries() {
  batch_size_ = count_slow_jobs() == kOverloadJobCount ? 0 : batch_size_ + 1;
  const MonotonicTime latest_arrival = environment_.get_loop().get_monotonic_time() - kMaxWait;
  for (size_t count = 0; !waiting_queries_.empty(); ++count) {
    if (count >= batch_size_ && waiting_queries_.front().arrival_time > latest_arrival) {
      return schedule_admission();
    }
    admit_oldest_query();
  }
}

}  // namespace nyala
