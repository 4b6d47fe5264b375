// The rows at which recent searches of uncached key pages have found their keys. See
// journal/design/key-location-cache.md.
#pragma once

#include <array>
#include <deque>
#include <optional>
#include <vector>

#include "storage/cache/cache_member.h"
#include "storage/cache/memory_account.h"
#include "storage/cache/usage_counter.h"
#include "storage/index/key_index.h"
#include "storage/mutex.h"

namespace nyala::storage {

/// A direct-mapped table with whole keys. An entry is never stale, because a row keeps its key and
/// its index for as long as its Block exists. Thread-safe. Its mutexes come last in the lock order.
class KeyLocationCache final : public CacheMember {
 public:
  /// Longer keys are not cached.
  static constexpr size_t kMaxKeyBytes = 20;

  struct BlockKey {
    /// Block::id.
    uint64_t block_id = 0;
    /// Its hash may cover the block too.
    HashedKey key;
  };

  explicit KeyLocationCache(MemoryAccount& account);

  std::optional<size_t> find_row(const BlockKey& block_key);
  /// May have no effect. `size_bytes` is the size of the whole table, for a part that is absent.
  void add_row(const BlockKey& block_key, size_t row, size_t size_bytes);
  /// Frees the parts that are unused.
  bool sweep_cache() override;

 private:
  struct Entry {
    /// 0 if the entry is empty.
    uint64_t block_id = 0;
    uint16_t row = 0;
    uint8_t key_size = 0;
    /// Saves the entry from one replacement.
    bool has_hit = false;
    std::array<char, kMaxKeyBytes> key{};
  };
  struct Shard {
    explicit Shard(MemoryAccount& account) : charge(account) {}

    /// Requires entries.
    Entry& get_entry(uint64_t hash) ABSL_EXCLUSIVE_LOCKS_REQUIRED(mutex) {
      return entries[(uint64_t{static_cast<uint32_t>(hash >> 8)} * entries.size()) >> 32];
    }

    Mutex mutex;
    std::vector<Entry> entries ABSL_GUARDED_BY(mutex);
    UsageCounter usage ABSL_GUARDED_BY(mutex);
    MemoryCharge charge ABSL_GUARDED_BY(mutex);
  };

  std::deque<Shard> shards_;
};

}  // namespace nyala::storage
