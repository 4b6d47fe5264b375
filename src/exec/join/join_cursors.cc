#include "exec/join/join_cursors.h"

#include <array>
#include <numeric>

#include "exec/expression/operand_operations.h"
#include "exec/join/pair_batch.h"

namespace nyala::exec {
namespace {

using enum JoinColumn::Side;

void list_rows(const RowSet& rows, uint16_t* output) {
  static constexpr auto kRowIndexes = [] {
    std::array<uint16_t, kMaxBlockRows + kVectorPaddingBytes> indexes{};
    std::iota(indexes.begin(), indexes.end(), 0);
    return indexes;
  }();
  compress_elements(make_array_operand(kRowIndexes.data()), rows, output);
}

RowSet select_lone_rows(LoneRows kind, const RowSet& rows, const RowSet& matched_rows) {
  if (kind == LoneRows::kMatched) return matched_rows;
  return kind == LoneRows::kAll ? rows : subtract_rows(rows, matched_rows);
}

Operand make_marks(const RowSet& matched_rows, ScratchArena& arena) {
  const PackedOutput marks = allocate_packed({0, 1}, 1, matched_rows.get_batch_size(), arena);
  convert_integers(make_integer_constant(0), matched_rows.get_batch_size(), marks);
  blend_integers(make_integer_constant(1), matched_rows, marks);
  return marks.get_operand();
}

Result<void> make_second_match_error() {
  return make_error(ErrorCode::kConflict, "more than one row returned by a scalar subquery");
}

/// For each input batch, it returns blocks of pairs, and then the batch itself if it has lone rows.
/// A "candidate" is a probe row with the next build row to try. All candidates advance together.
class ProbeCursor final : public OperandCursor {
 public:
  ProbeCursor(CursorPointer input, Selection selection, JoinState& state, TaskContext& context)
      : state_(state),
        input_(std::move(input)),
        reader_(std::move(selection), *input_, context),
        pairs_(state, reader_, context),
        keys_(state.keys.size()),
        copy_charge_(context) {
    if (!state.range_index) return;
    range_evaluator_.emplace(state.range_index->get_probe_plan(),
                             context.options.memory_limit_bytes);
    end_positions_ = PaddedArray<uint32_t>(kMaxBlockRows);
  }

 private:
  /// The last two only find the probe rows whose mark is NULL.
  enum class Pass : uint8_t { kNone, kChains, kUnknownBuildRows, kUnknownProbeRows };

  Result<size_t> produce_block() override {
    RETURN_IF_ERROR(copy_charge_.set_bytes(0));
    if (pass_ == Pass::kNone) {
      ASSIGN_OR_RETURN(const bool has_batch, reader_.advance_batch());
      if (!has_batch) return 0;
      if (reader_.get_selected_count() == 0) return show_no_rows();
      RETURN_IF_ERROR(start_batch());
    }
    constexpr size_t kMaxPairBatchesPerBlock = 4;
    for (size_t count = 0; candidate_count_ > 0; ++count) {
      if (count == kMaxPairBatchesPerBlock) return show_no_rows();
      RETURN_IF_ERROR(find_matches());
      if (candidate_count_ == 0 && state_.lone_probe_rows == LoneRows::kNone) pass_ = Pass::kNone;
      returns_pairs_ = state_.returns_pairs && pairs_.get_count() > 0;
      if (returns_pairs_) return pairs_.get_count();
    }
    if (state_.has_unknown_keys && pass_ != Pass::kUnknownProbeRows) {
      RETURN_IF_ERROR(start_unknown_pass());
      return show_no_rows();
    }
    pass_ = Pass::kNone;
    returns_pairs_ = false;
    if (state_.lone_probe_rows == LoneRows::kNone) return show_no_rows();
    lone_rows_ =
        select_lone_rows(state_.lone_probe_rows, reader_.get_selected_rows(), matched_rows_);
    return show_rows(lone_rows_);
  }

