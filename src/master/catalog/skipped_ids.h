// The IDs that a recovery of the masters has skipped. The lost catalog changes may have given them
// to the successors of a split, so they are not retired until a replica's report allows it.
#pragma once

#include <cstdint>
#include <map>
#include <utility>

namespace nyala {

class SkippedIds {
 public:
  /// Requires that the set has none of these IDs.
  void add_range(uint64_t first, uint64_t end) {
    if (first == end) return;
    const bool extends_last_range = !ranges_.empty() && ranges_.rbegin()->second == first;
    (extends_last_range ? ranges_.rbegin()->second : ranges_[first]) = end;
  }

  bool contains_id(uint64_t id) const {
    const auto next = ranges_.upper_bound(id);
    return next != ranges_.begin() && id < std::prev(next)->second;
  }

  void remove_id(uint64_t id) {
    if (!contains_id(id)) return;
    const auto range = std::prev(ranges_.upper_bound(id));
    const uint64_t end = std::exchange(range->second, id);
    if (range->first == id) ranges_.erase(range);
    if (id + 1 < end) ranges_[id + 1] = end;
  }

  uint64_t count_ids() const {
    uint64_t id_count = 0;
    for (const auto& [first, end] : ranges_) id_count += end - first;
    return id_count;
  }

  /// From the first ID of each range to its end.
  const std::map<uint64_t, uint64_t>& get_ranges() const { return ranges_; }

 private:
  std::map<uint64_t, uint64_t> ranges_;
};

}  // namespace nyala
