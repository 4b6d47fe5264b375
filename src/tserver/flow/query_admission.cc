#include "tserver/flow/query_admission.h"

#include <algorithm>
#include <cmath>

namespace nyala {
namespace {

/// An admitted query needs about this long to fetch its snapshot and return as a scan. After that,
/// each tick without the end of a scan admits one query more than the previous one.
constexpr size_t kRoundTripTickCount = 4;

double divide_durations(Duration dividend, Duration divisor) {
  return static_cast<double>(dividend.count()) / static_cast<double>(divisor.count());
}

}  // namespace

double QueryAdmission::get_recent_scan_count(MonotonicTime now) const {
  if (recent_scan_count_ == 0) return 0;
  return recent_scan_count_ * std::exp(-divide_durations(now - last_scan_time_, kMaxWait));
}

Result<void> QueryAdmission::check_queue_length(Duration timeout, MonotonicTime now) const {
  const Duration max_wait = std::min(timeout, kMaxWait);
  const double scan_count = get_recent_scan_count(now) * divide_durations(max_wait, kMaxWait);
  const size_t max_length =
      std::clamp(static_cast<size_t>(scan_count), kMinRejectingLength, kMaxWaitingCount);
  if (waiting_queries_.size() < max_length) return {};
  return make_error(ErrorCode::kResourceExhausted,
                    "the server is overloaded, retry later: waiting_queries={} max_wait_ms={}",
                    waiting_queries_.size(), max_wait / std::chrono::milliseconds(1));
}

void QueryAdmission::add_query(std::weak_ptr<void> call_token,
                               std::move_only_function<void()> start_query) {
  if (waiting_queries_.empty()) stalled_tick_count_ = idle_tick_count_ = 0;
  waiting_queries_.push_back({std::move(call_token), std::move(start_query)});
  if (waiting_queries_.size() > kMaxWaitingCount) admit_queries(1);
}

void QueryAdmission::handle_scan_end(ScanLoad load, MonotonicTime now) {
  recent_scan_count_ = get_recent_scan_count(now) + 1;
  last_scan_time_ = now;
  idle_tick_count_ = 0;
  if (load != ScanLoad::kOverloaded) admit_queries(load == ScanLoad::kOnTime ? 2 : 1);
}

// An admitted query may never return as a scan: another server rejects it, or its client cancels
// it.
void QueryAdmission::handle_tick(ScanLoad load) {
  std::erase_if(waiting_queries_, [](const auto& query) { return query.call_token.expired(); });
  ++stalled_tick_count_;
  idle_tick_count_ = load == ScanLoad::kOnTime ? idle_tick_count_ + 1 : 0;
  if (load == ScanLoad::kOnTime) {
    admit_queries(1 + idle_tick_count_ - std::min(idle_tick_count_, kRoundTripTickCount));
  } else if (stalled_tick_count_ * kTickInterval >= kOverloadInterval) {
    admit_queries(1);
  }
}

void QueryAdmission::admit_queries(size_t count) {
  while (count > 0 && !waiting_queries_.empty()) {
    WaitingQuery query = std::move(waiting_queries_.front());
    waiting_queries_.pop_front();
    if (query.call_token.expired()) continue;
    --count;
    stalled_tick_count_ = 0;
    query.start_query();
  }
}

}  // namespace nyala