  Result<Operand> read_output(size_t index) override {
    const JoinColumn& column = state_.outputs[index];
    if (returns_pairs_) return read_paired_output(column);
    if (column.side == kProbe) return reader_.read_output(column.index);
    if (column.side == kBuild) return make_constant_operand(column.type, {}, get_arena());
    Operand marks = make_marks(matched_rows_, get_arena());
    if (state_.has_unknown_keys) marks.null_bitmap = unknown_rows_.get_words();
    return marks;
  }

  Result<Operand> read_paired_output(const JoinColumn& column) {
    ASSIGN_OR_RETURN(const Operand values, pairs_.read_pairs(column, get_arena()));
    if (column.side == kBuild ? state_.table.has_long_strings() : pairs_.may_repeat_probe_rows()) {
      RETURN_IF_ERROR(copy_charge_.add_bytes(count_string_bytes(values, pairs_.get_count())));
    }
    return values;
  }

  Result<void> start_batch() {
    for (size_t index = 0; index < keys_.size(); ++index) {
      ASSIGN_OR_RETURN(keys_[index], reader_.read_output(state_.keys[index].probe_index));
    }
    RowSet rows = reader_.get_selected_rows();
    const uint32_t* chains = state_.table.find_chains(keys_, rows, hasher_, get_arena());
    candidate_count_ = rows.count_rows();
    std::copy_n(chains, candidate_count_, build_rows_.get_data());
    if (candidate_count_ > 0 && state_.lone_probe_rows <= LoneRows::kMatched) {
      // The other columns are then read only for these rows.
      reader_.select_rows(rows);
      reader_.compact_batch();
      rows = reader_.get_selected_rows();
    }
    list_rows(rows, probe_rows_.get_data());
    matched_rows_ = unknown_rows_ = RowSet::make_empty(rows.get_batch_size());
    pass_ = Pass::kChains;
    if (needs_only_chain_existence()) {
      matched_rows_ = rows;
      candidate_count_ = 0;
    }
    if (range_evaluator_ && candidate_count_ > 0) narrow_chains(rows);
    return {};
  }

  /// From now on, the candidates have positions in the range index instead of build rows.
  void narrow_chains(const RowSet& rows) {
    auto* ranges = get_arena().allocate_array<PositionRange>(candidate_count_);
    state_.range_index->find_ranges(
        *range_evaluator_, [&](size_t index) { return reader_.read_output(index); }, rows,
        build_rows_.get_data(), ranges);
    keep_candidates([&](uint16_t probe_row, uint32_t& position) {
      position = ranges->first;
      end_positions_[probe_row] = ranges++->end;
      return position < end_positions_[probe_row];
    });
  }

  bool needs_only_chain_existence() const {
    return !state_.returns_pairs && state_.lone_build_rows == LoneRows::kNone &&
           !state_.condition && state_.table.has_exact_codes();
  }

  /// A probe row with a NULL has to try every build row, and any other only those with a NULL.
  Result<void> start_unknown_pass() {
    pass_ = pass_ == Pass::kChains ? Pass::kUnknownBuildRows : Pass::kUnknownProbeRows;
    const RowSet unmatched_rows = subtract_rows(reader_.get_selected_rows(), matched_rows_);
    RowSet rows = unmatched_rows;
    for (const JoinState::Key& key : state_.keys) {
      if (key.null_comparison != NullComparison::kNullIsUnknown) continue;
      ASSIGN_OR_RETURN(const Operand values, reader_.read_output(key.probe_index));
      rows.remove_rows(values.null_bitmap);
    }
    if (pass_ == Pass::kUnknownProbeRows) rows = subtract_rows(unmatched_rows, rows);
    next_position_ = 0;
    candidate_count_ = get_unknown_pass_length() == 0 ? 0 : rows.count_rows();
    list_rows(rows, probe_rows_.get_data());
    return {};
  }

  size_t get_unknown_pass_length() const {
    return pass_ == Pass::kUnknownBuildRows ? state_.unknown_build_rows.size()
                                            : state_.table.get_row_count();
  }

