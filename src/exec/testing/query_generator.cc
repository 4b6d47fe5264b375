#include "exec/testing/query_generator.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>

#include "common/check.h"
#include "common/data/type_categories.h"
#include "exec/expression_builder.h"
#include "exec/plan/plan_validation.h"
#include "exec/query/query_validation.h"
#include "exec/result/row_sorting.h"

namespace nyala::testing {
namespace {

using enum ExpressionKind;
using Types = std::vector<Type>;

constexpr size_t kMaxPairCount = 40'000;

/// True if sums of the column are exact in any order, and cannot overflow.
bool is_summable(const Rows& rows, size_t index, Type type) {
  const auto is_harmless = [&](const Row& row) {
    const auto* number = std::get_if<double>(&row[index]);
    const auto* wide = std::get_if<Int128>(&row[index]);
    return (number == nullptr || (std::fabs(*number) < 1e9 && std::fmod(*number, 0.5) == 0)) &&
           (wide == nullptr || (*wide < get_power_of_ten(32) && *wide > -get_power_of_ten(32)));
  };
  return (is_exact(type) || is_float(type)) && std::ranges::all_of(rows, is_harmless);
}

/// It evaluates each node with the reference, and draws another if that fails or is too large.
class QueryGenerator {
 public:
  QueryGenerator(std::span<const Table> tables, Random& random)
      : tables_(tables), random_(random) {}

  GeneratedQuery draw_query() {
    draw_subtree(1 + random_.draw_below(4));
    const QueryNode& last = plan_.nodes.back();
    const auto* sort = std::get_if<SortNode>(&last.operation);
    const auto* select = std::get_if<SelectNode>(&last.operation);
    const bool is_ordered = sort != nullptr || (select != nullptr && select->plan.limit);
    if (random_.draw_bool(0.05) && add_conflicting_join()) {
      return {std::move(plan_), make_error(ErrorCode::kConflict, "a second match")};
    }
    return {std::move(plan_), std::move(rows_.back()), is_ordered};
  }

 private:
  uint32_t draw_index(size_t count) { return random_.draw_below(count); }
  template <class Enum>
  Enum draw_enum(Enum last) {
    return static_cast<Enum>(1 + random_.draw_below(std::to_underlying(last)));
  }
  Expression draw_column(const Types& types) {
    const uint32_t index = draw_index(types.size());
    return make_input_reference(index, types[index]);
  }

  Expression draw_predicate(const Types& types, const Rows& rows) {
    if (random_.draw_bool(0.2)) {
      return make_predicate(random_.draw_bool(0.5) ? kAnd : kOr,
                            {draw_predicate(types, rows), draw_predicate(types, rows)});
    }
    const Expression column = draw_column(types);
    const ExpressionKind kind =
        draw_element(std::array{kNotEqual, kLessOrEqual, kGreater}, random_);
    for (int attempt = 0; attempt < (rows.empty() ? 8 : 1); ++attempt) {
      const Expression other = draw_column(types);
      if (other != column && is_compatible(column.type, other.type)) {
        return make_predicate(kind, {column, other});
      }
    }
    const Value value =
        rows.empty() ? Value() : draw_element(rows, random_)[column.column.value - 1];
    if (is_null(value)) return make_predicate(kNot, {make_predicate(kIsNull, {column})});
    return make_comparison(kind, column, value);
  }

  Expression draw_projection(const Types& types, const Rows& rows) {
    const Expression column = draw_column(types);
    if (random_.draw_bool(0.8)) return column;
    if (is_integer(column.type)) return make_operation(kCast, {TypeKind::kInt64}, {column});
    const Value value =
        rows.empty() ? Value() : draw_element(rows, random_)[column.column.value - 1];
    const Expression constant = make_constant(column.type, value);
    if (random_.draw_bool(0.3)) return constant;
    return make_operation(kCase, column.type, {draw_predicate(types, rows), column, constant});
  }

  /// Only equal rows are tied.
  std::vector<SortKey> draw_total_order(size_t column_count) {
    std::vector<SortKey> keys;
    for (uint32_t index = 0; index < column_count; ++index) {
      keys.push_back({index, random_.draw_bool(0.5), random_.draw_bool(0.5)});
      std::swap(keys.back(), keys[draw_index(keys.size())]);
    }
    return keys;
  }
  uint64_t draw_limit() { return random_.draw_below(random_.draw_bool(0.5) ? 12 : 3000); }

