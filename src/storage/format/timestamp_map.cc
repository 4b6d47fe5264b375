#include "storage/format/timestamp_map.h"

namespace nyala::storage {

void TimestampMap::add_shift(Shift shift) {
  if (!shifts_.empty() && shifts_.back().timestamp == shift.timestamp) shifts_.pop_back();
  shifts_.push_back(shift);
}

Timestamp TimestampMap::map_timestamp(Timestamp timestamp) const {
  const auto later = std::ranges::upper_bound(shifts_, timestamp, {}, &Shift::timestamp);
  return later == shifts_.begin() ? timestamp : std::max(timestamp, later[-1].store_timestamp);
}

TimestampSet TimestampMap::map_timestamps(const TimestampSet& timestamps) const {
  TimestampSet mapped{.horizon = map_timestamp(timestamps.horizon)};
  for (const Timestamp timestamp : timestamps.earlier_timestamps) {
    mapped.add_timestamp(map_timestamp(timestamp));
  }
  return mapped;
}

void TimestampMap::discard_shifts(const TimestampSet& servable, Timestamp saved_time) {
  std::erase_if(shifts_, [&](const Shift& shift) {
    return shift.store_timestamp <= saved_time &&
           !servable.overlaps_interval(shift.timestamp, shift.store_timestamp);
  });
}

void TimestampMap::write_map(ByteWriter& writer) const {
  writer.write_varint(log_time_.value);
  writer.write_varint(shifts_.size());
  for (const Shift& shift : shifts_) {
    writer.write_varint(shift.timestamp.value);
    writer.write_varint(shift.store_timestamp.value);
  }
}

TimestampMap TimestampMap::read_map(ByteReader& reader) {
  TimestampMap map;
  map.log_time_ = {reader.read_varint()};
  map.shifts_.resize(reader.read_count());
  for (Shift& shift : map.shifts_) shift = {{reader.read_varint()}, {reader.read_varint()}};
  return map;
}

}  // namespace nyala::storage
