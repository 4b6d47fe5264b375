// An open-addressing table of IDs whose keys are stored elsewhere.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "exec/expression/operand.h"
#include "exec/kernels/row_set.h"

namespace nyala::exec {

inline uint64_t mix_hash(uint64_t hash, uint64_t word) {
  const UInt128 product = UInt128{hash ^ word ^ 0x2d35'8dcc'aa6c'78a5} * 0x9e37'79b9'7f4a'7c15;
  return static_cast<uint64_t>(product >> 64) ^ static_cast<uint64_t>(product);
}

/// Spreads every bit of a mixed hash over the low bits, which index the table.
inline uint32_t finish_hash(uint64_t hash) { return (hash * 0xd6e8'feb8'6659'fd93) >> 32; }

/// Unlike a general container, it overlaps the cache misses of a batch, and grows without reading
/// the keys. IDs are above 0.
class HashTable {
 public:
  /// Must precede the insertions that bring the table to entry_count entries.
  void reserve_entries(size_t entry_count) {
    if (2 * entry_count > entries_.size()) grow_table(entry_count);
  }

  /// Stores in ids[row] the ID of each row's key. `Keys` provides:
  ///   uint32_t compute_hash(size_t row);
  ///   void prefetch_key(uint32_t id);
  ///   void prefetch_key_contents(uint32_t id);  // What the key points to.
  ///   bool is_match(size_t row, uint32_t id);  // May give a false negative. `id` may be 0.
  ///   uint32_t find_or_add(size_t row, uint32_t hash);
  ///
  /// It makes several passes over each 64 rows, so that their cache misses overlap and the keys
  /// that are already present cost no mispredicted branch.
  template <class Keys>
  void probe_rows(const RowSet& rows, Keys& keys, uint32_t* ids) {
    for (size_t word = 0; word < rows.get_word_count(); ++word) {
      const size_t first_row = word * kWordBits;
      const uint64_t row_bits = rows.get_words()[word];
      uint32_t hashes[kWordBits];
      for_each_set_bit(&row_bits, 1, [&](size_t bit) {
        hashes[bit] = keys.compute_hash(first_row + bit);
        __builtin_prefetch(&entries_[hashes[bit] & index_mask_]);
      });
      for_each_set_bit(&row_bits, 1, [&](size_t bit) {
        keys.prefetch_key(ids[first_row + bit] = guess_id(hashes[bit]));
      });
      for (uint64_t bits = row_bits; bits != 0; bits &= bits - 1) {
        keys.prefetch_key_contents(ids[first_row + std::countr_zero(bits)]);
      }
      uint64_t unresolved_bits = 0;
      for_each_set_bit(&row_bits, 1, [&](size_t bit) {
        const uint32_t id = ids[first_row + bit];
        unresolved_bits |= (uint64_t{id == 0} | uint64_t{!keys.is_match(first_row + bit, id)})
                           << bit;
      });
      for_each_set_bit(&unresolved_bits, 1, [&](size_t bit) {
        ids[first_row + bit] = keys.find_or_add(first_row + bit, hashes[bit]);
      });
    }
  }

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

  void grow_table(size_t entry_count) {
    // A table that fits in the cache grows faster, which saves rehashing and collisions.
    constexpr size_t kMaxSmallEntryCount = 1 << 16;
    const size_t capacity =
        std::bit_ceil((entry_count <= kMaxSmallEntryCount ? 4 : 2) * entry_count);
    std::vector<Entry> old_entries = std::exchange(entries_, std::vector<Entry>(capacity));
    index_mask_ = capacity - 1;
    // Half of the entries are empty, so a branch on that would be mispredicted.
    size_t used_count = 0;
    for (const Entry entry : old_entries) {
      old_entries[used_count] = entry;
      used_count += entry.id != 0 ? 1 : 0;
    }
    for (const Entry entry : std::span(old_entries).first(used_count))
      insert_new(entry.hash, entry.id);
  }

  /// Examines the first two entries of the probe sequence, without a branch.
  uint32_t guess_id(uint32_t hash) const {
    const Entry first = entries_[hash & index_mask_];
    const Entry second = entries_[(hash + 1) & index_mask_];
    return std::max(first.id * (first.hash == hash), second.id * (second.hash == hash));
  }

  std::vector<Entry> entries_;
  size_t index_mask_ = 0;
};

}  // namespace nyala::exec
