// The in-memory codes of a low-cardinality string column.
#pragma once

#include <atomic>
#include <memory>
#include <mutex>
#include <optional>
#include <string_view>
#include <vector>

#include "exec/block_cursor.h"
#include "storage/memory_account.h"
#include "storage/string_arena.h"

namespace nyala::storage {

/// An append-only mapping between strings and codes, shared by a table's tablets in one process so
/// that scan kernels translate each code once. Codes are never saved.
/// Thread-safe; only the addition of a string takes a lock.
class StringDictionary {
 public:
  static constexpr size_t kMaxEntryCount = 8192;
  static constexpr size_t kMaxEntryBytes = 256;

  explicit StringDictionary(MemoryAccount& account);

  /// Returns the code of `value`, adding it if necessary, or nullopt if it does not fit.
  std::optional<uint16_t> intern_string(std::string_view value);
  /// Requires a code from intern_string.
  std::string_view get_string(size_t code) const {
    return table_.load(std::memory_order_acquire)->entries[code];
  }
  /// The entries stay valid for the lifetime of this object.
  Dictionary get_dictionary() const;

 private:
  /// Replaced when it is full. Older tables stay allocated for concurrent readers.
  struct Table {
    explicit Table(size_t capacity);
    std::optional<uint16_t> find_code(std::string_view value, size_t hash) const;
    void add_entry(std::string_view value, size_t hash);

    size_t capacity;
    std::atomic<size_t> entry_count = 0;
    std::vector<std::string_view> entries;
    /// Open addressing. Each element is a code plus one, or 0.
    std::vector<std::atomic<uint16_t>> buckets;
  };

  const uint64_t id_;
  std::atomic<Table*> table_;
  std::mutex mutex_;  ///< Guards the members below.
  std::vector<std::unique_ptr<Table>> tables_;
  StringArena arena_;
  MemoryCharge charge_;
};

}  // namespace nyala::storage
