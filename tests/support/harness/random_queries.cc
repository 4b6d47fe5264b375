#include "support/harness/random_queries.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "common/check.h"
#include "exec/expression_builder.h"
#include "exec/query/query_validation.h"
#include "exec/query/task_executor.h"

namespace nyala {
namespace {

using enum ExpressionKind;

constexpr Type kInteger{TypeKind::kInt64};
constexpr Type kText{TypeKind::kText};
constexpr int64_t kKeyCount = 60;
constexpr size_t kMaxNodeRowCount = 1500;

std::vector<std::string> format_rows(std::span<const ColumnBatch> batches) {
  std::vector<std::string> rows;
  for (const ColumnBatch& batch : batches) {
    for (size_t row = 0; row < batch.row_count; ++row) {
      std::string& text = rows.emplace_back();
      for (const Column& column : batch.columns) {
        const PhysicalType type = get_physical_type(column.get_type());
        text += column.is_null(row)            ? "NULL"
                : type == PhysicalType::kBytes ? std::string(column.get_bytes(row))
                : type == PhysicalType::kInt64 ? fmt::to_string(column.get_int64(row))
                                               : fmt::to_string(column.get_int128(row));
        text += '|';
      }
    }
  }
  return rows;
}

Result<ColumnBatch> evaluate_node(QueryNode node, std::vector<ColumnBatch> inputs) {
  TaskPlan task;
  node.inputs.clear();
  for (ColumnBatch& input : inputs) {
    node.inputs.push_back(static_cast<NodeIndex>(task.plan.nodes.size()));
    task.plan.nodes.push_back({.operation = ValuesNode{std::move(input)}});
  }
  task.plan.nodes.push_back(std::move(node));
  check_ok(validate_task_plan(task));
  ColumnBatch rows;
  const std::vector<std::vector<Type>> types = get_query_types(task.plan);
  for (const Type type : types.back()) rows.columns.emplace_back(type);
  ASSIGN_OR_RETURN(const auto executor, TaskExecutor::create(std::move(task), {}, {}));
  for (TaskProgress progress{}; progress != TaskProgress::kFinished;) {
    ASSIGN_OR_RETURN(progress, executor->run_step());
  }
  for (const RunPointer& run : executor->take_runs()) {
    const ColumnBatch batch = make_batch({run});
    rows.row_count += batch.row_count;
    for (size_t index = 0; index < rows.columns.size(); ++index) {
      for (size_t row = 0; row < batch.row_count; ++row) {
        rows.columns[index].append_value(batch.columns[index].get_value(row));
      }
    }
  }
  return rows;
}

/// The first column of every node is an integer, and often a table's hashed column.
class QueryGenerator {
 public:
  QueryGenerator(std::span<const RandomQueryTable> tables, Random& random)
      : tables_(tables), random_(random) {}

  RandomQuery draw_query();

 private:
  NodeIndex draw_node(int depth);
  /// Returns nothing if the node fails or has too many rows.
  std::optional<NodeIndex> add_node(QueryNode node);
  QueryNode draw_operation(int depth);
  ScanPlan draw_scan_plan(std::span<const Type> types);
  JoinNode draw_join(NodeIndex left, NodeIndex right);
  NodeIndex draw_union_input(int depth);
  WindowNode draw_window(std::span<const Type> types);
  std::vector<SortKey> draw_total_order(size_t column_count);
  Expression draw_predicate(std::span<const Type> types);
  uint32_t draw_integer_column(std::span<const Type> types);
  uint32_t draw_index(size_t count) { return static_cast<uint32_t>(random_.draw_below(count)); }
  std::vector<Type> get_types(NodeIndex index) const { return get_batch_types(rows_[index]); }
  static std::vector<Type> get_batch_types(const ColumnBatch& batch) {
    return batch.columns | std::views::transform(&Column::get_type) |
           std::ranges::to<std::vector>();
  }

