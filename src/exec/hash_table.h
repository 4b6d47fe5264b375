// An open-addressing table of IDs whose keys are stored elsewhere.
#pragma once

#include <bit>
#include <cstdint>
#include <utility>
#include <vector>

namespace nyala::exec {

/// Unlike a general container, it takes hashes that were computed for a whole batch, so that the
/// caller can prefetch, and it grows without reading the keys. IDs are above 0.
class HashTable {
 public:
  /// How many rows ahead a caller should prefetch.
  static constexpr size_t kPrefetchDistance = 16;

  /// Must precede the insertions that bring the table to entry_count entries.
  void reserve_entries(size_t entry_count) {
    if (2 * entry_count <= entries_.size()) return;
    const std::vector<Entry> old_entries =
        std::exchange(entries_, std::vector<Entry>(std::bit_ceil(2 * entry_count)));
    index_mask_ = entries_.size() - 1;
    for (const Entry entry : old_entries) {
      if (entry.id != 0) insert_new(entry.hash, entry.id);
    }
  }

  void prefetch_entry(uint32_t hash) const { __builtin_prefetch(&entries_[hash & index_mask_]); }

  /// Returns the ID for which `bool has_key(uint32_t id)` is true, or else inserts and returns
  /// new_id.
  template <class HasKey>
  uint32_t find_or_insert(uint32_t hash, uint32_t new_id, HasKey has_key) {
    for (size_t index = hash;; ++index) {
      Entry& entry = entries_[index & index_mask_];
      if (entry.id == 0) {
        entry = {hash, new_id};
        return new_id;
      }
      if (entry.hash == hash && has_key(entry.id)) return entry.id;
    }
  }

  void insert_new(uint32_t hash, uint32_t id) {
    find_or_insert(hash, id, [](uint32_t) { return false; });
  }

  size_t get_size_bytes() const { return entries_.size() * sizeof(Entry); }

 private:
  struct Entry {
    uint32_t hash = 0;
    uint32_t id = 0;
  };

  std::vector<Entry> entries_;
  size_t index_mask_ = 0;
};

}  // namespace nyala::exec
