#include "exec/testing/reference_query.h"

#include <algorithm>
#include <cmath>
#include <map>

#include "common/data/type_categories.h"
#include "exec/query/query_validation.h"
#include "exec/testing/reference_evaluator.h"

namespace nyala::testing {
namespace {

std::unexpected<Error> make_expression_error() {
  return make_error(ErrorCode::kNumericOverflow, "an expression of the reference has failed");
}

int compare_by_keys(const Row& left, const Row& right, std::span<const SortKey> keys) {
  for (const SortKey& key : keys) {
    const Value& first = left[key.output_index];
    const Value& second = right[key.output_index];
    const bool is_reversed =
        is_null(first) || is_null(second) ? key.has_nulls_first : key.is_descending;
    if (const int order = compare_reference(first, second)) return is_reversed ? -order : order;
  }
  return 0;
}

void sort_by_keys(Rows& rows, std::span<const SortKey> keys) {
  std::ranges::stable_sort(rows, [&](const Row& left, const Row& right) {
    return compare_by_keys(left, right, keys) < 0;
  });
}

struct IsRowLess {
  bool operator()(const Row& left, const Row& right) const {
    return std::ranges::lexicographical_compare(left, right,
                                                [](const Value& first, const Value& second) {
                                                  return compare_reference(first, second) < 0;
                                                });
  }
};

Row select_columns(const Row& row, std::span<const uint32_t> indexes) {
  Row selected;
  for (const uint32_t index : indexes) selected.push_back(row[index]);
  return selected;
}

Row concatenate_rows(Row left, const Row& right) {
  left.append_range(right);
  return left;
}

Result<Rows> select_rows(const ScanPlan& plan, const Rows& rows) {
  ReferenceResult result = execute_reference(plan, rows);
  if (result.has_filter_error || result.has_output_error || result.is_order_dependent) {
    return make_expression_error();
  }
  result.rows.resize(std::min<uint64_t>(result.rows.size(), plan.limit.value_or(UINT64_MAX)));
  for (Row& row : result.rows) row.resize(plan.projections.size() + plan.aggregates.size());
  return std::move(result.rows);
}

enum class Match : uint8_t { kNo, kUnknown, kYes };

Result<Match> match_rows(const JoinNode& join, const Row& left, const Row& right) {
  Match match = Match::kYes;
  for (const JoinKey& key : join.keys) {
    const bool has_null = is_null(left[key.left_index]) || is_null(right[key.right_index]);
    if (has_null && key.null_comparison == NullComparison::kNullIsUnknown) {
      match = Match::kUnknown;
    } else if ((has_null && key.null_comparison == NullComparison::kNullIsDistinct) ||
               compare_reference(left[key.left_index], right[key.right_index]) != 0) {
      return Match::kNo;
    }
  }
  if (!join.condition) return match;
  const std::optional<Value> value =
      evaluate_reference(*join.condition, concatenate_rows(left, right));
  if (!value) return make_expression_error();
  return *value == Value(int64_t{1}) ? match : Match::kNo;
}

/// One partition of a window.
class ReferenceWindow {
 public:
  ReferenceWindow(const WindowNode& window, std::span<const Type> types, Rows rows)
      : window_(window), types_(types), rows_(std::move(rows)) {
    std::vector<SortKey> keys = window.order_keys;
    keys.append_range(window.tie_keys);
    sort_by_keys(rows_, keys);
    for (size_t index = 0; index < rows_.size(); ++index) {
      const bool is_peer =
          index > 0 && compare_by_keys(rows_[index - 1], rows_[index], window.order_keys) == 0;
      groups_.push_back(index == 0 ? 0 : groups_.back() + (is_peer ? 0 : 1));
    }
  }

  Result<void> append_rows(Rows& output) const {
    for (int64_t index = 0; index < std::ssize(rows_); ++index) {
      Row row = rows_[index];
      for (const WindowFunction& function : window_.functions) {
        ASSIGN_OR_RETURN(row.emplace_back(), compute_function(function, index));
      }
      output.push_back(std::move(row));
    }
    return {};
  }

 private:
  /// Compares row `other` with the bound at `offset` from row `current`.
  std::strong_ordering compare_with_bound(FrameUnit unit, int64_t other, int64_t current,
                                          int64_t offset) const {
    if (unit == FrameUnit::kRows) return other - current <=> offset;
    if (unit == FrameUnit::kGroups) return groups_[other] - groups_[current] <=> offset;
    const SortKey& key = window_.order_keys[0];
    const Type type = types_[key.output_index];
    const auto get_finite = [&](int64_t index) -> std::optional<Int128> {
      const auto* value = std::get_if<int64_t>(&rows_[index][key.output_index]);
      const IntegerRange range = get_integer_range(type);
      if (value == nullptr ||
          (has_infinities(type) && (*value == range.min || *value == range.max))) {
        return std::nullopt;
      }
      return key.is_descending ? -Int128{*value} : *value;
    };
    if (!get_finite(other) || !get_finite(current)) return groups_[other] <=> groups_[current];
    return *get_finite(other) - *get_finite(current) <=> offset;
  }