  /// Replaces pairs_ by the next matching ones, of which there may be none.
  Result<void> find_matches() {
    const bool needs_comparison = pass_ != Pass::kChains || !state_.table.has_exact_codes();
    // Without a condition, the first pair of a row is nearly always the only one that is needed.
    const bool needs_one_round = !state_.returns_pairs && !state_.condition;
    pairs_.clear_pairs();
    do {
      add_candidate_pairs();
    } while (!needs_one_round && candidate_count_ > 0 &&
             pairs_.get_count() + candidate_count_ <= kMaxBlockRows);
    if (needs_comparison) RETURN_IF_ERROR(pairs_.keep_equal_keys(pass_ != Pass::kChains));
    RETURN_IF_ERROR(pairs_.keep_satisfying_pairs());
    if (state_.lone_build_rows != LoneRows::kNone) RETURN_IF_ERROR(mark_build_rows());
    return state_.lone_probe_rows != LoneRows::kNone ? mark_probe_rows() : Result<void>();
  }

  void add_candidate_pairs() {
    uint32_t* paired_rows = pairs_.add_pairs({probe_rows_.get_data(), candidate_count_});
    if (pass_ != Pass::kChains) {
      const size_t position = next_position_++;
      std::fill_n(
          paired_rows, candidate_count_,
          pass_ == Pass::kUnknownBuildRows ? state_.unknown_build_rows[position] : position);
      if (next_position_ == get_unknown_pass_length()) candidate_count_ = 0;
      return;
    }
    if (range_evaluator_) {
      return keep_candidates(
          [&, rows = state_.range_index->get_rows()](uint16_t probe_row, uint32_t& position) {
            *paired_rows++ = rows[position];
            return ++position < end_positions_[probe_row];
          });
    }
    std::copy_n(build_rows_.get_data(), candidate_count_, paired_rows);
    const uint32_t* next_rows = state_.table.get_next_rows();
    if (next_rows == nullptr) {
      candidate_count_ = 0;
      return;
    }
    keep_candidates([&](uint16_t, uint32_t& row) { return (row = next_rows[row]) != kNoRow; });
  }

  /// `is_kept(uint16_t probe_row, uint32_t& build_row)` may change the build row.
  template <class Predicate>
  void keep_candidates(Predicate is_kept) {
    uint16_t* const probe_rows = probe_rows_.get_data();
    uint32_t* const build_rows = build_rows_.get_data();
    size_t kept_count = 0;
    for (size_t index = 0, count = candidate_count_; index < count; ++index) {
      const uint16_t probe_row = probe_rows[index];
      uint32_t build_row = pass_ == Pass::kChains ? build_rows[index] : 0;
      const bool keeps_candidate = is_kept(probe_row, build_row);
      probe_rows[kept_count] = probe_row;
      build_rows[kept_count] = build_row;
      kept_count += keeps_candidate ? 1 : 0;
    }
    candidate_count_ = kept_count;
  }

  void remove_candidates(const RowSet& rows) {
    keep_candidates([&](uint16_t row, uint32_t&) { return !is_bit_set(rows.get_words(), row); });
  }

  Result<void> mark_probe_rows() {
    RowSet& rows = pass_ == Pass::kChains ? matched_rows_ : unknown_rows_;
    const size_t old_count = rows.count_rows();
    if (pairs_.has_every_probe_row()) {
      rows = reader_.get_selected_rows();
    } else {
      for (const uint16_t row : pairs_.get_probe_rows()) rows.add_row(row);
    }
    if (state_.limits_probe_matches && rows.count_rows() != old_count + pairs_.get_count()) {
      return make_second_match_error();
    }
    if (!state_.returns_pairs && pairs_.get_count() > 0) remove_candidates(rows);
    return {};
  }

