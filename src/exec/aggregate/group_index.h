// Assigns consecutive numbers to distinct tuples of integers.
#pragma once

#include <span>
#include <vector>

#include "exec/aggregate/dense_layout.h"
#include "exec/expression/operand.h"
#include "exec/kernels/hash_table.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// Groups are numbered from 1 in order of appearance. Group 0 stands for "no group", so that loops
/// over a batch need no branch for the rows that they should ignore.
///
/// While the product of the keys' ranges is small, a tuple is found by its mixed-radix position in
/// an array; otherwise by hashing. Either index is rebuilt from the stored keys when needed.
class GroupIndex {
 public:
  /// Both arrays are indexed by group.
  struct KeyColumn {
    std::vector<int64_t> values{0};
    std::vector<uint8_t> null_flags{0};
    Bounds bounds;  ///< Of the values that are not NULL.
    bool has_nulls = false;
  };

  /// Requires at least one key.
  GroupIndex(size_t key_count, size_t memory_limit_bytes);

  /// Returns the group of each row of the batch, adding those that are new, and 0 outside `rows`.
  /// The keys are kIntegers.
  const uint32_t* find_groups(std::span<const Operand> keys, const RowSet& rows,
                              ScratchArena& arena);

  /// Announces row_count rows, so that the first of them already get the better index.
  void expect_rows(size_t row_count) { budget_.add_rows(row_count); }

  size_t get_group_count() const { return group_count_; }
  const KeyColumn& get_key_column(size_t index) const { return columns_[index]; }
  size_t get_size_bytes() const;

 private:
  /// The digit of one key in a slot number: 0 for NULL if has_null_digit, then the domain.
  struct Dimension {
    Bounds domain;
    bool has_null_digit = false;
    uint32_t multiplier = 0;

    int64_t get_origin() const {
      return static_cast<int64_t>(static_cast<uint64_t>(domain.min) - (has_null_digit ? 1 : 0));
    }
  };

  bool is_dense() const { return !slot_groups_.empty(); }
  /// Extends the dimensions to the batch, and returns true if one changed.
  bool grow_dimensions(std::span<const Operand> keys, const RowSet& rows);
  void rebuild_index();
  void rebuild_array(size_t slot_count);
  void rebuild_hash_table();
  void find_by_slot(std::span<const Operand> keys, const RowSet& rows, uint32_t* groups,
                    ScratchArena& arena);
  void find_by_hash(std::span<const Operand> keys, const RowSet& rows, uint32_t* groups,
                    ScratchArena& arena);
  void append_keys(std::span<const Operand> keys, std::span<const uint16_t> new_rows,
                   ScratchArena& arena);

  std::vector<KeyColumn> columns_;
  size_t group_count_ = 0;
  DenseBudget budget_;
  std::vector<Dimension> dimensions_;
  std::vector<uint32_t> slot_groups_;
  HashTable hash_table_;
};

}  // namespace nyala::exec
