#include "common/hybrid_clock.h"

#include <utility>

namespace nyala {
namespace {

/// A fast clock shortens lifetimes, and a slow one only delays cleanup.
constexpr int kForwardSlewDivisor = 100;
constexpr int kBackwardSlewDivisor = 10;

Duration compute_offset(Timestamp timestamp, const ClockReading& reading) {
  return ClockReading{get_physical_time(timestamp), reading.monotonic_time}.get_offset();
}

}  // namespace

void HybridClock::observe_timestamp(Timestamp timestamp, const ClockReading& reading) {
  if (timestamp <= last_timestamp_) return;
  if (offset_ && timestamp > add_duration(peek_timestamp(reading), kMaxLead)) ++step_count_;
  last_timestamp_ = timestamp;
  if (offset_) set_offset(*offset_, reading);
}

void HybridClock::synchronize_with_peer(Timestamp peer_time, Duration max_delay,
                                        const ClockReading& reading) {
  if (offset_) return;
  // The peer may stand at a timestamp that is ahead of its physical time.
  const Duration peer_offset = compute_offset(peer_time, reading);
  const Duration target = get_target_offset(reading);
  const bool is_plausible = target >= peer_offset - kMaxLead && target <= peer_offset + max_delay;
  set_offset(is_plausible ? target : peer_offset, reading);
}

void HybridClock::set_peer_offsets(std::vector<Duration> peer_offsets,
                                   const ClockReading& reading) {
  median_offset_.reset();
  if (!peer_offsets.empty()) {
    peer_offsets.push_back(reading.get_offset());
    // The lower of two medians: a slow clock only delays expiry, but a fast one cannot be undone.
    const auto median = peer_offsets.begin() + (std::ssize(peer_offsets) - 1) / 2;
    std::ranges::nth_element(peer_offsets, median);
    median_offset_ = *median;
  }
  slew_offset(reading);
}

void HybridClock::slew_offset(const ClockReading& reading) {
  const Duration elapsed =
      reading.monotonic_time - std::exchange(slew_time_, reading.monotonic_time);
  forward_credit_ = std::min(forward_credit_ + elapsed / kForwardSlewDivisor, kMaxSlewBurst);
  backward_credit_ = std::min(backward_credit_ + elapsed / kBackwardSlewDivisor, kMaxSlewBurst);
  if (!offset_) return;
  const Duration change =
      std::clamp(get_target_offset(reading) - *offset_, -backward_credit_, forward_credit_);
  (change > Duration() ? forward_credit_ : backward_credit_) -= std::chrono::abs(change);
  set_offset(*offset_ + change, reading);
}

void HybridClock::set_offset(Duration offset, const ClockReading& reading) {
  const Duration last_offset = compute_offset(last_timestamp_, reading);
  offset_ = last_offset > offset + kMaxLead ? last_offset : offset;
}

Duration HybridClock::get_target_offset(const ClockReading& reading) const {
  if (!median_offset_) return reading.get_offset();
  return std::clamp(reading.get_offset(), *median_offset_ - kMaxWallClockSkew,
                    *median_offset_ + kMaxWallClockSkew);
}

Timestamp HybridClock::get_physical_timestamp(const ClockReading& reading) const {
  return add_duration({}, reading.monotonic_time.time_since_epoch() +
                              (offset_ ? *offset_ : get_target_offset(reading)));
}

}  // namespace nyala
