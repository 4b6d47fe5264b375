// Pairs of a probe row and a build row.
#pragma once

#include <optional>

#include "exec/join/join_state.h"

namespace nyala::exec {

/// As a cursor, it has the columns of JoinState::inputs, and each block is the current pairs.
class PairBatch final : public OperandCursor {
 public:
  /// The probe rows belong to the current batch of `reader`.
  PairBatch(const JoinState& state, BatchReader& reader, TaskContext& context);

  size_t get_count() const { return count_; }
  std::span<const uint16_t> get_probe_rows() const { return {probe_rows_.get_data(), count_}; }
  std::span<const uint32_t> get_build_rows() const { return {build_rows_.get_data(), count_}; }

  /// True if pair i has probe row i, for the whole batch.
  bool has_every_probe_row() const {
    return is_ordered_ && count_ == reader_.get_selected_rows().get_batch_size();
  }

  bool may_repeat_probe_rows() const { return !is_ordered_; }

  void clear_pairs() { count_ = 0; }
  /// Adds a pair for each of the ascending probe_rows, and returns their build rows for the caller
  /// to fill. Requires at most kMaxBlockRows pairs in total.
  uint32_t* add_pairs(std::span<const uint16_t> probe_rows);

  /// With accepts_unknown, a NULL in a kNullIsUnknown key is equal to every value.
  Result<void> keep_equal_keys(bool accepts_unknown);
  Result<void> keep_satisfying_pairs();

  /// Requires a probe or a build column. The result is valid until the pairs change.
  Result<Operand> read_pairs(const JoinColumn& column, ScratchArena& arena);

 private:
  Result<size_t> produce_block() override { return count_; }
  Result<Operand> read_output(size_t index) override {
    return read_pairs(state_.inputs[index], get_arena());
  }
  void keep_pairs(const RowSet& pairs);

  const JoinState& state_;
  BatchReader& reader_;
  std::optional<BatchEvaluator> evaluator_;
  size_t count_ = 0;
  /// True if the probe rows are ascending.
  bool is_ordered_ = false;
  PaddedArray<uint16_t> probe_rows_{kMaxBlockRows};
  PaddedArray<uint32_t> build_rows_{kMaxBlockRows};
};

}  // namespace nyala::exec
