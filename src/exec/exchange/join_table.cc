#include "exec/exchange/join_table.h"

#include "exec/exchange/key_hashing.h"
#include "exec/kernels/kernels.h"

namespace nyala::exec {
namespace {

/// Clearing this many slots costs less than one cache miss, which keys that arrive in order avoid.
constexpr size_t kMaxDenseSlotsPerRow = 16;

}  // namespace

bool has_exact_codes(const StageJoin& join) {
  return join.keys.size() == 1 && get_physical_type(join.keys[0].type) == PhysicalType::kInt64;
}

const int64_t* compute_key_codes(const StageJoin& join, std::span<const Operand> keys, RowSet& rows,
                                 ScratchArena& arena) {
  for (const Operand& key : keys) rows.remove_rows(key.null_bitmap);
  if (!has_exact_codes(join)) return reinterpret_cast<const int64_t*>(hash_keys(keys, rows, arena));
  auto* codes = arena.allocate_array<int64_t>(rows.get_batch_size());
  convert_integers(keys[0], rows.get_batch_size(), {codes, sizeof *codes});
  return codes;
}

Result<void> JoinTable::run_build_step(size_t max_block_count) {
  for (; first_rows_.empty() && max_block_count > 0; --max_block_count) {
    ASSIGN_OR_RETURN(const bool has_block, decode_block());
    if (!has_block) allocate_slots();
  }
  const size_t end_row =
      std::min(entries_.size(), indexed_count_ + max_block_count * kMaxBlockRows);
  uint32_t least_next_row = kNoRow;
  for (size_t row = indexed_count_; row < end_row; ++row) {
    Entry& entry = entries_[row];
    if (entry.has_key) entry.next_row = std::exchange(first_rows_[find_slot(entry.code)], row);
    least_next_row = std::min(least_next_row, entry.next_row);
  }
  needs_entries_ |= least_next_row != kNoRow;
  indexed_count_ = end_row;
  return {};
}

Result<bool> JoinTable::decode_block() {
  const size_t first_row = rows_.get_row_count();
  ASSIGN_OR_RETURN(const size_t row_count, reader_.read_block(rows_));
  if (row_count == 0) return false;
  arena_.release_arrays();
  const std::span block_rows = list_consecutive_rows(first_row, row_count, arena_);
  std::vector<Operand> keys(join_.keys.size());
  for (size_t index = 0; index < keys.size(); ++index) {
    keys[index] = rows_.gather_operand(index, block_rows, arena_);
  }
  RowSet keyed_rows = RowSet::make_full(row_count);
  const int64_t* codes = compute_key_codes(join_, keys, keyed_rows, arena_);
  code_bounds_.include_bounds(find_bounds(make_array_operand(codes), keyed_rows));
  entries_.resize(first_row + row_count);
  keyed_rows.for_each_row(
      [&](size_t row) { entries_[first_row + row] = {.code = codes[row], .has_key = true}; });
  return true;
}

void JoinTable::allocate_slots() {
  arena_ = {};
  if (code_bounds_.is_empty()) return first_rows_.assign(1, kNoRow);
  if (code_bounds_.get_span() / kMaxDenseSlotsPerRow < entries_.size()) {
    return first_rows_.assign(code_bounds_.get_span() + 1, kNoRow);
  }
  first_rows_.assign(std::bit_ceil(std::max(2 * entries_.size(), kMaxBlockRows)), kNoRow);
  slot_multiplier_ = 0x9e37'79b9'7f4a'7c15;
  slot_shift_ = 64 - std::countr_zero(first_rows_.size());
  needs_entries_ = true;
}

size_t JoinTable::get_size_bytes() const {
  return rows_.get_size_bytes() + entries_.capacity() * sizeof(Entry) +
         first_rows_.size() * sizeof(uint32_t);
}

void JoinTable::find_candidates(const int64_t* codes, const RowSet& rows,
                                RowPairs& candidates) const {
  RowSet bounded_rows = rows;
  keep_within_bounds(make_array_operand(codes), code_bounds_, bounded_rows);
  const uint32_t* first_rows = first_rows_.data();
  // A loop of its own, so that the cache misses overlap.
  uint32_t found_rows[kMaxBlockRows];
  bounded_rows.for_each_row(
      [&](size_t row) { found_rows[row] = first_rows[find_slot(codes[row])]; });
  size_t count = 0;
  bounded_rows.for_each_row([&](size_t row) {
    candidates.probe_rows[count] = row;
    candidates.build_rows[count] = found_rows[row];
    count += found_rows[row] != kNoRow ? 1 : 0;
  });
  candidates.count = count;
}

void JoinTable::advance_candidates(const int64_t* codes, bool stops_at_match, RowPairs& candidates,
                                   RowPairs& matches) const {
  const size_t candidate_count = std::exchange(candidates.count, 0);
  if (!needs_entries_) {
    std::copy_n(candidates.probe_rows, candidate_count, matches.probe_rows + matches.count);
    std::copy_n(candidates.build_rows, candidate_count, matches.build_rows + matches.count);
    matches.count += candidate_count;
    return;
  }
  constexpr size_t kPrefetchDistance = 16;
  const Entry* entries = entries_.data();
  size_t match_count = matches.count;
  size_t remaining_count = 0;
  for (size_t index = 0; index < candidate_count; ++index) {
    const size_t later_index = std::min(index + kPrefetchDistance, candidate_count - 1);
    __builtin_prefetch(entries + candidates.build_rows[later_index]);
    const uint16_t probe_row = matches.probe_rows[match_count] = candidates.probe_rows[index];
    const uint32_t build_row = matches.build_rows[match_count] = candidates.build_rows[index];
    const Entry entry = entries[build_row];
    const bool is_match = entry.code == codes[probe_row];
    match_count += size_t{is_match};
    candidates.probe_rows[remaining_count] = probe_row;
    candidates.build_rows[remaining_count] = entry.next_row;
    remaining_count += size_t{entry.next_row != kNoRow} & size_t{!(is_match && stops_at_match)};
  }
  matches.count = match_count;
  candidates.count = remaining_count;
}

}  // namespace nyala::exec
