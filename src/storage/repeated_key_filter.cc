#include "storage/repeated_key_filter.h"

namespace nyala::storage {

void RepeatedKeyFilter::add_key(const HashedKey& key) {
  if (partition_count_ != 0) {
    // A multiplication maps the upper half of the hash to a partition faster than a division.
    if ((key.hash >> 32) * partition_count_ >> 32 != partition_index_) return;
  } else {
    is_ascending_ = is_ascending_ && (key_count_ == 0 || last_key_ < key.key);
    if (is_ascending_) last_key_ = key.key;
    ++key_count_;
    has_overflowed_ = has_overflowed_ || seen_hashes_.size() == max_key_count_;
    if (has_overflowed_) return;
  }
  if (!seen_hashes_.insert(key.hash).second) ++repeat_counts_[key.hash];
}

bool RepeatedKeyFilter::finish_pass() {
  seen_hashes_ = absl::flat_hash_set<uint64_t>();
  if (partition_count_ != 0) {
    is_complete_ = ++partition_index_ == partition_count_;
  } else if (has_overflowed_ && !is_ascending_) {
    partition_count_ = key_count_ / max_key_count_ + 1;
    repeat_counts_.clear();
  } else {
    is_complete_ = true;
  }
  if (!is_complete_) seen_hashes_.reserve(max_key_count_);
  return !is_complete_;
}

size_t RepeatedKeyFilter::get_size_bytes() const {
  return seen_hashes_.capacity() * (sizeof(uint64_t) + 1) +
         repeat_counts_.capacity() * (sizeof(*repeat_counts_.begin()) + 1);
}

}  // namespace nyala::storage
