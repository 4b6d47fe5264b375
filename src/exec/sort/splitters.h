// Assigns the rows of a table to ranges of the sorted order.
#pragma once

#include <span>
#include <vector>

#include "exec/sort/row_order.h"

namespace nyala::exec {

/// Equal rows are ordered by index, so that a frequent key can spread over several buckets.
class Splitters {
 public:
  /// `rows` are ascending, and each is the last of its bucket. One more bucket follows them.
  Splitters(const RowOrder& order, std::vector<uint32_t> rows);

  /// Returns the rows that divide a sample of a table into bucket_count buckets of equal size.
  static std::vector<uint32_t> choose_rows(const RowOrder& order, uint32_t row_count,
                                           size_t bucket_count);

  uint32_t* find_buckets(std::span<const uint32_t> rows, ScratchArena& arena) const;

 private:
  const RowOrder& order_;
  const std::vector<uint32_t> rows_;
  std::vector<uint64_t> words_;
};

}  // namespace nyala::exec
