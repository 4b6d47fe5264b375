#include "exec/join/pair_batch.h"

#include "exec/expression/operand_operations.h"
#include "exec/expression/vector_comparison.h"

namespace nyala::exec {

PairBatch::PairBatch(const JoinState& state, BatchReader& reader, TaskContext& context)
    : state_(state), reader_(reader) {
  if (state.condition) evaluator_.emplace(*state.condition, context.options.memory_limit_bytes);
}

uint32_t* PairBatch::add_pairs(std::span<const uint16_t> probe_rows) {
  is_ordered_ = count_ == 0;
  std::ranges::copy(probe_rows, &probe_rows_[count_]);
  return &build_rows_[std::exchange(count_, count_ + probe_rows.size())];
}

Result<Operand> PairBatch::read_pairs(const JoinColumn& column, ScratchArena& arena) {
  if (column.side == JoinColumn::Side::kBuild) {
    return state_.table.gather_column(column.index, get_build_rows(), arena);
  }
  ASSIGN_OR_RETURN(const Operand values, reader_.read_output(column.index));
  if (has_every_probe_row()) return values;
  return gather_rows(values, get_probe_rows(), arena);
}

void PairBatch::keep_pairs(const RowSet& pairs) {
  const size_t count = pairs.count_rows();
  if (count == count_) return;
  const auto keep_elements = [&]<class Element>(PaddedArray<Element>& elements) {
    const Operand kept =
        compress_rows(make_array_operand(elements.get_data()), pairs, count, get_arena());
    std::copy_n(static_cast<const Element*>(kept.data), count, elements.get_data());
  };
  keep_elements(probe_rows_);
  keep_elements(build_rows_);
  count_ = count;
}

Result<void> PairBatch::keep_equal_keys(bool accepts_unknown) {
  ScratchArena& arena = get_arena();
  arena.release_arrays();
  RowSet pairs = RowSet::make_full(count_);
  for (const JoinState::Key& key : state_.keys) {
    ASSIGN_OR_RETURN(const Operand probe_values,
                     read_pairs({JoinColumn::Side::kProbe, key.probe_index}, arena));
    const Operand build_values =
        state_.table.gather_column(key.build_index, get_build_rows(), arena);
    const RowSet valid_probe_pairs = find_valid_rows(probe_values, pairs);
    RowSet equal_pairs = find_valid_rows(build_values, valid_probe_pairs);
    if (key.null_comparison == NullComparison::kNullIsEqual) {
      pairs.remove_rows(find_valid_rows(build_values, pairs));
      pairs.remove_rows(valid_probe_pairs);
    } else if (accepts_unknown && key.null_comparison == NullComparison::kNullIsUnknown) {
      pairs.remove_rows(equal_pairs);
    } else {
      pairs.clear_rows();
    }
    if (equal_pairs.is_empty()) continue;
    keep_satisfying_rows({.accepts_equal = true}, probe_values, build_values, equal_pairs, arena);
    pairs.add_rows(equal_pairs);
  }
  keep_pairs(pairs);
  return {};
}

Result<void> PairBatch::keep_satisfying_pairs() {
  if (!evaluator_ || count_ == 0) return {};
  RETURN_IF_ERROR(advance_block());
  RETURN_IF_ERROR(evaluator_->start_block(*this, count_));
  for (const NodeIndex conjunct : state_.condition->conjuncts) {
    if (evaluator_->get_selected_count() == 0) break;
    ASSIGN_OR_RETURN(const RowSet true_pairs,
                     evaluator_->find_true_rows(conjunct, evaluator_->get_selected_rows()));
    evaluator_->select_rows(true_pairs);
  }
  keep_pairs(evaluator_->get_selected_rows());
  return {};
}

}  // namespace nyala::exec
