// Remembers when recently deleted rows were inserted, which a merge erases from the rowsets at a
// different time on each replica. The answers depend only on the log.
#pragma once

#include <absl/container/btree_set.h>
#include <absl/container/flat_hash_map.h>

#include <string>

#include "common/bytes.h"
#include "common/ids.h"
#include "storage/cache/memory_account.h"

namespace nyala::storage {

class DeletedRows {
 public:
  /// Only the keys of this many rows are kept: those that were inserted last.
  static constexpr size_t kMaxKeyCount = 1024;

  explicit DeletedRows(MemoryAccount& account) : charge_(account) {}

  void add_row(uint64_t key_hash, Timestamp insertion_time, Timestamp deletion_time);
  /// True if a deleted row with this key was inserted after `timestamp`, and is not forgotten.
  bool was_inserted_after(uint64_t key_hash, Timestamp timestamp) const;
  /// True if the key of a deleted row that was inserted after `timestamp` is forgotten.
  bool has_purged_key(Timestamp timestamp) const { return horizon_ > timestamp; }

  std::string encode_rows() const;
  /// Returns false if `encoded` is malformed. Requires an object without rows.
  bool decode_rows(std::string_view encoded);

 private:
  /// The latest insertion time of a row whose key is forgotten. All kept ones are later.
  Timestamp horizon_;
  absl::flat_hash_map<uint64_t, Timestamp> insertion_times_;
  absl::btree_set<std::pair<Timestamp, uint64_t>> keys_by_time_;
  MemoryCharge charge_;
};

}  // namespace nyala::storage