  Rows list_frame(const WindowFunction& function, int64_t current) const {
    const auto& [unit, start_offset, end_offset] = function.frame;
    Rows arguments;
    for (int64_t other = 0; other < std::ssize(rows_); ++other) {
      if (start_offset && compare_with_bound(unit, other, current, *start_offset) < 0) continue;
      if (end_offset && compare_with_bound(unit, other, current, *end_offset) > 0) continue;
      arguments.push_back(
          {function.argument_index ? rows_[other][*function.argument_index] : Value(int64_t{1})});
    }
    return arguments;
  }

  static int64_t find_tile(int64_t index, int64_t row_count, int64_t tile_count) {
    int64_t tile = 0;
    for (int64_t end = 0; end <= index; ++tile) {
      end += row_count / tile_count + (tile < row_count % tile_count ? 1 : 0);
    }
    return tile;
  }

  Result<Value> compute_function(const WindowFunction& function, int64_t index) const {
    using enum WindowFunctionKind;
    const int64_t row_count = std::ssize(rows_);
    const int64_t first_peer = std::ranges::lower_bound(groups_, groups_[index]) - groups_.begin();
    const int64_t end_peer = std::ranges::upper_bound(groups_, groups_[index]) - groups_.begin();
    switch (function.kind) {
      case kRowNumber:
        return index + 1;
      case kRank:
        return first_peer + 1;
      case kDenseRank:
        return groups_[index] + 1;
      case kNtile:
        return find_tile(index, row_count, function.parameter);
      case kPercentRank:
        return row_count == 1
                   ? 0
                   : static_cast<double>(first_peer) / static_cast<double>(row_count - 1);
      case kCumulativeDistribution:
        return static_cast<double>(end_peer) / static_cast<double>(row_count);
      case kLead:
        if (index + function.parameter >= 0 && index + function.parameter < row_count) {
          return rows_[index + function.parameter][*function.argument_index];
        }
        return function.default_index ? rows_[index][*function.default_index] : Value();
      default:
        return compute_over_frame(function, list_frame(function, index));
    }
  }

  Result<Value> compute_over_frame(const WindowFunction& function, const Rows& frame) const {
    using enum WindowFunctionKind;
    if (function.kind == kLastValue) return frame.empty() ? Value() : frame.back()[0];
    if (function.kind == kNthValue) {
      return function.parameter > std::ssize(frame) ? Value() : frame[function.parameter - 1][0];
    }
    const std::map<WindowFunctionKind, AggregateKind> kinds{{kCount, AggregateKind::kCount},
                                                            {kSum, AggregateKind::kSum},
                                                            {kMin, AggregateKind::kMin},
                                                            {kMax, AggregateKind::kMax}};
    const Type type = function.argument_index ? types_[*function.argument_index] : Type{};
    ASSIGN_OR_RETURN(
        const Rows result,
        select_rows({.aggregates = {{kinds.at(function.kind), make_input_reference(0, type)}},
                     .is_aggregation = true},
                    frame));
    return result[0][0];
  }

  const WindowNode& window_;
  const std::span<const Type> types_;
  Rows rows_;
  std::vector<int64_t> groups_;
};

struct ReferenceOperators {
  std::span<const NodeIndex> inputs;
  std::span<const Rows> node_rows;
  std::span<const std::vector<Type>> node_types;
  std::span<const Table> tables;
  size_t max_pair_count;

  const Rows& get_input(size_t index) const { return node_rows[inputs[index]]; }
  Row make_null_row(size_t index) const { return Row(node_types[inputs[index]].size()); }

  Result<Rows> operator()(const TableNode& node) const {
    return select_rows(node.plan, tables[node.table_index].rows);
  }
  Result<Rows> operator()(const SelectNode& node) const {
    return select_rows(node.plan, get_input(0));
  }
  Result<Rows> operator()(const InputNode&) const {
    return make_error(ErrorCode::kUnsupported, "the reference has no inputs");
  }
  Result<Rows> operator()(const ValuesNode& node) const {
    Rows rows;
    append_batch_rows(node.rows, rows);
    return rows;
  }
  Result<Rows> operator()(const UnionNode&) const {
    Rows rows;
    for (const NodeIndex input : inputs) rows.append_range(node_rows[input]);
    return rows;
  }
  Result<Rows> operator()(const SortNode& node) const {
    Rows rows = get_input(0);
    sort_by_keys(rows, node.keys);
    rows.erase(rows.begin(), rows.begin() + std::min<uint64_t>(node.offset, rows.size()));
    rows.resize(std::min<uint64_t>(rows.size(), node.limit.value_or(UINT64_MAX)));
    return rows;
  }
  Result<Rows> operator()(const WindowNode& node) const {
    std::map<Row, Rows, IsRowLess> partitions;
    for (const Row& row : get_input(0))
      partitions[select_columns(row, node.partition_indexes)].push_back(row);
    size_t pair_count = 0;
    for (const auto& [key, partition] : partitions)
      pair_count += partition.size() * partition.size();
    RETURN_IF_ERROR(check_pair_count(pair_count));
    Rows rows;
    for (auto& [key, partition] : partitions) {
      RETURN_IF_ERROR(
          ReferenceWindow(node, node_types[inputs[0]], std::move(partition)).append_rows(rows));
    }
    return rows;
  }

