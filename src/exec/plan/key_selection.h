// The primary keys and the partitions that can match a plan.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/data/key_encoding.h"
#include "common/data/partition.h"
#include "common/data/schema.h"
#include "exec/scan_plan.h"

namespace nyala {

/// A superset of the keys of the matching rows, and a subset of ScanPlan::keys if that is set.
/// The executor evaluates the filter, but it relies on the cursor to apply ScanPlan::keys.
struct KeySelection {
  /// If set, the complete encoded keys, sorted and distinct, and `ranges` is empty.
  std::optional<std::vector<std::string>> keys;
  /// Otherwise sorted, disjoint and non-empty ranges. The whole table is one KeyRange{}.
  std::vector<KeyRange> ranges;

  bool is_empty() const { return keys ? keys->empty() : ranges.empty(); }
  friend bool operator==(const KeySelection&, const KeySelection&) = default;
};

/// Uses ScanPlan::keys and the filter's comparisons of key columns with constants, kIn, kLike
/// prefixes, kAnd and kOr. Requires a plan that is valid for `schema`.
KeySelection derive_key_selection(const ScanPlan& plan, const Schema& schema);

/// Decides which tablets a plan must read. Immutable.
class PartitionPruner {
 public:
  /// Requires a plan that is valid for `schema`.
  PartitionPruner(const ScanPlan& plan, const Schema& schema,
                  const PartitionSchema& partition_schema);

  bool can_match_partition(const Partition& partition) const;
  /// The hash positions that can match, sorted and distinct, or nothing if every one can. A point
  /// read uses it to avoid visiting every tablet.
  std::optional<std::vector<HashPosition>> find_hash_positions() const;

 private:
  struct HashedRange {
    HashPosition hash;
    KeyRange range;  ///< Of the range column.
  };

  std::vector<HashedRange> hashed_ranges_;  ///< Sorted by hash.
  std::vector<KeyRange> ranges_of_every_bucket_;
};

}  // namespace nyala
