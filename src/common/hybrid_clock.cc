#include "common/hybrid_clock.h"

namespace nyala {

void HybridClock::set_peer_offsets(std::vector<Duration> peer_offsets,
                                   const ClockReading& reading) {
  if (peer_offsets.empty()) {
    median_offset_.reset();
    return;
  }
  peer_offsets.push_back(reading.get_offset());
  // The lower of two medians: a slow clock only delays expiry, but a fast one cannot be undone.
  const auto median = peer_offsets.begin() + (std::ssize(peer_offsets) - 1) / 2;
  std::ranges::nth_element(peer_offsets, median);
  median_offset_ = *median;
}

Timestamp HybridClock::get_physical_timestamp(const ClockReading& reading) const {
  Duration offset = reading.get_offset();
  if (median_offset_) {
    offset = std::clamp(offset, *median_offset_ - kMaxWallClockSkew,
                        *median_offset_ + kMaxWallClockSkew);
  }
  return add_duration({}, reading.monotonic_time.time_since_epoch() + offset);
}

}  // namespace nyala