  Result<Rows> operator()(const JoinNode& join) const {
    using enum JoinKind;
    std::vector<uint32_t> left_keys;
    std::vector<uint32_t> right_keys;
    for (const JoinKey& key : join.keys) {
      if (key.null_comparison == NullComparison::kNullIsUnknown) continue;
      left_keys.push_back(key.left_index);
      right_keys.push_back(key.right_index);
    }
    const Rows& right_rows = get_input(1);
    std::map<Row, std::vector<size_t>, IsRowLess> candidates;
    for (size_t index = 0; index < right_rows.size(); ++index) {
      candidates[select_columns(right_rows[index], right_keys)].push_back(index);
    }
    size_t pair_count = 0;
    for (const Row& left : get_input(0))
      pair_count += candidates[select_columns(left, left_keys)].size();
    RETURN_IF_ERROR(check_pair_count(pair_count));

    Rows rows;
    const auto add_row = [&](const Row& left, const Row& right) {
      rows.push_back(select_columns(concatenate_rows(left, right), join.output_indexes));
    };
    const bool has_pairs = join.kind <= kFull || join.kind == kSingle;
    std::vector<bool> right_flags(right_rows.size());
    for (const Row& left : get_input(0)) {
      Match best = Match::kNo;
      for (const size_t index : candidates[select_columns(left, left_keys)]) {
        ASSIGN_OR_RETURN(const Match match, match_rows(join, left, right_rows[index]));
        if (match == Match::kYes && best == Match::kYes && join.kind == kSingle) {
          return make_error(ErrorCode::kConflict, "a second match");
        }
        best = std::max(best, match);
        if (match != Match::kYes) continue;
        right_flags[index] = true;
        if (has_pairs) add_row(left, right_rows[index]);
      }
      if (join.kind == kMark) {
        add_row(left, {best == Match::kUnknown ? Value() : int64_t{best == Match::kYes}});
      } else if (join.kind != kInner && (best == Match::kYes) == (join.kind == kSemi)) {
        add_row(left, make_null_row(1));
      }
    }
    for (size_t index = 0; index < right_rows.size(); ++index) {
      if (join.kind == kFull && !right_flags[index]) add_row(make_null_row(0), right_rows[index]);
    }
    return rows;
  }

  Result<void> check_pair_count(size_t pair_count) const {
    if (pair_count <= max_pair_count) return {};
    return make_error(ErrorCode::kLimitExceeded, "pair_count={}", pair_count);
  }
};

}  // namespace

Result<Rows> evaluate_reference_node(const QueryNode& node, std::span<const Rows> node_rows,
                                     std::span<const std::vector<Type>> node_types,
                                     std::span<const Table> tables, size_t max_pair_count) {
  return std::visit(ReferenceOperators{node.inputs, node_rows, node_types, tables, max_pair_count},
                    node.operation);
}

Result<Rows> execute_reference_query(const QueryPlan& plan, std::span<const Table> tables) {
  const std::vector<std::vector<Type>> types = get_query_types(plan);
  std::vector<Rows> node_rows;
  for (const QueryNode& node : plan.nodes) {
    ASSIGN_OR_RETURN(Rows rows, evaluate_reference_node(node, node_rows, types, tables));
    node_rows.push_back(std::move(rows));
  }
  return std::move(node_rows.back());
}

std::vector<std::string> format_rows(const Rows& rows, bool is_ordered) {
  const auto format_value = []<class T>(const T& value) -> std::string {
    if constexpr (std::is_same_v<T, std::monostate>) {
      return "NULL|";
    } else if constexpr (std::is_same_v<T, std::string>) {
      return fmt::format("{:?}|", value);
    } else if constexpr (std::is_same_v<T, double>) {
      return std::isnan(value) ? "NaN|" : fmt::format("{}|", value + 0.0);
    } else {
      return fmt::format("{}|", value);
    }
  };
  std::vector<std::string> lines;
  for (const Row& row : rows) {
    std::string& line = lines.emplace_back();
    for (const Value& value : row) line += std::visit(format_value, value);
  }
  if (!is_ordered) std::ranges::sort(lines);
  return lines;
}

void append_batch_rows(const ColumnBatch& batch, Rows& rows) {
  for (size_t index = 0; index < batch.row_count; ++index) {
    Row& row = rows.emplace_back();
    for (const Column& column : batch.columns) row.push_back(copy_value(column.get_value(index)));
  }
}

}  // namespace nyala::testing
