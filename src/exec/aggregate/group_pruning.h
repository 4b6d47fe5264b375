// A top N of many groups without sending all of them. See journal/design/top-groups.md.
//
// An executor drops the groups whose rank value, the first sort key, is near zero, and records by
// how much that can change any group's total. The merger then either proves that the top N of what
// it has is exact, or names the groups that a second round must read in full.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "common/bytes.h"

namespace nyala::exec {

enum class PruningMode : uint8_t {
  /// Only where the groups are many and so skewed that a second round is unlikely.
  kWhenSkewed,
  /// Whenever a group can be dropped, so that tests reach the second round with few rows.
  kAlways,
};

/// The descending order of a count or a sum, and the number of groups that the result has.
struct GroupRanking {
  /// By group, from 1. NaN stands for NULL, and infinity also for a sum that is NaN.
  std::vector<double> values;
  bool has_nulls_first = false;
  uint64_t limit = 0;
};

/// What the prunings of a state, and of the states that were merged into it, have left out.
class PruningRecord {
 public:
  bool is_empty() const { return pruning_count_ == 0; }

  /// Returns the groups to keep, ascending, or nothing to keep all. The record then refers to the
  /// kept groups, numbered from 1.
  std::optional<std::vector<uint32_t>> prune_groups(const GroupRanking& ranking, PruningMode mode);

  struct Candidates {
    /// Includes every group of the result.
    std::vector<uint32_t> groups;
    /// No pruning dropped a part of one of them.
    bool are_complete = true;
  };
  /// Returns nothing if a group that every pruning dropped may be in the result.
  std::optional<Candidates> find_candidates(const GroupRanking& ranking) const;

  /// Writes and empties the record.
  void take_record(ByteWriter& writer, size_t group_count);
  /// Adds such a record, whose group i + 1 is groups[i] here. Malformed input fails `reader`.
  void merge_record(ByteReader& reader, std::span<const uint32_t> groups, size_t group_count);

  size_t get_size_bytes() const { return kept_counts_.capacity() * sizeof(int64_t); }

 private:
  int64_t get_kept_count(size_t group) const {
    return group < kept_counts_.size() ? kept_counts_[group] : 0;
  }

  uint32_t pruning_count_ = 0;
  /// At least the magnitude of what was dropped of any one group.
  double max_error_ = 0;
  /// By group: the prunings that kept it. It is 0 for the groups past the end.
  std::vector<int64_t> kept_counts_;
};

}  // namespace nyala::exec
