#include "storage/write/tombstone_clock.h"

#include <algorithm>

namespace nyala {

bool TombstoneClock::skip_interval(Timestamp start, Timestamp end) {
  // A leader reports no smaller step.
  constexpr Duration kMinStep = std::chrono::seconds(1);
  if (!intervals_.empty() && intervals_.back().end >= start) {
    intervals_.back().end = end;
  } else if (start && end > add_duration(start, kMinStep)) {
    intervals_.push_back({start, end});
  } else {
    return false;
  }
  return true;
}

TombstoneClock::Mapping TombstoneClock::compute_mapping(Timestamp timestamp,
                                                        Duration retention) const {
  size_t count = intervals_.size();
  for (; count > 0; --count) {
    const auto [start, end] = intervals_[count - 1];
    if (timestamp >= add_duration(end, retention)) break;
    timestamp.value -= std::clamp(timestamp, start, end).value - start.value;
  }
  return {timestamp, count};
}

Timestamp TombstoneClock::map_timestamp(Timestamp timestamp, Duration retention) const {
  return compute_mapping(timestamp, retention).timestamp;
}

void TombstoneClock::remove_expired_intervals(Timestamp horizon, Duration retention) {
  const auto count = static_cast<ptrdiff_t>(compute_mapping(horizon, retention).expired_count);
  intervals_.erase(intervals_.begin(), intervals_.begin() + count);
}

void TombstoneClock::write_clock(ByteWriter& writer) const {
  writer.write_varint(intervals_.size());
  for (const auto [start, end] : intervals_) {
    writer.write_fixed(start);
    writer.write_fixed(end);
  }
}

TombstoneClock TombstoneClock::read_clock(ByteReader& reader) {
  TombstoneClock clock;
  clock.intervals_.resize(reader.read_count());
  for (auto& [start, end] : clock.intervals_) {
    start = reader.read_fixed<Timestamp>();
    end = reader.read_fixed<Timestamp>();
  }
  return clock;
}

}  // namespace nyala
