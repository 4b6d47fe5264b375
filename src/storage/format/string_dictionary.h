// The in-memory codes of a low-cardinality string column.
#pragma once

#include <atomic>
#include <memory>
#include <string_view>
#include <vector>

#include "common/bytes.h"
#include "exec/block_cursor.h"
#include "storage/cache/memory_account.h"
#include "storage/format/string_arena.h"
#include "storage/mutex.h"

namespace nyala::storage {

/// An append-only mapping between strings and codes, shared by a table's tablets in one process so
/// that scan kernels translate each code once. Codes are never saved.
/// Thread-safe; only the addition of a string takes a lock.
class StringDictionary {
 public:
  static constexpr size_t kMaxEntryCount = 8192;
  static constexpr size_t kMaxEntryBytes = 256;
  static constexpr size_t kNoCode = ~size_t{0};

  /// The dictionaries of `account` stop growing at its limit.
  explicit StringDictionary(MemoryAccount& account);

  /// Returns the code of `value`, adding it if necessary, or kNoCode if it does not fit.
  size_t intern_string(std::string_view value) {
    const size_t code = table_.load(std::memory_order_acquire)->find_code(value);
    return code != kNoCode ? code : add_string(value);
  }
  /// Requires a code from intern_string.
  std::string_view get_string(size_t code) const {
    return table_.load(std::memory_order_acquire)->entries[code];
  }
  /// The entries stay valid for the lifetime of this object.
  Dictionary get_dictionary() const;

 private:
  /// With the size, it identifies a string of up to kMaxExactBytes, without a branch on its length.
  struct Fingerprint {
    static constexpr size_t kMaxExactBytes = 16;

    Fingerprint() = default;
    explicit Fingerprint(std::string_view value);
    size_t get_hash() const {
      const auto product =
          static_cast<unsigned __int128>(head ^ 0x9e3779b97f4a7c15) * (tail ^ 0xbf58476d1ce4e5b9);
      return static_cast<uint64_t>(product) ^ static_cast<uint64_t>(product >> 64);
    }

    uint64_t head = 0;
    uint64_t tail = 0;
  };

  /// Replaced when it is full. Older tables stay allocated for concurrent readers.
  struct Table {
    explicit Table(size_t capacity);
    size_t find_code(std::string_view value) const;
    void add_entry(std::string_view value);

    size_t capacity;
    std::atomic<size_t> entry_count = 0;
    std::vector<std::string_view> entries;
    std::vector<Fingerprint> fingerprints;
    /// Open addressing. Each element is a code plus one, or 0.
    std::vector<std::atomic<uint16_t>> buckets;
  };

  size_t add_string(std::string_view value);

  const uint64_t id_;
  const MemoryAccount& account_;
  std::atomic<Table*> table_;
  Mutex mutex_;
  std::vector<std::unique_ptr<Table>> tables_ ABSL_GUARDED_BY(mutex_);
  StringArena arena_ ABSL_GUARDED_BY(mutex_);
  MemoryCharge charge_ ABSL_GUARDED_BY(mutex_);
};

inline StringDictionary::Fingerprint::Fingerprint(std::string_view value) {
  const size_t size = value.size();
  const auto load_word = [&](size_t offset) -> uint64_t {
    return load_unaligned<uint32_t>(value.data() + offset);
  };
  if (size > kMaxExactBytes) {
    head = hash_bytes(value);
  } else if (size >= 4) {
    const size_t step = size / 8 * 4;
    head = load_word(0) << 32 | load_word(step);
    tail = load_word(size - 4) << 32 | load_word(size - 4 - step);
  } else if (size > 0) {
    const auto load_byte = [&](size_t offset) { return static_cast<uint8_t>(value[offset]); };
    head = load_byte(0) << 16 | load_byte(size / 2) << 8 | load_byte(size - 1);
  }
}

inline size_t StringDictionary::Table::find_code(std::string_view value) const {
  const Fingerprint fingerprint(value);
  for (size_t hash = fingerprint.get_hash();; ++hash) {
    const size_t bucket = buckets[hash & (buckets.size() - 1)].load(std::memory_order_acquire);
    if (bucket == 0) return kNoCode;
    const size_t code = bucket - 1;
    if (fingerprints[code].head == fingerprint.head &&
        fingerprints[code].tail == fingerprint.tail && entries[code].size() == value.size() &&
        (value.size() <= Fingerprint::kMaxExactBytes || entries[code] == value)) {
      return code;
    }
  }
}

}  // namespace nyala::storage
