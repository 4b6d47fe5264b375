// The entries of a secondary index that no flush has saved.
#pragma once

#include <vector>

#include "storage/index/index_run.h"

namespace nyala::storage {

/// A hash table with linear probing, in which the entries of one hash share a probe sequence.
/// Not thread-safe.
class EntrySet {
 public:
  void add_entry(IndexEntry entry) {
    ++addition_count_;
    if (2 * entry_count_ >= buckets_.size()) [[unlikely]] {
      grow_table();
    }
    insert_entry(entry);
  }
  void add_entries(const EntrySet& other);
  /// Adds the blocks that have `hash`.
  void find_blocks(uint32_t hash, BlockSet& blocks) const;
  void prefetch_bucket(uint32_t hash) const {
    if (!is_empty()) __builtin_prefetch(&buckets_[hash & (buckets_.size() - 1)]);
  }
  /// Appends the entries of `blocks` to `entries`.
  void collect_entries(const BlockSet& blocks, std::vector<IndexEntry>& entries) const;

  bool is_empty() const { return entry_count_ == 0; }
  /// Counts the duplicates too.
  uint64_t get_addition_count() const { return addition_count_; }
  size_t get_size_bytes() const { return buckets_.size() * sizeof(IndexEntry); }

 private:
  static constexpr IndexEntry kEmptyBucket = ~IndexEntry{0};

  void insert_entry(IndexEntry entry) {
    const size_t mask = buckets_.size() - 1;
    size_t index = get_entry_hash(entry) & mask;
    for (; buckets_[index] != kEmptyBucket; index = (index + 1) & mask) {
      if (buckets_[index] == entry) return;
    }
    buckets_[index] = entry;
    ++entry_count_;
  }
  void grow_table();

  /// Empty, or a power of two of which at most half are used.
  std::vector<IndexEntry> buckets_;
  size_t entry_count_ = 0;
  uint64_t addition_count_ = 0;
};

}  // namespace nyala::storage
