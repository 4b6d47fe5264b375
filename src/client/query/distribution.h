// How the rows of a node are divided among the tasks that compute it.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <span>
#include <vector>

#include "client/query/table_placement.h"
#include "exec/query/query_plan.h"

namespace nyala::client_internal {

/// Output indexes of a node, or column IDs minus 1 of a table.
using ColumnIndexes = std::vector<uint32_t>;

/// Invariant: unless `kind` is kSingle, a task without rows of the divided sources computes no
/// rows, so that further tasks change nothing.
struct Distribution {
  enum class Kind : uint8_t {
    kSingle,      ///< One task. It must run on the only element of `servers`, if there is one.
    kServers,     ///< One task on each of `servers`, for the tablets and outputs that are there.
    kPartitions,  ///< One task for each range of hash partitions.
  };

  /// True if the rows that are equal in `columns` are in one task.
  bool groups_rows_by(std::span<const uint32_t> columns) const;
  /// Returns the distribution of the outputs of `plan`, whose input has this one.
  Distribution project_columns(const ScanPlan& plan) const;
  /// The same for outputs that are copies of the input columns `indexes`.
  Distribution select_columns(std::span<const uint32_t> indexes) const;

  Kind kind = Kind::kSingle;
  std::set<ServerIndex> servers;
  /// The values whose hash selects a row's task, each with the columns that are equal to it.
  /// Empty if they are unknown.
  std::vector<ColumnIndexes> keys;
  /// With kServers and `keys`: the hashes of each server.
  std::shared_ptr<const TablePlacement> layout;
  /// The size of the inputs that each task reads whole.
  uint64_t replicated_bytes = 0;
};

/// Returns the column of which `expression` is a copy with the same physical value, if any.
std::optional<uint32_t> find_copied_column(const Expression& expression);

/// The input columns that the projections of `plan` copy.
ColumnIndexes list_copied_columns(const ScanPlan& plan);

/// True if `join_keys` equate each of `left_keys` with the same element of `right_keys`.
bool are_keys_joined(std::span<const ColumnIndexes> left_keys,
                     std::span<const ColumnIndexes> right_keys, std::span<const JoinKey> join_keys);

/// Returns the keys of `join` whose values are equal in all pairs that affect its result.
std::vector<JoinKey> list_strict_keys(const JoinNode& join);

}  // namespace nyala::client_internal
