// The distinct values of each group, when their range is too large for a BitMatrix.
#pragma once

#include <span>
#include <vector>

#include "exec/expression/operand.h"
#include "exec/kernels/scratch_arena.h"

namespace nyala::exec {

/// A set of pairs of a group and a code. It appends new pairs and removes duplicates by sorting, in
/// batches. Unlike a hash table, that reads memory in order. See journal/design/scan-grouping.md.
class PairSet {
 public:
  /// Adds the pairs of `rows`. The arguments are kIntegers without NULLs.
  void add_pairs(const Operand& groups, const Operand& codes, const RowSet& rows,
                 ScratchArena& arena);
  /// Must precede get_codes after an addition.
  void remove_duplicates();

  /// Every group that has a pair is below it.
  size_t get_end_group() const { return end_group_; }
  /// Ascending.
  std::span<const int64_t> get_codes(size_t group) const {
    if (group >= end_group_) return {};
    return std::span(codes_).subspan(offsets_[group], offsets_[group + 1] - offsets_[group]);
  }
  /// The distinct pairs at the last remove_duplicates.
  size_t get_min_pair_count() const { return codes_.size(); }
  Bounds get_code_bounds() const { return code_bounds_; }
  size_t get_size_bytes() const;

 private:
  /// The distinct pairs: the codes of a group start at its offset, and end at the next.
  std::vector<size_t> offsets_{0};
  std::vector<int64_t> codes_;
  std::vector<uint32_t> added_groups_;
  std::vector<int64_t> added_codes_;
  size_t end_group_ = 0;
  Bounds code_bounds_;
};

}  // namespace nyala::exec
