#include "client/scan/round_pacer.h"

namespace nyala::client_internal {
namespace {

/// A round costs the client up to half of this per server, and each server about 0.5 ms. See
/// journal/design/portal-loads.md.
constexpr Duration kIntervalPerServer = std::chrono::microseconds(160);
constexpr Duration kMaxInterval = std::chrono::milliseconds(10);
/// Once the running rounds have more calls, the interval grows in proportion to them, up to the
/// factor. With fewer, larger batches would delay their members by more than they save.
constexpr int64_t kCallsPerInterval = 240;
constexpr int64_t kMaxIntervalFactor = 8;
/// A smaller change of the next start is not worth a new timer.
constexpr Duration kMinAdvance = std::chrono::microseconds(100);

}  // namespace

std::shared_ptr<RoundPacer::StartCallback> RoundPacer::join_next_round(StartCallback on_start) {
  auto waiter = std::make_shared<StartCallback>(std::move(on_start));
  waiters_.push_back(waiter);
  schedule_round();
  return waiter;
}

void RoundPacer::schedule_round() {
  if (waiters_.empty() || is_start_deferred_) return;
  const auto server_count = static_cast<int64_t>(servers_.get_server_count());
  const Duration interval = std::min(kIntervalPerServer * server_count, kMaxInterval);
  const int64_t call_count = std::clamp(static_cast<int64_t>(running_count_) * server_count,
                                        kCallsPerInterval, kCallsPerInterval * kMaxIntervalFactor);
  const MonotonicTime start_time = last_start_time_ + interval * call_count / kCallsPerInterval;
  const Duration delay = start_time - scheduler_.get_time();
  if (last_round_.expired() || delay <= Duration()) {
    is_start_deferred_ = true;
    timer_.cancel_timer();
    scheduler_.get_loop().defer_task(lifetime_.guard_callback([this] { start_round(); }));
  } else if (!timer_.is_pending() || start_time + kMinAdvance < timer_.get_deadline()) {
    timer_.start_timer(delay, [this] { start_round(); });
  }
}

void RoundPacer::start_round() {
  is_start_deferred_ = false;
  last_start_time_ = scheduler_.get_time();
  ++running_count_;
  const RoundHandle round(this, lifetime_.guard_callback([this](void*) {
    --running_count_;
    schedule_round();
  }));
  last_round_ = round;
  for (const std::weak_ptr<StartCallback>& waiter : std::exchange(waiters_, {})) {
    if (const std::shared_ptr<StartCallback> on_start = waiter.lock()) (*on_start)(round);
  }
}

}  // namespace nyala::client_internal