  ScanPlan draw_scan_plan(const Types& types, const Rows& rows, double aggregation_probability) {
    ScanPlan plan{.is_aggregation = random_.draw_bool(aggregation_probability)};
    if (random_.draw_bool(0.35)) plan.filter = draw_predicate(types, rows);
    for (size_t count = plan.is_aggregation ? draw_index(4) : 2 + draw_index(5); count > 0;
         --count) {
      plan.projections.push_back(draw_projection(types, rows));
    }
    while (plan.is_aggregation && (get_output_types(plan).empty() || random_.draw_bool(0.65))) {
      Aggregate aggregate{draw_enum(AggregateKind::kCountDistinct), draw_column(types)};
      if (aggregate.kind == AggregateKind::kSum &&
          !is_summable(rows, aggregate.argument->column.value - 1, aggregate.argument->type)) {
        aggregate = {};
      }
      if (random_.draw_bool(0.2)) aggregate.filter = draw_predicate(types, rows);
      plan.aggregates.push_back(std::move(aggregate));
    }
    const Types output_types = get_output_types(plan);
    if (plan.is_aggregation && random_.draw_bool(0.2)) {
      const Result<Rows> groups =
          evaluate_reference_node({SelectNode{plan}, {0}}, {&rows, 1}, {}, {});
      plan.group_filter = draw_predicate(output_types, groups.value_or(Rows()));
    }
    if (random_.draw_bool(0.12)) {
      plan.sort_keys = draw_total_order(output_types.size());
      plan.limit = draw_limit();
    }
    return plan;
  }

  QueryNode draw_leaf() {
    const uint32_t table_index = draw_index(tables_.size());
    const Table& table = tables_[table_index];
    Types types;
    for (const ColumnSchema& column : table.schema.columns) types.push_back(column.type);
    QueryNode node{TableNode{table_index, draw_scan_plan(types, table.rows, 0.15)}};
    // The same plan again, so that a join has matches in every column.
    for (const QueryNode& earlier : plan_.nodes) {
      if (earlier.inputs.empty() && random_.draw_bool(0.4)) return earlier;
    }
    const Result<Rows> rows = evaluate_reference_node(node, {}, {}, tables_);
    if (!rows || rows->size() > 500 || random_.draw_bool(0.85)) return node;
    ColumnBatch batch =
        exec::make_empty_batch(get_output_types(std::get<TableNode>(node.operation).plan));
    batch.row_count = rows->size();
    for (const Row& row : *rows) {
      for (size_t index = 0; index < row.size(); ++index) {
        batch.columns[index].append_value(view_value(row[index]));
      }
    }
    return {ValuesNode{std::move(batch)}};
  }

  JoinNode draw_join(const Types& left, const Types& right) {
    JoinNode join{draw_enum(JoinKind::kMark)};
    if (random_.draw_bool(0.2)) join.kind = JoinKind::kInner;
    const size_t key_count = draw_element(std::array{0, 1, 1, 1, 1, 2, 2, 3}, random_);
    for (int attempt = 0; attempt < 20 && join.keys.size() < key_count; ++attempt) {
      JoinKey key{draw_index(left.size()), draw_index(right.size())};
      if (key.left_index < right.size() && random_.draw_bool(0.7)) key.right_index = key.left_index;
      if (random_.draw_bool(0.4)) key.null_comparison = draw_enum(NullComparison::kNullIsUnknown);
      if (is_compatible(left[key.left_index], right[key.right_index])) join.keys.push_back(key);
    }
    Types types = left;
    types.append_range(right);
    if (random_.draw_bool(join.keys.empty() ? 0.8 : 0.3))
      join.condition = draw_predicate(types, {});
    while (random_.draw_bool(join.keys.empty() ? 0.6 : 0.2)) {
      const uint32_t index = draw_index(left.size());
      const uint32_t other =
          left.size() + (random_.draw_bool(0.7) ? index % right.size() : draw_index(right.size()));
      if (!is_compatible(types[index], types[other])) continue;
      Expression inequality = make_predicate(
          draw_element(std::array{kLess, kLessOrEqual, kGreater, kGreaterOrEqual}, random_),
          {make_input_reference(index, types[index]), make_input_reference(other, types[other])});
      if (random_.draw_bool(0.5)) std::ranges::reverse(inequality.arguments);
      join.condition =
          join.condition ? make_predicate(kAnd, {*join.condition, inequality}) : inequality;
    }
    const bool has_pairs = join.kind <= JoinKind::kFull || join.kind == JoinKind::kSingle;
    for (size_t count = 1 + draw_index(6); count > 0; --count) {
      join.output_indexes.push_back(draw_index(has_pairs ? types.size() : left.size()));
    }
    if (join.kind == JoinKind::kMark) join.output_indexes.push_back(left.size());
    return join;
  }

