// Finds the keys that occur more than once in a sequence, in bounded memory.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <string>

#include "storage/key_index.h"

namespace nyala::storage {

/// One pass over the sequence suffices if it ascends or has at most `max_key_count` distinct keys.
/// Otherwise each further pass examines one partition of the hashes.
class RepeatedKeyFilter {
 public:
  explicit RepeatedKeyFilter(size_t max_key_count) : max_key_count_(max_key_count) {}

  void add_key(const HashedKey& key);
  /// Returns true if the whole sequence must be added again.
  bool finish_pass();
  /// Call it once for each key of the sequence. Returns true if the key may occur again, or if the
  /// passes are incomplete.
  bool consume_key(uint64_t hash) {
    if (!is_complete_) return true;
    const auto entry = repeat_counts_.find(hash);
    if (entry == repeat_counts_.end()) return false;
    if (--entry->second == 0) repeat_counts_.erase(entry);
    return true;
  }
  size_t get_size_bytes() const;

 private:
  const size_t max_key_count_;
  /// 0 in the first pass, which these four describe.
  size_t partition_count_ = 0;
  size_t key_count_ = 0;
  bool has_overflowed_ = false;
  bool is_ascending_ = true;
  std::string last_key_;

  size_t partition_index_ = 0;
  bool is_complete_ = false;
  absl::flat_hash_set<uint64_t> seen_hashes_;
  /// The number of remaining occurrences, less one.
  absl::flat_hash_map<uint64_t, uint32_t> repeat_counts_;
};

}  // namespace nyala::storage
