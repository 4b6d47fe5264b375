// The groups of an aggregation, and the assignment of a batch's rows to them.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "exec/aggregate/group_index.h"
#include "exec/aggregate/key_encoder.h"
#include "exec/aggregate/row_partitioning.h"
#include "exec/expression/time_bins.h"
#include "exec/scan_plan.h"

namespace nyala::exec {

/// Selects groups by a key of physical type kInt64 or kBytes.
struct GroupKeyFilter {
  Type type;
  std::span<const Value> accepted_values;
};

/// Groups are numbered as in GroupIndex. Without keys, group 1 exists and is the only one.
class Grouping {
 public:
  Grouping(std::span<const Expression> keys, size_t memory_limit_bytes);

  size_t get_key_count() const { return keys_.size(); }
  size_t get_group_count() const { return index_ ? index_->get_group_count() : 1; }
  size_t get_size_bytes() const;

  /// Adds the groups of a batch with at least one row. A key that is_binned_key holds bin indexes.
  /// It modifies `keys`. The arguments must stay valid while the next two functions are used.
  void assign_rows(std::span<Operand> keys, const RowSet& rows, size_t max_partition_count,
                   ScratchArena& arena);
  /// The rows of each group, or nothing if there could be more than max_partition_count.
  std::span<const RowPartition> get_partitions() const { return partitions_; }
  /// The group of each row of the batch, computed at the first call.
  const uint32_t* find_row_groups();

  /// Removes all but the ascending `groups`, which become groups 1 and up. Requires keys.
  void keep_groups(std::span<const uint32_t> groups);
  /// Removes those of `groups` whose key at key_index fails `filter`.
  void keep_accepted_groups(size_t key_index, const GroupKeyFilter& filter,
                            std::vector<uint32_t>& groups) const;
  /// Writes the keys of `groups`, in the format of take_keys.
  void write_keys(std::span<const uint32_t> groups, ByteWriter& writer) const;
  /// Writes the keys of every group, and removes the groups.
  void take_keys(ByteWriter& writer);
  /// Adds such keys, and returns the local group of each. Malformed input fails `reader`. The
  /// source has one further key for each of `filters`, and the groups that those reject get group
  /// 0.
  std::vector<uint32_t> merge_keys(ByteReader& reader,
                                   std::span<const GroupKeyFilter> filters = {});
  /// The bytes of the strings that append_keys copies. Groups can share one string of the state.
  size_t count_string_bytes(size_t key_index, std::span<const uint32_t> groups) const;
  void append_keys(size_t key_index, std::span<const uint32_t> groups, Column& column) const;

 private:
  struct Key {
    Type type;
    KeyEncoder encoder;
    std::optional<TimeBins> bins;
  };

  /// One key of some groups that are to be added.
  struct SourceKey {
    KeyEncoder::Translation translation;
    Operand null_flags;
    Operand codes;
  };

  /// If `accepted_groups` is not null, it has a bit for each source group that is to be added.
  std::vector<uint32_t> add_keys(std::span<const SourceKey> source_keys, size_t group_count,
                                 ByteReader& reader, const uint64_t* accepted_groups = nullptr);
  const uint32_t* find_groups(std::span<Operand> keys, const RowSet& rows);
  void find_partition_groups();

  size_t memory_limit_bytes_;
  std::vector<Key> keys_;
  std::optional<GroupIndex> index_;
  PartitionGroupCache partition_groups_;

  /// The current batch.
  std::span<Operand> batch_keys_;
  const RowSet* batch_rows_ = nullptr;
  ScratchArena* arena_ = nullptr;
  std::vector<RowPartition> partitions_;
  const uint32_t* row_groups_ = nullptr;
};

}  // namespace nyala::exec