  WindowNode draw_window(const Types& types, const Rows& rows) {
    using enum WindowFunctionKind;
    WindowNode window{.order_keys = draw_total_order(types.size())};
    for (size_t count = draw_index(3); count > 0; --count) {
      window.partition_indexes.push_back(draw_index(types.size()));
    }
    const bool has_ties = random_.draw_bool(0.5);
    if (has_ties) window.order_keys.resize(std::min<size_t>(types.size(), (draw_index(4) + 1) / 2));
    if (has_ties && random_.draw_bool(0.5)) window.tie_keys = draw_total_order(types.size());
    const auto draw_offset = [&] -> std::optional<int64_t> {
      if (random_.draw_bool(0.3)) return std::nullopt;
      return (static_cast<int64_t>(draw_index(7)) - 3) * (random_.draw_bool(0.8) ? 1 : 40);
    };
    while (window.functions.empty() || random_.draw_bool(0.6)) {
      WindowFunction function{draw_enum(kMax), draw_index(types.size()), 1 + draw_index(4)};
      function.frame = {draw_enum(FrameUnit::kRange), draw_offset(), draw_offset()};
      const uint32_t argument = *function.argument_index;
      if (function.kind == kLead) function.parameter -= 3;
      if (function.kind == kLead && random_.draw_bool(0.3)) function.default_index = argument;
      if (function.kind < kLead || (function.kind == kCount && random_.draw_bool(0.5))) {
        function.argument_index.reset();
      }
      const bool sees_ties = function.kind == kRowNumber || function.kind == kNtile ||
                             (function.kind >= kLead && function.kind <= kLastValue) ||
                             (function.kind >= kCount && function.frame.unit == FrameUnit::kRows);
      const bool has_range_key =
          window.order_keys.size() == 1 &&
          get_physical_type(types[window.order_keys[0].output_index]) == PhysicalType::kInt64;
      if ((has_ties && window.tie_keys.empty() && sees_ties) ||
          (function.frame.unit == FrameUnit::kRange && !has_range_key) ||
          (function.kind == kSum && !is_summable(rows, argument, types[argument]))) {
        continue;
      }
      window.functions.push_back(function);
    }
    return window;
  }

  /// `other` may be `input`.
  QueryNode draw_operator(NodeIndex input, std::optional<NodeIndex> other) {
    const Types& types = types_[input];
    if (other && types == types_[*other] && random_.draw_bool(0.25))
      return {UnionNode{}, {input, *other}};
    if (other) return {draw_join(types, types_[*other]), {input, *other}};
    const double choice = random_.draw_fraction();
    if (choice < 0.55) return {SelectNode{draw_scan_plan(types, rows_[input], 0.65)}, {input}};
    if (choice < 0.8) return {draw_window(types, rows_[input]), {input}};
    SortNode sort{draw_total_order(types.size()), random_.draw_bool(0.3) ? draw_limit() / 4 : 0};
    if (random_.draw_bool(0.4)) sort.limit = draw_limit();
    return {std::move(sort), {input}};
  }

  NodeIndex draw_subtree(int depth) {
    if (depth == 0) {
      while (!add_node(draw_leaf())) {
      }
      return plan_.nodes.size() - 1;
    }
    const NodeIndex input = draw_subtree(depth - 1);
    std::optional<NodeIndex> other;
    if (random_.draw_bool(0.6)) {
      other = random_.draw_bool(0.2) ? draw_index(input + 1) : draw_subtree(draw_index(depth));
    }
    for (int attempt = 0; !add_node(draw_operator(input, attempt < 8 ? other : std::nullopt));) {
      ++attempt;
    }
    return plan_.nodes.size() - 1;
  }

  bool add_node(QueryNode node) {
    Result<Rows> rows = evaluate_reference_node(node, rows_, types_, tables_, kMaxPairCount);
    if (!rows || rows->size() > kMaxPairCount / 2 || (rows->empty() && random_.draw_bool(0.7)))
      return false;
    node.estimated_row_count = draw_element(std::array{0.0, 1.0, 1e6, 1.0 * rows->size()}, random_);
    plan_.nodes.push_back(std::move(node));
    check_ok(validate_query_plan(plan_));
    types_ = get_query_types(plan_);
    rows_.push_back(*std::move(rows));
    return true;
  }

  bool add_conflicting_join() {
    const NodeIndex input = plan_.nodes.size() - 1;
    JoinNode join = draw_join(types_[input], types_[input]);
    join.kind = JoinKind::kSingle;
    const QueryNode node{std::move(join), {input, input}};
    const Result<Rows> rows = evaluate_reference_node(node, rows_, types_, tables_, kMaxPairCount);
    if (rows || rows.error().code != ErrorCode::kConflict) return false;
    plan_.nodes.push_back(node);
    return true;
  }

  const std::span<const Table> tables_;
  Random& random_;
  QueryPlan plan_;
  /// By node.
  std::vector<Types> types_;
  std::vector<Rows> rows_;
};

}  // namespace

GeneratedQuery draw_query(std::span<const Table> tables, Random& random) {
  return QueryGenerator(tables, random).draw_query();
}

}  // namespace nyala::testing
