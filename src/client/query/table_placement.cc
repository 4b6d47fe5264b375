#include "client/query/table_placement.h"

#include <algorithm>

namespace nyala::client_internal {

HashInterval get_hash_interval(const PartitionSchema& schema, const Partition& partition) {
  // The position of a key is its 32-bit hash times the bucket count.
  const auto find_first_hash = [&](uint64_t position) {
    return (position + schema.bucket_count - 1) / schema.bucket_count;
  };
  const uint64_t bucket_position = uint64_t{partition.bucket} << 32;
  return {find_first_hash(bucket_position + partition.subbucket.get_first_offset()),
          find_first_hash(bucket_position + partition.subbucket.get_last_offset() + 1)};
}

bool has_common_hashes(const ServerShare& left, const ServerShare& right) {
  auto left_interval = left.intervals.begin();
  auto right_interval = right.intervals.begin();
  while (left_interval != left.intervals.end() && right_interval != right.intervals.end()) {
    if (left_interval->end <= right_interval->first) {
      ++left_interval;
    } else if (right_interval->end <= left_interval->first) {
      ++right_interval;
    } else {
      return true;
    }
  }
  return false;
}

bool TablePlacement::has_disjoint_shares() const {
  std::vector<std::pair<HashInterval, ServerIndex>> intervals;
  for (const auto& [server, share] : shares) {
    for (const HashInterval& interval : share.intervals) intervals.emplace_back(interval, server);
  }
  std::ranges::sort(intervals);
  uint64_t covered_end = 0;
  ServerIndex covering_server = 0;
  for (const auto& [interval, server] : intervals) {
    if (interval.first < covered_end && server != covering_server) return false;
    covered_end = std::max(covered_end, interval.end);
    covering_server = server;
  }
  return true;
}

}  // namespace nyala::client_internal
