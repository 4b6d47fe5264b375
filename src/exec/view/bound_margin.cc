#include "exec/view/bound_margin.h"

#include <algorithm>

#include "exec/expression_builder.h"
#include "exec/scan_executor.h"
#include "exec/view/range_reader.h"

namespace nyala::exec {
namespace {

/// A range extends beyond the required values by at most this multiple of those or of the last
/// range.
constexpr double kMaxGrowthFactor = 8;
/// The part of that extension that is also added behind the move, for scans that arrive late.
constexpr int kTrailingDivisor = 8;
/// If many blocks overlap the range, a load is costly. The margin then aims at one row for this
/// many that it scans.
constexpr uint64_t kScannedRowsPerTargetRow = 512;

int64_t add_saturating(int64_t value, Int128 addend) {
  return static_cast<int64_t>(std::clamp<Int128>(value + addend, kMinInt64, kMaxInt64));
}

double count_values(Bounds values) {
  return values.is_empty() ? 0 : static_cast<double>(values.get_span()) + 1;
}

}  // namespace

BoundMargin::BoundMargin(Expression column, std::vector<Expression> columns)
    : column_(std::move(column)), columns_(std::move(columns)) {
  clear_rows();
}

void BoundMargin::clear_rows() {
  values_ = {};
  rows_ = {};
  for (const Expression& column : columns_) {
    rows_.columns.push_back(column.column);
    rows_.added_rows.columns.emplace_back(column.type);
    rows_.removed_rows.columns.emplace_back(column.type);
  }
}

Result<void> BoundMargin::load_rows(const TabletSetSnapshot& snapshot, Bounds required,
                                    bool is_rising, const Limits& limits) {
  double extension = kMaxGrowthFactor * std::max(count_values(required), count_values(values_));
  if (values_per_row_ != 0) {
    const uint64_t target_row_count =
        std::max(limits.target_row_count,
                 std::min(scanned_row_count_ / kScannedRowsPerTargetRow, limits.max_row_count / 4));
    extension = std::min(extension, values_per_row_ * static_cast<double>(target_row_count));
  }
  const auto leading = static_cast<Int128>(extension);
  const Int128 trailing = leading / kTrailingDivisor;
  const Bounds extended{add_saturating(required.min, is_rising ? -trailing : -leading),
                        add_saturating(required.max, is_rising ? leading : trailing)};
  if (read_range(snapshot, extended, limits)) return {};
  return read_range(snapshot, required, limits);
}

Result<void> BoundMargin::read_range(const TabletSetSnapshot& snapshot, Bounds values,
                                     const Limits& limits) {
  using enum ExpressionKind;
  const auto make_limit_error = [&] {
    return make_error(ErrorCode::kLimitExceeded,
                      "the margin of a view has too many rows: min={} max={}", values.min,
                      values.max);
  };
  const auto plan = std::make_shared<const CompiledPlan>(ScanPlan{
      .filter = make_predicate(kAnd, {make_comparison(kGreaterOrEqual, column_, values.min),
                                      make_comparison(kLessOrEqual, column_, values.max)}),
      .projections = columns_});
  ASSIGN_OR_RETURN(RangeReader reader, RangeReader::open_reader(snapshot, *plan));
  if (reader.get_row_count() > limits.max_scanned_row_count) return make_limit_error();
  ScanExecutor executor(plan, limits.max_bytes);
  while (const std::unique_ptr<BlockCursor> cursor = reader.open_next_cursor()) {
    for (ScanProgress progress = ScanProgress::kPaused; progress == ScanProgress::kPaused;) {
      ASSIGN_OR_RETURN(progress, executor.consume_blocks(*cursor, 1));
      if (executor.get_counters().matched_row_count > limits.max_row_count) {
        return make_limit_error();
      }
    }
  }
  clear_rows();
  values_ = values;
  scanned_row_count_ = reader.get_row_count();
  rows_.added_rows = executor.take_rows();
  values_per_row_ = count_values(values) / static_cast<double>(rows_.added_rows.row_count + 1);
  return {};
}

void BoundMargin::apply_changes(const ChangeFeed::DirectedStep& step, uint64_t max_row_count) {
  if (values_.is_empty()) return;
  copy_rows_in_range(step.get_added_rows(), rows_.added_rows);
  copy_rows_in_range(step.get_removed_rows(), rows_.removed_rows);
  if (rows_.added_rows.row_count > max_row_count) clear_rows();
}

void BoundMargin::copy_rows_in_range(const LabeledBatch& source, ColumnBatch& target) const {
  const Column& values = source.get_column(column_.column);
  for (size_t row = 0; row < source.rows->row_count; ++row) {
    const int64_t value = values.get_int64(row);
    if (value < values_.min || value > values_.max || values.is_null(row)) continue;
    for (size_t index = 0; index < rows_.columns.size(); ++index) {
      target.columns[index].append_value(source.get_column(rows_.columns[index]).get_value(row));
    }
    ++target.row_count;
  }
}

size_t BoundMargin::get_size_bytes() const {
  return nyala::get_size_bytes(rows_.added_rows) + nyala::get_size_bytes(rows_.removed_rows);
}

}  // namespace nyala::exec
