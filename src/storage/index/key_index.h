// Hash structures over encoded keys.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "exec/block_cursor.h"

namespace nyala::storage {

struct HashedKey {
  HashedKey() = default;
  explicit HashedKey(std::string_view key) : key(key), hash(hash_bytes(key)) {}

  std::string_view key;
  uint64_t hash = 0;
};

/// Maps key hashes to positions, in 4 bytes a bucket. It stores no key, so a match is only a
/// candidate, and it cannot grow. It is rebuilt from the key columns and never saved.
class KeyIndex {
 public:
  static constexpr size_t kPositionBits = 20;
  /// A position is block_index * kMaxBlockRows + row.
  static constexpr size_t kMaxBlockCount = (size_t{1} << (kPositionBits - 1)) / kMaxBlockRows;

  /// An absent index.
  KeyIndex() = default;
  explicit KeyIndex(size_t max_key_count)
      : buckets_(max_key_count + max_key_count / 2 + 1), free_key_count_(max_key_count) {}

  explicit operator bool() const { return !buckets_.empty(); }
  size_t get_free_key_count() const { return free_key_count_; }
  size_t get_size_bytes() const { return buckets_.size() * sizeof(uint32_t); }
  [[gnu::always_inline]] void prefetch_bucket(uint64_t hash) const {
    __builtin_prefetch(&buckets_[get_bucket(hash)]);
  }

  /// Requires get_free_key_count() > 0.
  void add_key(uint64_t hash, size_t position) {
    size_t bucket = get_bucket(hash);
    while (buckets_[bucket] != 0) bucket = get_next_bucket(bucket);
    buckets_[bucket] = get_tag(hash) | static_cast<uint32_t>(position + 1);
    --free_key_count_;
  }

  /// Calls `visit(position)` for each candidate, until it returns true.
  template <class Visit>
  void visit_candidates(uint64_t hash, Visit visit) const {
    for (size_t bucket = get_bucket(hash); buckets_[bucket] != 0;
         bucket = get_next_bucket(bucket)) {
      const uint32_t untagged = buckets_[bucket] ^ get_tag(hash);
      if (untagged >> kPositionBits == 0 && visit(size_t{untagged} - 1)) return;
    }
  }

 private:
  static uint32_t get_tag(uint64_t hash) { return static_cast<uint32_t>(hash) << kPositionBits; }
  /// Leaves out the top bits, which are alike within a hash partition.
  size_t get_bucket(uint64_t hash) const {
    return (uint64_t{static_cast<uint32_t>(hash >> 12)} * buckets_.size()) >> 32;
  }
  size_t get_next_bucket(size_t bucket) const {
    return bucket + 1 == buckets_.size() ? 0 : bucket + 1;
  }

  /// Open addressing. Each element is 0, or a tag above a position plus one.
  std::vector<uint32_t> buckets_;
  size_t free_key_count_ = 0;
};

/// Returns a Bloom filter of 10 bits a key, with about 2% false positives. It is saved, so its
/// layout is part of the file format.
std::string build_bloom_filter(std::span<const uint64_t> hashes);
void prefetch_bloom_word(std::string_view bloom_filter, uint64_t hash);
/// Returns true for a malformed filter.
bool may_contain_hash(std::string_view bloom_filter, uint64_t hash);

}  // namespace nyala::storage
