// Finds the keys that occur more than once in a sequence, in bounded memory.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <bit>
#include <optional>
#include <string>

#include "storage/index/key_index.h"

namespace nyala::storage {

/// The keys that one pass over a sequence examines. Both bounds are inclusive.
struct HashRange {
  /// The rotation leaves out the top bits, which are alike within a hash partition.
  bool has_hash(uint64_t hash) const { return std::rotl(hash, 32) - first <= last - first; }
  void remove_last_quarter() { last -= (last - first) / 4; }
  /// Returns the range that follows, `scale` times as wide but ending at `max_last` at the latest.
  /// Requires last < max_last.
  HashRange make_next_range(double scale, uint64_t max_last = UINT64_MAX) const;

  uint64_t first = 0;
  uint64_t last = UINT64_MAX;
};

/// One pass over the sequence suffices if it ascends or has at most `max_key_count` keys. Otherwise
/// each pass examines one HashRange. If the repeated keys do not fit either, the result covers only
/// the ranges so far, and further passes can follow once it has been used.
class RepeatedKeyFilter {
 public:
  /// The filter takes at most this much for each of `max_key_count`.
  static constexpr size_t kBytesPerKey = 32;

  void add_key(const HashedKey& key, size_t max_key_count);
  /// Returns the keys that consume_key now covers, or nothing if the whole sequence must be added
  /// again first.
  std::optional<HashRange> finish_pass(size_t max_key_count);
  /// Call it once for each occurrence of a covered key. Returns true if the key may occur again.
  bool consume_key(uint64_t hash) {
    const auto entry = repeat_counts_.find(hash);
    return entry != repeat_counts_.end() && entry->second.consumed_count++ < entry->second.count;
  }
  /// Undoes the calls of consume_key.
  void reset_consumption();
  /// Call it before the passes for the keys that are not covered yet.
  void discard_result();
  size_t get_size_bytes() const;

 private:
  struct RepeatCount {
    /// The number of occurrences, less one.
    uint32_t count = 0;
    uint32_t consumed_count = 0;
  };

  /// A repeated key takes the memory of two others.
  size_t get_weighted_key_count() const { return seen_hashes_.size() + 2 * repeat_counts_.size(); }

  bool is_ascending_ = true;
  std::optional<std::string> last_key_;
  /// Where the keys of repeat_counts_ begin.
  uint64_t result_start_ = 0;
  HashRange pass_range_;
  absl::flat_hash_set<uint64_t> seen_hashes_;
  absl::flat_hash_map<uint64_t, RepeatCount> repeat_counts_;
};

}  // namespace nyala::storage
