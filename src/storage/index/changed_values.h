// The unsaved part of a block's secondary indexes.
#pragma once

#include <span>
#include <vector>

#include "storage/cache/memory_account.h"
#include "storage/index/index_filter.h"

namespace nyala::storage {

/// The values that updates have given to indexed columns since the last flush. Not thread-safe.
class ChangedValues {
 public:
  struct Change {
    ColumnId column;
    uint32_t hash = 0;
    Timestamp timestamp;
  };

  explicit ChangedValues(MemoryAccount& account) : charge_(account) {}

  /// Requires that `value` is not NULL.
  void add_value(ColumnId column, const ValueView& value, Timestamp timestamp) {
    changes_.push_back({column, hash_indexed_value(value), timestamp});
    update_charge();
  }
  /// Discards the changes at or before `timestamp`.
  void discard_through(Timestamp timestamp) {
    std::erase_if(changes_, [=](const Change& change) { return change.timestamp <= timestamp; });
    changes_.shrink_to_fit();
    update_charge();
  }
  std::span<const Change> get_changes() const { return changes_; }

 private:
  void update_charge() { charge_.set_bytes(changes_.capacity() * sizeof(Change)); }

  std::vector<Change> changes_;
  MemoryCharge charge_;
};

}  // namespace nyala::storage
