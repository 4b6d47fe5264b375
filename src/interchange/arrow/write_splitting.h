// Divides a batch of upserts into several, without changing the order of the writes to one key.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <span>
#include <vector>

#include "common/data/row_operation.h"

namespace nyala {

/// Assigns rows to groups that apply in the order of their indexes. The rows of a group have one
/// shape, such as their operation and columns.
class RowGrouper {
 public:
  /// The ascending indexes of the groups of one shape.
  using GroupList = std::vector<uint32_t>;

  /// Returns the first of `groups` that does not precede the group of the key's previous row. If
  /// there is none, it adds the next unused index. A hash collision can only cost a further group.
  uint32_t assign_group(GroupList& groups, uint64_t key_hash);

 private:
  absl::flat_hash_map<uint64_t, uint32_t> last_group_by_key_;
  uint32_t group_count_ = 0;
};

Column select_rows(const Column& column, std::span<const uint32_t> rows);

/// Returns batches in which each row assigns only the columns that it has. `presence` has one flag
/// per row for each assignment.
std::vector<WriteBatch> split_by_presence(const WriteBatch& batch, size_t key_column_count,
                                          std::span<const std::vector<bool>* const> presence);

/// Returns batches whose rows are within kMaxRowBytes. A larger row is written with empty values,
/// and then with one update per value. Requires distinct keys.
std::vector<WriteBatch> split_oversized_rows(WriteBatch batch, size_t key_column_count);

}  // namespace nyala
