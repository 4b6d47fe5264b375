// When an array indexed by value may replace a hash table, and how it grows.
#pragma once

#include <algorithm>

#include "exec/expression/operand.h"

namespace nyala::exec {

/// Limits the size of a dense array by the work that it can save and by the memory limit.
class DenseBudget {
 public:
  explicit DenseBudget(size_t memory_limit_bytes)
      : max_bytes_(std::min(memory_limit_bytes / 4, kMaxBytes)) {}

  void add_rows(size_t row_count) { row_count_ += row_count; }

  /// entry_count is a lower bound on what a hash table would hold instead.
  size_t get_allowed_bytes(size_t entry_count) const {
    const size_t clearable_bytes =
        std::min(row_count_ * kEarlyBytesPerRow, kEarlyBytes) + row_count_ * kBytesPerRow;
    return std::min(
        {clearable_bytes, std::max(kSparseBytes, entry_count * kBytesPerEntry), max_bytes_});
  }

  /// After a rejection, the array is not reconsidered until the row count has doubled, which bounds
  /// the cost of converting back and forth.
  void record_rejection() { retry_row_count_ = 2 * row_count_; }
  bool is_retry_due() const { return row_count_ >= retry_row_count_; }

 private:
  /// Clearing this much costs about as much as hashing one row.
  static constexpr size_t kBytesPerRow = 64;
  /// The first rows are usually followed by more.
  static constexpr size_t kEarlyBytesPerRow = 2048;
  static constexpr size_t kEarlyBytes = 1 << 20;
  /// Above kSparseBytes, the array must not be much larger than a hash table.
  static constexpr size_t kSparseBytes = 16 << 20;
  static constexpr size_t kBytesPerEntry = 64;
  /// Keeps the index of a bit within 32 bits.
  static constexpr size_t kMaxBytes = 512 << 20;

  size_t max_bytes_;
  size_t row_count_ = 0;
  size_t retry_row_count_ = 0;
};

/// Returns a domain that includes `domain` and `required`, with a margin on each side that had to
/// move, so that repeated growth takes amortized constant time.
inline Bounds grow_domain(Bounds domain, Bounds required) {
  if (domain.contains_bounds(required)) return domain;
  Bounds grown = domain;
  grown.include_bounds(required);
  const Int128 margin = grown.get_span() / (domain.is_empty() ? 16 : 2);
  if (grown.min < domain.min) grown.min = std::max<Int128>(grown.min - margin, kMinInt64);
  if (grown.max > domain.max) grown.max = std::min<Int128>(grown.max + margin, kMaxInt64);
  return grown;
}

}  // namespace nyala::exec
