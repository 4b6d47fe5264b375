#include "storage/index/entry_set.h"

#include <algorithm>
#include <utility>

namespace nyala::storage {

void EntrySet::grow_table() {
  constexpr size_t kMinBucketCount = 8;
  const size_t bucket_count = std::max(2 * buckets_.size(), kMinBucketCount);
  entry_count_ = 0;
  for (const IndexEntry entry : std::exchange(buckets_, std::vector(bucket_count, kEmptyBucket))) {
    if (entry != kEmptyBucket) insert_entry(entry);
  }
}

void EntrySet::add_entries(const EntrySet& other) {
  const uint64_t addition_count = addition_count_ + other.addition_count_;
  for (const IndexEntry entry : other.buckets_) {
    if (entry != kEmptyBucket) add_entry(entry);
  }
  addition_count_ = addition_count;
}

void EntrySet::find_blocks(uint32_t hash, BlockSet& blocks) const {
  if (is_empty()) return;
  const size_t mask = buckets_.size() - 1;
  for (size_t index = hash & mask; buckets_[index] != kEmptyBucket; index = (index + 1) & mask) {
    if (get_entry_hash(buckets_[index]) == hash) blocks.set(get_entry_block(buckets_[index]));
  }
}

void EntrySet::collect_entries(const BlockSet& blocks, std::vector<IndexEntry>& entries) const {
  for (const IndexEntry entry : buckets_) {
    if (entry != kEmptyBucket && blocks[get_entry_block(entry)]) entries.push_back(entry);
  }
}

}  // namespace nyala::storage
