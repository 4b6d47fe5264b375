#include "exec/join/range_index.h"

#include "exec/expression/comparison_kinds.h"
#include "exec/expression/operand_operations.h"
#include "exec/plan/plan_validation.h"

namespace nyala::exec {
namespace {

/// Further inequalities are left to the condition.
constexpr size_t kMaxInequalityCount = 4;

class SingleBlockCursor final : public OperandCursor {
 public:
  SingleBlockCursor(const RowSet& rows, const RangeIndex::ReadColumn& read_column)
      : rows_(rows), read_column_(read_column) {}

 private:
  Result<size_t> produce_block() override { return show_rows(rows_); }
  Result<Operand> read_output(size_t index) override { return read_column_(index); }

  const RowSet& rows_;
  const RangeIndex::ReadColumn& read_column_;
};

/// Calls `visit(size_t index, const Operand& integers)` for each projection that has no error in
/// `rows`. The join raises the others only if it reaches that conjunct for such a row.
template <class Visit>
void evaluate_numbers(const CompiledPlan& plan, BatchEvaluator& evaluator,
                      const RangeIndex::ReadColumn& read_column, const RowSet& rows, Visit visit) {
  SingleBlockCursor cursor(rows, read_column);
  if (!cursor.advance_block() || !evaluator.start_block(cursor, rows.get_batch_size())) return;
  for (size_t index = 0; index < plan.projections.size(); ++index) {
    const Result<Operand> values =
        evaluator.evaluate_node(plan.projections[index], evaluator.get_selected_rows());
    if (!values || !values->is_packed()) continue;
    visit(index, make_comparable(*values, true, rows.get_batch_size(), evaluator.get_arena()));
  }
}

void list_conjuncts(const Expression& condition, std::vector<const Expression*>& conjuncts) {
  if (condition.kind != ExpressionKind::kAnd) return conjuncts.push_back(&condition);
  for (const Expression& argument : condition.arguments) list_conjuncts(argument, conjuncts);
}

Expression shift_columns(Expression expression, uint32_t distance) {
  if (expression.kind == ExpressionKind::kColumn) expression.column.value -= distance;
  for (Expression& argument : expression.arguments) {
    argument = shift_columns(std::move(argument), distance);
  }
  return expression;
}

/// Returns the first position of `range` for which `is_before(int64_t)` is false.
template <class IsBefore>
uint32_t find_position(const int64_t* numbers, PositionRange range, IsBefore is_before) {
  if (range.first >= range.end) return range.first;
  uint32_t position = range.first;
  for (uint32_t length = range.end - range.first + 1; length > 1; length -= length / 2) {
    position += length / 2 * is_before(numbers[position + length / 2 - 1]);
  }
  return position;
}

}  // namespace

std::unique_ptr<RangeIndex> RangeIndex::create(const Expression& condition,
                                               size_t first_build_column, size_t end_build_column,
                                               TaskContext& context) {
  const auto is_of_side = [&](const Expression& operand, bool is_build) {
    const std::vector<ColumnId> columns = get_referenced_columns({.projections = {operand}});
    return !columns.empty() && std::ranges::all_of(columns, [&](ColumnId column) {
      return (column.value > first_build_column && column.value <= end_build_column) == is_build;
    });
  };
  std::vector<const Expression*> conjuncts;
  list_conjuncts(condition, conjuncts);
  auto index = std::make_unique<RangeIndex>(context);
  ScanPlan build_plan;
  ScanPlan probe_plan;
  for (const Expression* conjunct : conjuncts) {
    if (!is_comparison(conjunct->kind) || index->inequalities_.size() == kMaxInequalityCount ||
        get_physical_type(conjunct->arguments[0].type) == PhysicalType::kBytes) {
      continue;
    }
    const size_t build = is_of_side(conjunct->arguments[0], true) ? 0 : 1;
    Comparison comparison = Comparison::make_from_kind(conjunct->kind);
    if (build == 1) comparison = comparison.swap_operands();
    if (comparison.accepts_less == comparison.accepts_greater ||
        !is_of_side(conjunct->arguments[build], true) ||
        !is_of_side(conjunct->arguments[1 - build], false)) {
      continue;
    }
    index->inequalities_.emplace_back(comparison.accepts_greater, !comparison.accepts_equal);
    build_plan.projections.push_back(shift_columns(conjunct->arguments[build], first_build_column));
    probe_plan.projections.push_back(shift_columns(conjunct->arguments[1 - build],
                                                   first_build_column == 0 ? end_build_column : 0));
  }
  if (index->inequalities_.empty()) return nullptr;
  index->build_plan_.emplace(std::move(build_plan));
  index->probe_plan_.emplace(std::move(probe_plan));
  return index;
}

Phases RangeIndex::build_index(const JoinTable& table) {
  const size_t row_count = table.get_row_count();
  YIELD_IF_ERROR(charge_.set_bytes(row_count * (sizeof(uint32_t) + sizeof(PositionRange) +
                                                inequalities_.size() * 2 * sizeof(int64_t))));
  rows_ = PaddedArray<uint32_t>(row_count);
  chain_ranges_ = PaddedArray<PositionRange>(row_count);
  for (Inequality& inequality : inequalities_) {
    inequality.row_numbers = PaddedArray<int64_t>(row_count);
    inequality.extremes = PaddedArray<int64_t>(row_count);
  }
  constexpr size_t kBlocksPerStep = 8;
  co_yield make_loop_phase((row_count + kMaxBlockRows - 1) / kMaxBlockRows, kBlocksPerStep,
                           [&](size_t block, ScratchArena& arena) -> Result<void> {
                             evaluate_block(table, block * kMaxBlockRows, arena);
                             return {};
                           });
  const size_t slot_count = table.get_slot_count();
  co_yield make_loop_phase(slot_count, slot_count * kMaxBlockRows / row_count + 1,
                           [&](size_t slot, ScratchArena&) -> Result<void> {
                             if (table.get_chain(slot) != kNoRow)
                               sort_chain(table, table.get_chain(slot));
                             return {};
                           });
  for (Inequality& inequality : inequalities_) inequality.row_numbers = {};
}

void RangeIndex::evaluate_block(const JoinTable& table, size_t first_row, ScratchArena& arena) {
  const RowSet rows = RowSet::make_full(std::min(kMaxBlockRows, table.get_row_count() - first_row));
  // An unknown number excludes nothing, and a NULL as much as possible.
  for (const Inequality& inequality : inequalities_) {
    std::fill_n(&inequality.row_numbers[first_row], rows.get_batch_size(),
                inequality.is_lower_bound ? kMaxInt64 : kMinInt64);
  }
  BatchEvaluator evaluator(*build_plan_, context_.options.memory_limit_bytes);
  const auto read_column = [&](size_t index) {
    return table.get_column(index).read_rows(first_row, rows.get_batch_size(), arena);
  };
  evaluate_numbers(*build_plan_, evaluator, read_column, rows,
                   [&](size_t index, const Operand& numbers) {
                     const Inequality& inequality = inequalities_[index];
                     const int64_t null_number = inequality.is_lower_bound ? kMinInt64 : kMaxInt64;
                     for (size_t row = 0; row < rows.get_batch_size(); ++row) {
                       inequality.row_numbers[first_row + row] =
                           numbers.is_null(row) ? null_number : numbers.get_integer(row);
                     }
                   });
}

void RangeIndex::sort_chain(const JoinTable& table, uint32_t first_row) {
  std::vector<std::pair<int64_t, uint32_t>> entries;
  for (uint32_t row = first_row; row != kNoRow; row = table.get_next_rows()[row]) {
    entries.emplace_back(inequalities_[0].row_numbers[row], row);
  }
  std::ranges::sort(entries);
  const uint32_t first = next_position_.fetch_add(entries.size(), std::memory_order_relaxed);
  chain_ranges_[first_row] = {first, static_cast<uint32_t>(first + entries.size())};
  for (size_t index = 0; index < entries.size(); ++index)
    rows_[first + index] = entries[index].second;
  for (const Inequality& inequality : inequalities_) {
    int64_t extreme = inequality.is_lower_bound ? kMinInt64 : kMaxInt64;
    for (size_t step = 0; step < entries.size(); ++step) {
      const size_t position =
          first + (inequality.is_lower_bound ? step : entries.size() - 1 - step);
      const int64_t number = inequality.row_numbers[rows_[position]];
      extreme = inequality.is_lower_bound ? std::max(extreme, number) : std::min(extreme, number);
      inequality.extremes[position] = extreme;
    }
  }
}

void RangeIndex::find_ranges(BatchEvaluator& evaluator, const ReadColumn& read_column,
                             const RowSet& rows, const uint32_t* chains,
                             PositionRange* ranges) const {
  const size_t row_count = rows.count_rows();
  for (size_t index = 0; index < row_count; ++index) ranges[index] = chain_ranges_[chains[index]];
  evaluate_numbers(
      *probe_plan_, evaluator, read_column, rows, [&](size_t index, const Operand& numbers) {
        const Inequality& inequality = inequalities_[index];
        const int64_t* extremes = inequality.extremes.get_data();
        PositionRange* next_range = ranges;
        rows.for_each_row([&](size_t row) {
          PositionRange& range = *next_range++;
          const int64_t number = numbers.get_integer(row);
          // The extremes of the integers also stand for unknown numbers, so they never exclude a
          // tie.
          const int64_t margin =
              inequality.is_strict && number != kMinInt64 && number != kMaxInt64 ? 1 : 0;
          if (numbers.is_null(row)) {
            range.end = range.first;
          } else if (inequality.is_lower_bound) {
            range.first =
                find_position(extremes, range, [&](int64_t max) { return max < number + margin; });
          } else {
            range.end =
                find_position(extremes, range, [&](int64_t min) { return min <= number - margin; });
          }
        });
      });
}

}  // namespace nyala::exec
