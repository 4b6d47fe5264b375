// The result of a plan without aggregation.
#pragma once

#include <optional>
#include <span>
#include <vector>

#include "exec/expression/operand.h"
#include "exec/result/result_state.h"

namespace nyala::exec {

/// With sort keys, it discards all but the first `limit` rows whenever it has twice as many.
class RowBuffer final : public ResultState {
 public:
  RowBuffer(const ScanPlan& plan, size_t memory_limit_bytes);

  /// `columns` has one operand per output. Requires row_count <= get_remaining_count().
  Result<void> add_batch(std::span<const Operand> columns, size_t row_count);

  /// How many more rows can be added.
  uint64_t get_remaining_count() const;
  /// If set, `limit` rows have a first sort key that is not after this value, which may be NULL.
  const std::optional<Value>& get_threshold() const { return threshold_; }

  /// See ScanMerger for these two.
  void set_partial_limit(uint64_t limit) { partial_limit_ = limit; }
  bool is_result_exact();

  ColumnBatch take_rows();
  Result<ColumnBatch> take_result() override { return take_rows(); }
  bool is_limit_reached() const override { return get_remaining_count() == 0; }
  size_t get_size_bytes() const override { return nyala::get_size_bytes(rows_); }

 private:
  void take_state(ByteWriter& writer) override;
  Result<void> merge_state(ByteReader& reader) override;
  /// Adds the two halves of a batch one after the other.
  Result<void> add_halves(std::span<const Operand> columns, size_t row_count);
  void discard_excess_rows();
  void sort_and_limit();

  std::vector<Type> types_;
  std::vector<SortKey> sort_keys_;
  uint64_t limit_;
  uint64_t taken_count_ = 0;
  /// It has no columns until it has rows, so that an idle buffer costs nothing.
  ColumnBatch rows_;
  std::optional<Value> threshold_;
  std::optional<uint64_t> partial_limit_;
  /// The last row of each partial result that has reached partial_limit_.
  ColumnBatch last_rows_;
  /// A valid state without rows, which most servers return for a lookup. It is decoded only once.
  std::string empty_state_;
};

}  // namespace nyala::exec
