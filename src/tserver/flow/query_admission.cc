#include "tserver/flow/query_admission.h"

#include <algorithm>

namespace nyala {
namespace {

/// Ended jobs stay listed behind slow ones. At this count the list is a sufficient sample.
constexpr size_t kMaxTrackedJobCount = 4096;
constexpr Duration kAdmissionInterval = std::chrono::milliseconds(25);
constexpr double kInitialQueriesPerSecond = 200;
/// Admitted even during overload, so that reads which need no admission cannot starve the queries.
constexpr double kMinQueriesPerSecond = 2;
/// The changes of the rate per interval. On a starved server an admitted query shows as a slow job
/// up to a second later, so the rate rises slowly.
constexpr double kDecreaseFactor = 0.95;
constexpr double kIncreaseFactor = 1.02;
constexpr double kIncreaseStep = 0.5;

}  // namespace

void QueryAdmission::track_job(std::weak_ptr<const ReadJob> job) {
  count_slow_jobs();
  if (jobs_.size() == kMaxTrackedJobCount) return;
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
      // A heavy job that yields to lighter ones is not yet late.
      if (job->get_due_time() <= latest_start) ++slow_count;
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

void QueryAdmission::admit_query(std::weak_ptr<void> call_token, Task start_query) {
  if (!must_wait()) return start_query();
  metrics_.delayed_queries.Increment();
  if (waiting_queries_.empty()) {
    queries_per_second_ = kInitialQueriesPerSecond;
    admission_credit_ = 0;
    schedule_admission();
  }
  waiting_queries_.push_back({std::move(call_token), std::move(start_query)});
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
  std::erase_if(waiting_queries_, [](const auto& query) { return query.call_token.expired(); });
  const bool is_overloaded = count_slow_jobs() == kOverloadJobCount;
  queries_per_second_ = is_overloaded
                            ? std::max(kMinQueriesPerSecond, queries_per_second_ * kDecreaseFactor)
                            : (queries_per_second_ + kIncreaseStep) * kIncreaseFactor;
  admission_credit_ += (is_overloaded ? kMinQueriesPerSecond : queries_per_second_) *
                       convert_to_seconds(kAdmissionInterval);
  for (; admission_credit_ >= 1 && !waiting_queries_.empty(); --admission_credit_) {
    admit_oldest_query();
  }
  if (!waiting_queries_.empty()) schedule_admission();
}

}  // namespace nyala
