#include "client/routing/server_circuit_breaker.h"

#include <algorithm>
#include <functional>

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kFailureDuration = 2s;
constexpr Duration kMinSlownessDuration = 250ms;
constexpr Duration kMaxSlownessDuration = 4s;
/// Slowness within this time after an avoidance has the same cause.
constexpr Duration kRecurrenceInterval = 2s;
constexpr Duration kMinLateDuration = 1s;
/// Keeps the threads that share a circuit breaker from writing its cache line for each response.
constexpr Duration kTimelyScanResolution = 50ms;

static_assert(std::atomic<MonotonicTime>::is_always_lock_free);

}  // namespace

void ServerCircuitBreaker::expire_circuit_breaker(MonotonicTime now) {
  MonotonicTime end_time = end_time_;
  if (end_time < now - kRecurrenceInterval) {
    end_time_.compare_exchange_strong(end_time, MonotonicTime::min());
  }
}

void ServerCircuitBreaker::record_failure(MonotonicTime now) {
  end_time_ = std::max(end_time_.load(), now + kFailureDuration);
}

void ServerCircuitBreaker::record_slowness(MonotonicTime now) {
  if (is_avoided(now) || timely_scan_time_.load() > now - kMinLateDuration) return;
  const Duration doubled =
      end_time_.load() < now - kRecurrenceInterval ? 0s : 2 * slowness_duration_.load();
  const Duration duration = std::clamp(doubled, kMinSlownessDuration, kMaxSlownessDuration);
  slowness_duration_ = duration;
  end_time_ = now + duration;
}

void ServerCircuitBreaker::record_timely_scan(MonotonicTime now) {
  if (timely_scan_time_.load() < now - kTimelyScanResolution) timely_scan_time_ = now;
}

bool ServerCircuitBreaker::claim_poll(MonotonicTime now, Duration interval) {
  MonotonicTime poll_time = next_poll_time_;
  return poll_time <= now && next_poll_time_.compare_exchange_strong(poll_time, now + interval);
}

ServerCircuitBreaker* CircuitBreakerTable::find_or_add_server(std::string_view address) {
  const size_t hash = std::max<size_t>(std::hash<std::string_view>{}(address), 1);
  for (size_t step = 0; step < slots_.size(); ++step) {
    Slot& slot = slots_[(hash + step) % slots_.size()];
    size_t slot_hash = 0;
    if (slot.address_hash.compare_exchange_strong(slot_hash, hash) || slot_hash == hash) {
      return &slot.circuit_breaker;
    }
  }
  return nullptr;
}

}  // namespace nyala
