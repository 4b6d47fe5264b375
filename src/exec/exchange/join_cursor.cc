#include "exec/exchange/join_cursor.h"

#include "exec/expression/operand_operations.h"
#include "exec/expression_builder.h"
#include "exec/plan/block_pruning.h"

namespace nyala::exec {
namespace {

/// Below one row in this many, storage is told which rows of a column are needed.
constexpr size_t kSparseRatio = 16;

ScanPlan make_pair_plan(const StageJoin& join) {
  std::vector<Expression> conjuncts;
  if (!has_exact_codes(join)) conjuncts = make_key_equalities(join);
  if (join.condition) conjuncts.push_back(*join.condition);
  return {.filter = make_predicate(ExpressionKind::kAnd, std::move(conjuncts))};
}

Vector gather_vector_rows(Vector vector, Type type, std::span<const uint16_t> rows,
                          ScratchArena& arena) {
  Operand elements{.width = vector.width, .data = vector.data, .null_bitmap = vector.null_bitmap};
  if (vector.encoding == VectorEncoding::kPlain) elements = import_vector(vector, type, 0, arena);
  elements = gather_rows(elements, rows, arena);
  vector.data = elements.data;
  vector.null_bitmap = elements.null_bitmap;
  return vector;
}

Vector make_null_vector(Type type, size_t row_count, ScratchArena& arena) {
  Vector vector{.null_bitmap = make_constant_operand(type, {}, arena).null_bitmap};
  if (get_physical_type(type) == PhysicalType::kInt64) return vector;
  auto* elements = arena.allocate_array<Int128>(row_count);
  std::fill_n(elements, row_count, 0);
  vector.encoding = VectorEncoding::kPlain;
  vector.data = elements;
  return vector;
}

}  // namespace

CompiledJoin::CompiledJoin(const StageJoin& source_join)
    : source(source_join),
      probe_plan({.filter = source.filter, .projections = source.keys}),
      pair_plan(make_pair_plan(source)) {}

Result<size_t> JoinCursor::ProbeBlock::advance_block() {
  vectors_.clear();
  return cursor->advance_block();
}

Result<Vector> JoinCursor::ProbeBlock::read_column(ColumnId column,
                                                   std::span<const uint16_t> selected_rows) {
  if (const auto found = vectors_.find(column); found != vectors_.end()) return found->second;
  ASSIGN_OR_RETURN(const Vector vector, cursor->read_column(column, selected_rows));
  return vectors_[column] = vector;
}

JoinCursor::JoinCursor(const CompiledJoin& join, const Schema& schema, size_t memory_limit_bytes)
    : join_(join),
      schema_(schema),
      probe_evaluator_(join.probe_plan, memory_limit_bytes),
      pair_evaluator_(join.pair_plan, memory_limit_bytes) {}

void JoinCursor::set_inputs(BlockCursor& probe_cursor, const JoinTable& table) {
  probe_block_.cursor = &probe_cursor;
  table_ = &table;
  block_kind_ = BlockKind::kProbeRows;
}

Result<size_t> JoinCursor::advance_block() {
  while (true) {
    if (block_kind_ == BlockKind::kProbeRows) {
      ASSIGN_OR_RETURN(const bool has_block, start_probe_block());
      if (!has_block) return 0;
    }
    arena_.release_arrays();
    RETURN_IF_ERROR(match_next_pairs());
    if (returns_build_columns(join_.source.kind) && pairs_.count != 0) return pairs_.count;
    if (candidates_.count != 0) {
      // A block without visible rows, so that the caller can yield however long the chains are.
      remove_matched_candidates();
      visible_rows_.clear_rows();
      return pairs_.count;
    }
    block_kind_ = BlockKind::kProbeRows;
    if (join_.source.kind == JoinKind::kInner) continue;
    visible_rows_ = returns_unmatched_rows()
                        ? subtract_rows(probe_evaluator_.get_selected_rows(), matched_rows_)
                        : matched_rows_;
    if (!visible_rows_.is_empty()) return visible_rows_.get_batch_size();
  }
}

bool JoinCursor::can_probe_block_match() {
  const CompiledPlan& plan = join_.probe_plan;
  const auto read_statistics = [&](ColumnId column) { return probe_block_.get_statistics(column); };
  const auto can_be_true = [&](NodeIndex conjunct) {
    return derive_outcomes(plan, conjunct, read_statistics).can_be_true;
  };
  if (!std::ranges::all_of(plan.conjuncts, can_be_true)) return false;
  if (returns_unmatched_rows() || !has_exact_codes(join_.source)) return true;
  const Bounds bounds = table_->get_code_bounds();
  return compare_statistics({.accepts_equal = true},
                            derive_statistics(plan, plan.projections[0], read_statistics),
                            {.min = bounds.min, .max = bounds.max})
      .can_be_true;
}

Result<bool> JoinCursor::start_probe_block() {
  const bool is_table_empty = table_->get_code_bounds().is_empty();
  if (is_table_empty && !returns_unmatched_rows()) return false;
  const RowSet& rows = probe_evaluator_.get_selected_rows();
  for (bool has_rows = false; !has_rows;) {
    ASSIGN_OR_RETURN(const size_t row_count, probe_block_.advance_block());
    if (row_count == 0) return false;
    if (!can_probe_block_match()) continue;
    RETURN_IF_ERROR(probe_evaluator_.start_block(probe_block_, row_count));
    RETURN_IF_ERROR(probe_evaluator_.apply_filter());
    has_rows = probe_evaluator_.get_selected_count() != 0;
  }
  matched_rows_ = RowSet::make_empty(rows.get_batch_size());
  candidates_.count = 0;
  sparse_rows_.clear();
  if (is_table_empty) return true;

  std::vector<Operand> keys;
  for (const NodeIndex key : join_.probe_plan.projections) {
    ASSIGN_OR_RETURN(keys.emplace_back(), probe_evaluator_.evaluate_node(key, rows));
  }
  RowSet keyed_rows = rows;
  codes_ = compute_key_codes(join_.source, keys, keyed_rows, probe_evaluator_.get_arena());
  table_->find_candidates(codes_, keyed_rows, candidates_);
  if (!returns_unmatched_rows() && candidates_.count * kSparseRatio < rows.get_batch_size()) {
    sparse_rows_.assign(candidates_.probe_rows, candidates_.probe_rows + candidates_.count);
  }
  return true;
}

Result<void> JoinCursor::match_next_pairs() {
  const bool has_condition = !join_.pair_plan.conjuncts.empty();
  const bool stops_at_match = !has_condition && !returns_build_columns(join_.source.kind);
  block_kind_ = BlockKind::kPairs;
  pairs_.count = 0;
  while (candidates_.count != 0 && pairs_.count + candidates_.count <= kMaxBlockRows) {
    table_->advance_candidates(codes_, stops_at_match, candidates_, pairs_);
  }
  visible_rows_ = RowSet::make_full(pairs_.count);
  if (has_condition && pairs_.count != 0) {
    RETURN_IF_ERROR(pair_evaluator_.start_block(*this, pairs_.count));
    RETURN_IF_ERROR(pair_evaluator_.apply_filter());
    visible_rows_ = pair_evaluator_.get_selected_rows();
  }
  if (join_.source.kind == JoinKind::kInner) return {};
  visible_rows_.for_each_row([&](size_t pair) { matched_rows_.add_row(pairs_.probe_rows[pair]); });
  return {};
}

void JoinCursor::remove_matched_candidates() {
  size_t count = 0;
  for (size_t index = 0; index < candidates_.count; ++index) {
    const uint16_t probe_row = candidates_.probe_rows[count] = candidates_.probe_rows[index];
    candidates_.build_rows[count] = candidates_.build_rows[index];
    count += is_bit_set(matched_rows_.get_words(), probe_row) ? 0 : 1;
  }
  candidates_.count = count;
}

BlockStatistics JoinCursor::get_statistics(ColumnId column) {
  return is_build_column(column) ? BlockStatistics{} : probe_block_.get_statistics(column);
}

Result<Vector> JoinCursor::read_column(ColumnId column, std::span<const uint16_t> selected_rows) {
  if (!is_build_column(column)) return read_probe_column(column);
  const size_t index = column.value - join_.source.first_column.value;
  if (block_kind_ == BlockKind::kProbeRows) {
    return make_null_vector(join_.source.build_types[index], visible_rows_.get_batch_size(),
                            arena_);
  }
  return table_->get_rows().gather_vector(index, {pairs_.build_rows, pairs_.count}, arena_);
}

Result<Vector> JoinCursor::read_probe_column(ColumnId column) {
  ASSIGN_OR_RETURN(const Vector vector, probe_block_.read_column(column, sparse_rows_));
  if (block_kind_ == BlockKind::kProbeRows) return vector;
  return gather_vector_rows(vector, schema_.find_column(column)->type,
                            {pairs_.probe_rows, pairs_.count}, arena_);
}

}  // namespace nyala::exec
