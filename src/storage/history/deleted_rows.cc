#include "storage/history/deleted_rows.h"

#include <algorithm>

namespace nyala::storage {
namespace {

/// The key of an older row matters only to a transaction that has been open for longer.
constexpr Duration kMaxRowAge = std::chrono::hours(1);

}  // namespace

void DeletedRows::add_row(uint64_t key_hash, Timestamp insertion_time, Timestamp deletion_time) {
  if (insertion_time > horizon_) {
    Timestamp& known_time = insertion_times_[key_hash];
    keys_by_time_.erase({known_time, key_hash});
    known_time = insertion_time;
    keys_by_time_.emplace(insertion_time, key_hash);
  }
  while (!keys_by_time_.empty()) {
    const auto [oldest_time, oldest_hash] = *keys_by_time_.begin();
    if (keys_by_time_.size() <= kMaxKeyCount && oldest_time > horizon_ &&
        add_duration(oldest_time, kMaxRowAge) >= deletion_time) {
      break;
    }
    horizon_ = oldest_time;
    keys_by_time_.erase(keys_by_time_.begin());
    insertion_times_.erase(oldest_hash);
  }
  if (insertion_times_.empty()) insertion_times_.rehash(0);
  charge_.set_bytes((insertion_times_.capacity() + 2 * keys_by_time_.size()) *
                    sizeof(*keys_by_time_.begin()));
}

bool DeletedRows::was_inserted_after(uint64_t key_hash, Timestamp timestamp) const {
  const auto entry = insertion_times_.find(key_hash);
  return entry != insertion_times_.end() && entry->second > timestamp;
}

std::string DeletedRows::encode_rows() const {
  std::string encoded;
  ByteWriter writer(encoded);
  writer.write_varint(horizon_.value);
  for (const auto& [insertion_time, key_hash] : keys_by_time_) {
    writer.write_fixed(key_hash);
    writer.write_varint(insertion_time.value);
  }
  return encoded;
}

bool DeletedRows::decode_rows(std::string_view encoded) {
  if (encoded.empty()) return true;
  ByteReader reader(encoded);
  horizon_ = {reader.read_varint()};
  while (!reader.is_at_end() && !reader.has_failed()) {
    const auto key_hash = reader.read_fixed<uint64_t>();
    add_row(key_hash, {reader.read_varint()}, {});
  }
  return !reader.has_failed();
}

}  // namespace nyala::storage
