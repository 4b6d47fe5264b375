#include "exec/sort/window_functions.h"

#include <cmath>

#include "common/data/type_categories.h"
#include "exec/sort/row_order.h"

namespace nyala::exec {
namespace {

using enum WindowFunctionKind;

/// The coordinates of NULLs and infinities, which no offset reaches or changes.
constexpr Int128 kInfinity = Int128{1} << 80;
constexpr Int128 kNullCoordinate = 2 * kInfinity;

/// `Int128 get_coordinate(size_t position)` never decreases, and the offsets apply to it.
template <class GetCoordinate>
void find_offset_frames(const WindowFrame& frame, GetCoordinate get_coordinate,
                        std::span<FrameBounds> frames) {
  const auto row_count = static_cast<uint32_t>(frames.size());
  uint32_t start = 0;
  uint32_t end = frame.end_offset ? 0 : row_count;
  for (size_t position = 0; position < row_count; ++position) {
    const Int128 coordinate = get_coordinate(position);
    const auto add_offset = [&](int64_t offset) {
      return coordinate > -kInfinity && coordinate < kInfinity ? coordinate + offset : coordinate;
    };
    if (frame.start_offset) {
      while (start < row_count && get_coordinate(start) < add_offset(*frame.start_offset)) ++start;
    }
    while (end < row_count && get_coordinate(end) <= add_offset(*frame.end_offset)) ++end;
    frames[position] = {start, std::max(start, end)};
  }
}

/// Calls `append(State)` with the combination of each frame's `State load(size_t position)`, in
/// amortized constant time and without an inverse. State{} is the identity of `combine`.
///
/// A frame is a suffix of the rows before `middle`, whose combinations are stored, and a running
/// combination of the later rows. So a frame with a fixed start is combined in the order of its
/// rows.
template <class State, class Load, class Combine, class Append>
void combine_frames(std::span<const FrameBounds> frames, Load load, Combine combine,
                    Append append) {
  std::vector<State> suffixes;
  uint32_t middle = 0;
  uint32_t end = 0;
  State running{};
  for (const FrameBounds frame : frames) {
    if (frame.start > middle) {
      middle = end = frame.end;
      running = {};
      suffixes.assign(1, {});
      for (uint32_t position = middle; position-- > frame.start;) {
        suffixes.push_back(combine(load(position), suffixes.back()));
      }
    }
    for (; end < frame.end; ++end) running = combine(running, load(end));
    append(frame.start < middle ? combine(suffixes[middle - frame.start], running) : running);
  }
}

template <class Number>
Result<void> append_sums(const WindowPartition& partition, const ColumnArray& argument,
                         std::span<const FrameBounds> frames, Column& results) {
  struct Sum {
    Number value = 0;
    bool has_value = false;
    /// It is an error only if the sum becomes a result.
    bool has_overflowed = false;
  };
  const auto load = [&, values = argument.view_elements()](size_t position) -> Sum {
    const uint32_t row = partition.rows[position];
    if (argument.is_null(row)) return {};
    if constexpr (std::is_same_v<Number, double>) {
      return {values.get_double(row), true};
    } else {
      return {values.get_wide_integer(row), true};
    }
  };
  const auto combine = [](const Sum& left, const Sum& right) {
    if (!left.has_value || !right.has_value) return left.has_value ? left : right;
    Sum sum{0, true, left.has_overflowed || right.has_overflowed};
    if constexpr (std::is_same_v<Number, double>) {
      sum.value = left.value + right.value;
      sum.has_overflowed |=
          std::isinf(sum.value) && std::isfinite(left.value) && std::isfinite(right.value);
    } else {
      sum.has_overflowed |= __builtin_add_overflow(left.value, right.value, &sum.value);
    }
    return sum;
  };
  bool has_overflowed = false;
  combine_frames<Sum>(frames, load, combine, [&](const Sum& sum) {
    has_overflowed |= sum.has_overflowed;
    if (!sum.has_value) return results.append_null();
    if constexpr (std::is_same_v<Number, double>) {
      results.append_double(sum.value);
    } else {
      constexpr Int128 kLimit = get_power_of_ten(kMaxDecimalPrecision);
      has_overflowed |= sum.value <= -kLimit || sum.value >= kLimit;
      results.append_int128(sum.value);
    }
  });
  if (!has_overflowed) return {};
  return make_error(ErrorCode::kNumericOverflow, "sum is out of range for {}", results.get_type());
}

}  // namespace

Result<void> WindowEvaluator::append_results(const WindowPartition& partition, Column& results) {
  if (function_.kind < kLead) {
    append_ranks(partition, results);
    return {};
  }
  if (function_.kind == kLead) {
    append_leads(partition, results);
    return charge_status_;
  }
  find_frames(partition);
  if (function_.kind >= kCount) return append_aggregates(partition, results);
  const ColumnArray& argument = partition.columns[*function_.argument_index];
  for (const auto [start, end] : frames_) {
    const int64_t number = function_.kind == kNthValue ? function_.parameter : end - start;
    append_value(number < 1 || number > end - start
                     ? ValueView()
                     : argument.get_value(partition.rows[start + number - 1]),
                 results);
  }
  return charge_status_;
}

void WindowEvaluator::append_value(ValueView value, Column& results) {
  constexpr size_t kMaxUnchargedBytes = 64 << 10;
  if (const auto* string = std::get_if<std::string_view>(&value))
    uncharged_bytes_ += string->size();
  if (charge_status_ && uncharged_bytes_ > kMaxUnchargedBytes) {
    charge_status_ = charge_.add_bytes(std::exchange(uncharged_bytes_, 0));
  }
  if (charge_status_) results.append_value(value);
}

void WindowEvaluator::append_ranks(const WindowPartition& partition, Column& results) const {
  const int64_t row_count = std::ssize(partition.rows);
  const std::span groups = partition.peer_groups;
  // The peers of the row are from `first` to before `end`.
  for (int64_t position = 0, first = 0, end = 0; position < row_count; ++position) {
    if (position == end) first = position;
    while (end < row_count && groups[end] == groups[first]) ++end;
    switch (function_.kind) {
      case kRowNumber:
        results.append_int64(position + 1);
        break;
      case kRank:
        results.append_int64(first + 1);
        break;
      case kDenseRank:
        results.append_int64(int64_t{groups[position]} + 1);
        break;
      case kPercentRank:
        results.append_double(static_cast<double>(first) / std::max<int64_t>(row_count - 1, 1));
        break;
      case kCumulativeDistribution:
        results.append_double(static_cast<double>(end) / row_count);
        break;
      default: {
        // The first large_count buckets have one more row.
        const int64_t size = row_count / function_.parameter;
        const int64_t large_count = row_count % function_.parameter;
        results.append_int64(1 + (position < large_count * (size + 1)
                                      ? position / (size + 1)
                                      : (position - large_count) / size));
      }
    }
  }
}

void WindowEvaluator::append_leads(const WindowPartition& partition, Column& results) {
  const auto get_value = [&](uint32_t column_index, size_t position) {
    return partition.columns[column_index].get_value(partition.rows[position]);
  };
  for (size_t position = 0; position < partition.rows.size(); ++position) {
    const Int128 target = Int128{position} + function_.parameter;
    if (target >= 0 && target < std::ssize(partition.rows)) {
      append_value(get_value(*function_.argument_index, static_cast<size_t>(target)), results);
    } else {
      append_value(
          function_.default_index ? get_value(*function_.default_index, position) : ValueView(),
          results);
    }
  }
}

void WindowEvaluator::find_frames(const WindowPartition& partition) {
  const WindowFrame& frame = function_.frame;
  frames_.resize(partition.rows.size());
  if (frame.unit == FrameUnit::kRows) {
    return find_offset_frames(frame, [](size_t position) { return Int128{position}; }, frames_);
  }
  if (frame.unit == FrameUnit::kGroups) {
    return find_offset_frames(
        frame, [&](size_t position) { return Int128{partition.peer_groups[position]}; }, frames_);
  }
  const SortKey& key = window_.order_keys[0];
  const ColumnArray& column = partition.columns[key.output_index];
  const IntegerRange range = get_integer_range(column.type);
  const auto get_coordinate = [&, values = column.view_elements()](size_t position) {
    const uint32_t row = partition.rows[position];
    if (column.is_null(row)) return key.has_nulls_first ? -kNullCoordinate : kNullCoordinate;
    Int128 value = values.get_integer(row);
    if (has_infinities(column.type) && (value <= range.min || value >= range.max)) {
      value = value < 0 ? -kInfinity : kInfinity;
    }
    return key.is_descending ? -value : value;
  };
  find_offset_frames(frame, get_coordinate, frames_);
}

Result<void> WindowEvaluator::append_aggregates(const WindowPartition& partition, Column& results) {
  if (!function_.argument_index) {
    for (const auto [start, end] : frames_) results.append_int64(end - start);
    return {};
  }
  const ColumnArray& argument = partition.columns[*function_.argument_index];
  if (function_.kind == kSum) {
    return is_float(argument.type) ? append_sums<double>(partition, argument, frames_, results)
                                   : append_sums<Int128>(partition, argument, frames_, results);
  }
  if (function_.kind == kCount) {
    combine_frames<int64_t>(
        frames_,
        [&](size_t position) { return int64_t{!argument.is_null(partition.rows[position])}; },
        std::plus(), [&](int64_t count) { results.append_int64(count); });
    return {};
  }
  using BestRow = std::optional<uint32_t>;
  const SortKey key{*function_.argument_index, /*is_descending=*/function_.kind == kMax};
  const RowOrder order(partition.columns, {&key, 1});
  combine_frames<BestRow>(
      frames_, [&](size_t position) { return BestRow(partition.rows[position]); },
      [&](BestRow left, BestRow right) {
        return !right || (left && order.compare_rows(*left, *right) < 0) ? left : right;
      },
      [&](BestRow row) { append_value(row ? argument.get_value(*row) : ValueView(), results); });
  return charge_status_;
}

}  // namespace nyala::exec
