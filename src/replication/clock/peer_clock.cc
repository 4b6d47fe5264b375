#include "replication/clock/peer_clock.h"

#include <algorithm>

namespace nyala {
namespace {

using namespace std::chrono_literals;
using std::chrono::microseconds;

constexpr microseconds kMaxWallTime = get_physical_time(kMaxTimestamp) / 2;
/// Outside this range, the echo is that of another process. A short round trip can be negative,
/// because the two monotonic clocks differ in rate.
constexpr microseconds kMinRoundTrip = -10ms;
constexpr microseconds kMaxRoundTrip = 24h;

uint64_t count_monotonic_microseconds(const ClockReading& reading) {
  return reading.monotonic_time.time_since_epoch() / 1us;
}

}  // namespace

ClockSample PeerClock::make_sample(const ClockReading& now, uint64_t origin) const {
  const uint64_t time = count_monotonic_microseconds(now);
  return {now.wall_time.count(), origin + time, echo_origin_ + time};
}

std::optional<Duration> PeerClock::observe_sample(const ClockSample& sample,
                                                  const ClockReading& now, uint64_t origin) {
  const uint64_t time = count_monotonic_microseconds(now);
  echo_origin_ = sample.send_time - time;
  const microseconds round_trip(static_cast<int64_t>(origin + time - sample.echoed_time));
  if (round_trip < kMinRoundTrip || round_trip > kMaxRoundTrip) return std::nullopt;
  const Duration max_delay = std::max(round_trip, 0us);
  const int64_t wall_time = sample.wall_time;
  const Duration min_offset =
      ClockReading{std::clamp(microseconds(wall_time), 0us, kMaxWallTime), now.monotonic_time}
          .get_offset();
  offset_ = std::clamp(offset_.value_or(now.get_offset()), min_offset, min_offset + max_delay);
  return max_delay;
}

}  // namespace nyala
