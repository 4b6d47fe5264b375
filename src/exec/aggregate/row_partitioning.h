// Splits a batch into one row set per key combination, when there are few combinations.
#pragma once

#include <array>
#include <span>
#include <vector>

#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

inline constexpr size_t kMaxPartitionCount = 64;

/// Fills `partitions` with the non-empty sets of rows that have equal packed integers in all keys.
/// Leaves it empty if the keys' ranges allow more than max_count <= kMaxPartitionCount
/// combinations. It may tighten the known bounds of `keys`. It leaves RowPartition::group to the
/// caller.
void partition_rows(std::span<Operand> keys, const RowSet& rows, size_t max_count,
                    std::vector<RowPartition>& partitions, ScratchArena& arena);

/// Remembers the group of each key combination, while the keys keep their dictionaries and ranges.
class PartitionGroupCache {
 public:
  /// The arguments are those of partition_rows. Sets the group of each partition and returns true,
  /// unless one is unknown. add_groups must then follow.
  bool try_find_groups(std::span<const Operand> keys, std::span<RowPartition> partitions);
  /// Takes the groups of the partitions of the last call.
  void add_groups(std::span<const RowPartition> partitions);
  /// Call it when groups are renumbered.
  void clear_groups() { groups_ = {}; }

 private:
  struct KeyDomain {
    friend bool operator==(const KeyDomain&, const KeyDomain&) = default;

    /// 0 for integers.
    uint64_t dictionary_id = 0;
    int64_t min = 0;
    uint64_t span = 0;
    bool has_nulls = false;
  };

  std::vector<KeyDomain> domains_;
  /// By combination. 0 is unknown.
  std::array<uint32_t, kMaxPartitionCount> groups_{};
  /// By partition of the last call.
  std::array<uint8_t, kMaxPartitionCount> combinations_{};
};

}  // namespace nyala::exec