  const std::span<const RandomQueryTable> tables_;
  Random& random_;
  QueryPlan plan_;
  /// By node.
  std::vector<ColumnBatch> rows_;
};

uint32_t QueryGenerator::draw_integer_column(std::span<const Type> types) {
  const uint32_t index = draw_index(types.size());
  return types[index] == kInteger && random_.draw_bool(0.6) ? index : 0;
}

Expression QueryGenerator::draw_predicate(std::span<const Type> types) {
  constexpr std::array kKinds = {kLess, kLess, kGreater, kNotEqual, kEqual};
  return make_comparison(kKinds[draw_index(kKinds.size())],
                         make_input_reference(draw_integer_column(types), kInteger),
                         int64_t{draw_index(kKeyCount / 2)});
}

std::vector<SortKey> QueryGenerator::draw_total_order(size_t column_count) {
  std::vector<SortKey> keys;
  const uint32_t first_index = draw_index(column_count);
  for (size_t step = 0; step < column_count; ++step) {
    keys.push_back({static_cast<uint32_t>((first_index + step) % column_count),
                    random_.draw_bool(0.5), random_.draw_bool(0.5)});
  }
  return keys;
}

ScanPlan QueryGenerator::draw_scan_plan(std::span<const Type> types) {
  const auto draw_column = [&] {
    const uint32_t index = draw_index(types.size());
    return make_input_reference(index, types[index]);
  };
  ScanPlan plan{.is_aggregation = random_.draw_bool(0.4)};
  if (random_.draw_bool(0.5)) plan.filter = draw_predicate(types);
  if (!plan.is_aggregation || random_.draw_bool(0.8)) {
    Expression key = make_input_reference(draw_integer_column(types), kInteger);
    if (random_.draw_bool(0.1)) {
      key = make_operation(kModulo, kInteger, {key, make_constant(kInteger, int64_t{7})});
    }
    plan.projections.push_back(std::move(key));
    for (size_t count = draw_index(plan.is_aggregation ? 2 : 4); count > 0; --count) {
      plan.projections.push_back(draw_column());
    }
  }
  if (plan.is_aggregation) {
    using enum AggregateKind;
    if (plan.projections.empty() || random_.draw_bool(0.5)) plan.aggregates.push_back({kCount});
    for (size_t count = draw_index(3); count > 0; --count) {
      constexpr std::array kKinds = {kCount, kSum, kMin, kMax, kCountDistinct};
      const AggregateKind kind = kKinds[draw_index(kKinds.size())];
      Aggregate& aggregate = plan.aggregates.emplace_back(
          kind, kind == kSum ? make_input_reference(draw_integer_column(types), kInteger)
                             : draw_column());
      if (random_.draw_bool(0.2)) aggregate.filter = draw_predicate(types);
    }
    if (random_.draw_bool(0.15)) plan.group_filter = draw_predicate({{kInteger}});
  }
  if (random_.draw_bool(0.1)) {
    plan.sort_keys = draw_total_order(plan.projections.size() + plan.aggregates.size());
    plan.limit = draw_index(50);
  }
  return plan;
}

JoinNode QueryGenerator::draw_join(NodeIndex left, NodeIndex right) {
  const std::vector<Type> left_types = get_types(left);
  const std::vector<Type> right_types = get_types(right);
  JoinNode join{.kind = random_.draw_bool(0.3) ? JoinKind::kInner
                                               : static_cast<JoinKind>(1 + draw_index(7))};
  for (size_t count = random_.draw_bool(0.75) ? 1 : 2 * draw_index(2); count > 0; --count) {
    join.keys.push_back({draw_integer_column(left_types), draw_integer_column(right_types),
                         random_.draw_bool(0.6) ? NullComparison::kNullIsDistinct
                                                : static_cast<NullComparison>(2 + draw_index(2))});
  }
  std::vector<Type> types = left_types;
  types.append_range(right_types);
  if (random_.draw_bool(0.2)) {
    join.condition = draw_predicate(types);
  } else if (random_.draw_bool(join.keys.empty() ? 0.6 : 0.15)) {
    constexpr std::array kKinds = {kLess, kLessOrEqual, kGreater, kGreaterOrEqual};
    join.condition = make_predicate(kKinds[draw_index(kKinds.size())], {});
    std::vector<Expression>& operands = join.condition->arguments;
    operands.push_back(make_input_reference(draw_integer_column(left_types), kInteger));
    operands.push_back(
        make_input_reference(left_types.size() + draw_integer_column(right_types), kInteger));
    if (random_.draw_bool(0.5)) std::ranges::reverse(operands);
  }
  if (join.kind == JoinKind::kSemi || join.kind == JoinKind::kAnti) types = left_types;
  if (join.kind == JoinKind::kMark) {
    types = left_types;
    types.push_back(kBooleanType);
  }
  join.output_indexes.push_back(draw_integer_column(types));
  for (size_t count = draw_index(4); count > 0; --count) {
    join.output_indexes.push_back(draw_index(types.size()));
  }
  if (join.kind == JoinKind::kMark) join.output_indexes.push_back(types.size() - 1);
  return join;
}

NodeIndex QueryGenerator::draw_union_input(int depth) {
  const NodeIndex input = draw_node(depth);
  const Expression second = make_input_reference(draw_integer_column(get_types(input)), kInteger);
  return *add_node(
      {SelectNode{{.projections = {make_input_reference(0, kInteger), second}}}, {input}});
}

WindowNode QueryGenerator::draw_window(std::span<const Type> types) {
  WindowNode window{.order_keys = {{draw_index(types.size())}},
                    .functions = {{.kind = WindowFunctionKind::kRank},
                                  {.kind = WindowFunctionKind::kMax, .argument_index = 0}}};
  if (random_.draw_bool(0.8)) window.partition_indexes.push_back(draw_integer_column(types));
  return window;
}

QueryNode QueryGenerator::draw_operation(int depth) {
  const uint32_t choice = draw_index(20);
  if (depth == 0 || choice == 0) {
    const uint32_t index = draw_index(tables_.size());
    const ColumnBatch& rows = tables_[index].rows.rows;
    if (random_.draw_bool(0.05)) return {ValuesNode{rows}};
    return {TableNode{index, draw_scan_plan(get_batch_types(rows))}};
  }
  if (choice <= 2) return {UnionNode{}, {draw_union_input(depth - 1), draw_union_input(depth - 1)}};
  const NodeIndex input = draw_node(depth - 1);
  const std::vector<Type> types = get_types(input);
  if (choice <= 7) return {SelectNode{draw_scan_plan(types)}, {input}};
  if (choice == 8) return {draw_window(types), {input}};
  if (choice == 9) {
    return {SortNode{draw_total_order(types.size()), draw_index(3), draw_index(100)}, {input}};
  }
  const NodeIndex other = draw_node(static_cast<int>(draw_index(depth)));
  const auto [left, right] =
      random_.draw_bool(0.5) ? std::pair(input, other) : std::pair(other, input);
  return {draw_join(left, right), {left, right}};
}

std::optional<NodeIndex> QueryGenerator::add_node(QueryNode node) {
  std::vector<ColumnBatch> inputs;
  for (const NodeIndex input : node.inputs) inputs.push_back(rows_[input]);
  QueryNode local_node = node;
  if (const auto* table = std::get_if<TableNode>(&node.operation)) {
    inputs.push_back(tables_[table->table_index].rows.rows);
    local_node.operation = SelectNode{table->plan};
  }
  Result<ColumnBatch> rows = evaluate_node(std::move(local_node), std::move(inputs));
  if (!rows || rows->row_count > kMaxNodeRowCount) return std::nullopt;
  node.estimated_row_count =
      static_cast<double>(rows->row_count) * std::pow(100.0, static_cast<int>(draw_index(5)) - 1);
  plan_.nodes.push_back(std::move(node));
  rows_.push_back(*std::move(rows));
  return rows_.size() - 1;
}

NodeIndex QueryGenerator::draw_node(int depth) {
  if (!rows_.empty() && random_.draw_bool(0.08)) return draw_index(rows_.size());
  while (true) {
    const size_t node_count = rows_.size();
    const std::optional<NodeIndex> index = add_node(draw_operation(depth));
    if (index && (rows_[*index].row_count > 0 || random_.draw_bool(0.2))) return *index;
    plan_.nodes.resize(node_count);
    rows_.resize(node_count);
  }
}

RandomQuery QueryGenerator::draw_query() {
  const NodeIndex root = draw_node(1 + static_cast<int>(draw_index(4)));
  RandomQuery query{.is_ordered = random_.draw_bool(0.3)};
  if (query.is_ordered) {
    add_node({SortNode{.keys = draw_total_order(rows_[root].columns.size())}, {root}});
  }
  query.plan = std::move(plan_);
  query.expected_rows = format_rows({&rows_.back(), 1});
  if (!query.is_ordered) std::ranges::sort(query.expected_rows);
  const auto reduce_sometimes = [&](auto& threshold, auto small_value) {
    if (random_.draw_bool(0.65)) threshold = random_.draw_bool(0.5) ? 0 : small_value;
  };
  reduce_sometimes(query.thresholds.inline_bytes, 1000);
  reduce_sometimes(query.thresholds.single_task_bytes, 2000);
  reduce_sometimes(query.thresholds.broadcast_row_count, 20);
  reduce_sometimes(query.thresholds.client_row_count, 40);
  reduce_sometimes(query.thresholds.rows_per_filter_key, 1);
  reduce_sometimes(query.thresholds.rows_per_lookup_key, 1);
  return query;
}

RandomQueryTable make_table(std::string name, uint32_t bucket_count, bool has_ranges,
                            Random& random) {
  RandomQueryTable table{
      {.name = std::move(name),
       .schema = {.columns = {{{1}, "key", kInteger, false},
                              {{2}, "sequence", kInteger, false},
                              {{3}, "reference", kInteger},
                              {{4}, "label", kText}},
                  .key_columns = {{1}, {2}}},
       .partition_schema = {bucket_count}},
      {{.assignments = {{{3}}, {{4}}}},
       {0, {Column(kInteger), Column(kInteger), Column(kInteger), Column(kText)}}}};
  if (has_ranges) {
    table.definition.partition_schema.range_key_index = 1;
    table.definition.ranges.resize(2);
    append_key_column(table.definition.ranges[0].upper, int64_t{1});
    table.definition.ranges[1].lower = table.definition.ranges[0].upper;
  }
  ColumnBatch& rows = table.rows.rows;
  const uint64_t max_repeat_count = 1 + random.draw_below(5);
  for (int64_t key = 0; key < kKeyCount; ++key) {
    for (auto sequence = static_cast<int64_t>(random.draw_below(max_repeat_count + 1));
         sequence-- > 0; ++rows.row_count) {
      rows.columns[0].append_int64(key);
      rows.columns[1].append_int64(sequence);
      rows.columns[2].append_int64(static_cast<int64_t>(random.draw_below(kKeyCount)));
      rows.columns[3].append_bytes(fmt::format("label {}", random.draw_below(9)));
      if (random.draw_bool(0.05)) rows.columns[2].set_null(rows.row_count);
    }
  }
  return table;
}

}  // namespace

std::vector<RandomQueryTable> make_query_tables(Random& random) {
  std::vector<RandomQueryTable> tables;
  tables.push_back(make_table("query_parent", 3, false, random));
  tables.push_back(make_table("query_child", 3, false, random));
  tables.push_back(make_table("query_other", 1 + random.draw_below(4), false, random));
  tables.push_back(make_table("query_ranges", 2, true, random));
  return tables;
}

RandomQuery draw_query(std::span<const RandomQueryTable> tables, Random& random) {
  return QueryGenerator(tables, random).draw_query();
}

Result<void> check_query_result(const RandomQuery& query, const QueryResult& result) {
  std::vector<std::string> rows = format_rows(result.batches);
  if (!query.is_ordered) std::ranges::sort(rows);
  if (rows == query.expected_rows) return {};
  const auto [actual, expected] = std::ranges::mismatch(rows, query.expected_rows);
  return make_error(
      ErrorCode::kInternal,
      "a query has {} rows instead of {}, and the first difference is {} instead of {}",
      rows.size(), query.expected_rows.size(), actual == rows.end() ? "the end" : *actual,
      expected == query.expected_rows.end() ? "the end" : *expected);
}

}  // namespace nyala
