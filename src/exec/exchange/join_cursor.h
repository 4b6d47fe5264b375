// The probe side of a hash join.
#pragma once

#include <absl/container/flat_hash_map.h>

#include "exec/exchange/join_table.h"
#include "exec/expression/batch_evaluator.h"
#include "exec/plan/compiled_plan.h"

namespace nyala::exec {

/// Immutable, and shared by the cursors of one request.
struct CompiledJoin {
  /// Requires a valid join, which it borrows.
  explicit CompiledJoin(const StageJoin& source_join);

  const StageJoin& source;
  /// The filter, and the keys as projections.
  CompiledPlan probe_plan;
  /// Its filter decides whether a pair of rows with equal codes matches.
  CompiledPlan pair_plan;
};

/// Presents the joined rows of another cursor as blocks, so that any plan, or another join, can
/// consume them. A column of either side is copied only if it is read.
class JoinCursor final : public BlockCursor {
 public:
  /// It borrows `join` and `schema`, which has the probe side's columns.
  JoinCursor(const CompiledJoin& join, const Schema& schema, size_t memory_limit_bytes);

  /// Restarts the cursor. It borrows both arguments until the next call.
  void set_inputs(BlockCursor& probe_cursor, const JoinTable& table);

  Result<size_t> advance_block() override;
  BlockStatistics get_statistics(ColumnId column) override;
  Result<const uint64_t*> read_visible_rows() override { return visible_rows_.get_words(); }
  Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override;

 private:
  /// The current block of the probe side. Unlike the cursor that it wraps, it lets a column be read
  /// again, for the same rows or fewer.
  class ProbeBlock final : public BlockCursor {
   public:
    Result<size_t> advance_block() override;
    BlockStatistics get_statistics(ColumnId column) override {
      return cursor->get_statistics(column);
    }
    Result<const uint64_t*> read_visible_rows() override { return cursor->read_visible_rows(); }
    Result<Vector> read_column(ColumnId column, std::span<const uint16_t> selected_rows) override;

    BlockCursor* cursor = nullptr;

   private:
    absl::flat_hash_map<ColumnId, Vector> vectors_;
  };

  enum class BlockKind : uint8_t {
    /// The rows of pairs_.
    kPairs,
    /// The rows of the probe block, with NULL in the build columns. It ends that probe block.
    kProbeRows,
  };

  bool is_build_column(ColumnId column) const {
    return column.value - join_.source.first_column.value < join_.source.build_types.size();
  }
  bool returns_unmatched_rows() const {
    return join_.source.kind == JoinKind::kLeft || join_.source.kind == JoinKind::kAnti;
  }
  bool can_probe_block_match();
  /// Returns false at the end of the probe side.
  Result<bool> start_probe_block();
  /// Starts a kPairs block, which may be empty.
  Result<void> match_next_pairs();
  void remove_matched_candidates();
  Result<Vector> read_probe_column(ColumnId column);

  const CompiledJoin& join_;
  const Schema& schema_;
  const JoinTable* table_ = nullptr;

  ProbeBlock probe_block_;
  BatchEvaluator probe_evaluator_;
  const int64_t* codes_ = nullptr;
  RowPairs candidates_;
  RowSet matched_rows_;
  /// The probe rows that can be in the result, if they are few. Otherwise empty.
  std::vector<uint16_t> sparse_rows_;

  BlockKind block_kind_ = BlockKind::kProbeRows;
  RowPairs pairs_;
  RowSet visible_rows_;
  BatchEvaluator pair_evaluator_;
  /// Holds the vectors of the current block.
  ScratchArena arena_;
};

}  // namespace nyala::exec