  Result<void> mark_build_rows() {
    uint8_t* const flags = state_.build_match_flags.data();
    // Without a condition, whoever has marked a row goes on to mark the rest of its chain.
    const bool shares_chains = !state_.returns_pairs && !state_.condition && candidate_count_ > 0;
    RowSet finished_rows = RowSet::make_empty(matched_rows_.get_batch_size());
    for (size_t index = 0; index < pairs_.get_count(); ++index) {
      const std::atomic_ref flag(flags[pairs_.get_build_rows()[index]]);
      if (state_.limits_build_matches) {
        if (flag.exchange(1, std::memory_order_relaxed) != 0) return make_second_match_error();
      } else if (flag.load(std::memory_order_relaxed) == 0) {
        flag.store(1, std::memory_order_relaxed);
      } else if (shares_chains) {
        finished_rows.add_row(pairs_.get_probe_rows()[index]);
      }
    }
    if (shares_chains) remove_candidates(finished_rows);
    return {};
  }

  JoinState& state_;
  const CursorPointer input_;
  BatchReader reader_;
  PairBatch pairs_;
  KeyHasher hasher_;
  std::vector<Operand> keys_;
  std::optional<BatchEvaluator> range_evaluator_;
  /// The pairs can repeat a string, and a consumer copies a whole block before it checks its
  /// memory.
  MemoryCharge copy_charge_;

  /// The state of the current input batch.
  Pass pass_ = Pass::kNone;
  size_t candidate_count_ = 0;
  PaddedArray<uint16_t> probe_rows_{kMaxBlockRows};
  PaddedArray<uint32_t> build_rows_{kMaxBlockRows};
  /// By probe row, with a range index.
  PaddedArray<uint32_t> end_positions_;
  size_t next_position_ = 0;
  RowSet matched_rows_;
  RowSet unknown_rows_;

  /// The current block is either pairs_ or lone_rows_.
  bool returns_pairs_ = false;
  RowSet lone_rows_;
};

/// Requires that all probes have ended.
class LoneBuildCursor final : public OperandCursor {
 public:
  /// The workers share next_row.
  LoneBuildCursor(const JoinState& state, std::atomic<size_t>& next_row)
      : state_(state), next_row_(next_row) {}

 private:
  Result<size_t> produce_block() override {
    first_row_ = next_row_.fetch_add(kMaxBlockRows, std::memory_order_relaxed);
    if (first_row_ >= state_.table.get_row_count()) return 0;
    const RowSet rows =
        RowSet::make_full(std::min(kMaxBlockRows, state_.table.get_row_count() - first_row_));
    matched_rows_ = rows;
    keep_within_bounds(make_array_operand(&state_.build_match_flags[first_row_]), {1, 1},
                       matched_rows_);
    lone_rows_ = select_lone_rows(state_.lone_build_rows, rows, matched_rows_);
    return show_rows(lone_rows_);
  }

  Result<Operand> read_output(size_t index) override {
    const JoinColumn& column = state_.outputs[index];
    if (column.side == kProbe) return make_constant_operand(column.type, {}, get_arena());
    if (column.side == kMark) return make_marks(matched_rows_, get_arena());
    return state_.table.get_column(column.index)
        .read_rows(first_row_, get_block_row_count(), get_arena());
  }

  const JoinState& state_;
  std::atomic<size_t>& next_row_;
  size_t first_row_ = 0;
  RowSet matched_rows_;
  RowSet lone_rows_;
};

}  // namespace

void add_join_probe(Stream& stream, std::shared_ptr<JoinState> state, size_t build_row_count,
                    TaskContext& context) {
  std::vector<Type> types;
  for (const JoinColumn& column : state->outputs) types.push_back(column.type);
  stream.add_reader_operator(types, [state, &context](CursorPointer input, Selection selection) {
    return std::make_unique<ProbeCursor>(std::move(input), std::move(selection), *state, context);
  });
  if (state->lone_build_rows == LoneRows::kNone) return;
  const auto next_row = std::make_shared<std::atomic<size_t>>(0);
  stream.add_pipeline({build_row_count / (4 * kMaxBlockRows) + 1, [state, next_row] {
                         return std::make_unique<LoneBuildCursor>(*state, *next_row);
                       }});
}

}  // namespace nyala::exec
