// Finds the groups of a view that have given values in their slicing keys.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "exec/aggregate/grouping.h"

namespace nyala::exec {

/// It follows one Grouping, from which no group is ever removed. Not thread-safe.
class SliceIndex {
 public:
  /// The slicing keys follow the first_key_index others.
  SliceIndex(size_t first_key_index, size_t key_count)
      : first_key_index_(first_key_index), keys_(key_count) {}

  /// Returns the groups that pass `filters`, which has one element per slicing key, ascending.
  std::vector<uint32_t> find_groups(const Grouping& grouping,
                                    std::span<const GroupKeyFilter> filters);
  size_t get_size_bytes() const;

 private:
  struct GroupList {
    uint32_t last_group = 0;
    uint32_t group_count = 0;
  };
  /// Linked lists of the groups with equal hashes of one key.
  struct KeyIndex {
    absl::flat_hash_map<uint64_t, GroupList> lists;
    /// By group. A list ends with 0.
    std::vector<uint32_t> previous_groups{0};
  };

  void add_new_groups(const Grouping& grouping, std::span<const GroupKeyFilter> filters);

  const size_t first_key_index_;
  std::vector<KeyIndex> keys_;
};

}  // namespace nyala::exec
