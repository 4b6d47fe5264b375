// The build side of a hash join.
#pragma once

#include <span>
#include <vector>

#include "exec/exchange/partitioned_run.h"
#include "exec/exchange/row_table.h"
#include "exec/exchange/stage_plan.h"

namespace nyala::exec {

/// True if the join has one integer key, which is its own code. The code of other keys is their
/// hash, so rows with equal codes must still be compared.
bool has_exact_codes(const StageJoin& join);
/// Returns the code of each of `rows`, after removing those with a NULL key from it.
const int64_t* compute_key_codes(const StageJoin& join, std::span<const Operand> keys, RowSet& rows,
                                 ScratchArena& arena);

/// Pairs of a row of a probe block and a row of a JoinTable.
struct RowPairs {
  size_t count = 0;
  uint16_t probe_rows[kMaxBlockRows];
  uint32_t build_rows[kMaxBlockRows];
};

/// Chains the rows of each slot. The slot of a code is its offset in a dense range, or else a hash.
/// Immutable, and so thread-safe, once it is built.
class JoinTable {
 public:
  /// It borrows `join` and the runs of `data`.
  JoinTable(const StageJoin& join, PartitionData data)
      : join_(join), reader_(std::move(data.chunk_lists)), rows_(join.build_types) {}

  /// Decodes or indexes about max_block_count blocks.
  Result<void> run_build_step(size_t max_block_count);
  bool is_built() const { return !first_rows_.empty() && indexed_count_ == entries_.size(); }
  size_t get_size_bytes() const;

  // These require is_built().
  const RowTable& get_rows() const { return rows_; }
  /// Empty if no row can match.
  Bounds get_code_bounds() const { return code_bounds_; }
  /// Pairs each of `rows` with the first row of its slot, if there is one.
  void find_candidates(const int64_t* codes, const RowSet& rows, RowPairs& candidates) const;
  /// Appends the candidates with equal codes to `matches`, which must have room for all, and moves
  /// each to the next row of its slot. Removes those without one, and with stops_at_match those
  /// that have matched.
  void advance_candidates(const int64_t* codes, bool stops_at_match, RowPairs& candidates,
                          RowPairs& matches) const;

 private:
  static constexpr uint32_t kNoRow = UINT32_MAX;

  struct Entry {
    int64_t code = 0;
    uint32_t next_row = kNoRow;
    bool has_key = false;
  };

  /// Returns false at the end of the input.
  Result<bool> decode_block();
  void allocate_slots();
  /// Requires a code within code_bounds_.
  size_t find_slot(int64_t code) const {
    return ((static_cast<uint64_t>(code) - static_cast<uint64_t>(code_bounds_.min)) *
            slot_multiplier_) >>
           slot_shift_;
  }

  const StageJoin& join_;
  ChunkReader reader_;
  RowTable rows_;
  ScratchArena arena_;
  /// By row.
  std::vector<Entry> entries_;
  Bounds code_bounds_;
  /// By slot. Empty until all rows are decoded.
  std::vector<uint32_t> first_rows_;
  uint64_t slot_multiplier_ = 1;
  int slot_shift_ = 0;
  size_t indexed_count_ = 0;
  /// A slot has several rows, or may have a row with another code than the probe's.
  bool needs_entries_ = false;
};

}  // namespace nyala::exec
