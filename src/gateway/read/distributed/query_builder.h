// Builds a QueryPlan from relational operations whose arguments are PostgreSQL expressions.
//
// A Var in these expressions is a *variable*: it denotes one SQL value that the nodes compute, and
// is unique in the query. A projection adds no node. It stays an expression over variables until an
// operation needs its value, so the gateway evaluates whatever only the result needs.
//
// Requires C++ mode. Every method can throw UnsupportedExpression. They are defined in
// query_builder.cc, query_joins.cc, query_groups.cc and query_windows.cc.
#pragma once

#include <absl/container/btree_map.h>

#include <functional>
#include <optional>
#include <span>
#include <vector>

#include "exec/query/query_plan.h"
#include "gateway/read/translation/aggregate_translation.h"

namespace nyala {

struct OrderKey {
  Node* expression = nullptr;
  Oid sort_operator = InvalidOid;
  Oid collation = InvalidOid;
  bool has_nulls_first = false;
};

struct JoinCondition {
  Node* expression = nullptr;
  /// Any other value requires an equality between the two inputs.
  NullComparison null_comparison = NullComparison::kNullIsDistinct;
};

/// An intermediate result.
struct QueryRows {
  NodeIndex node = 0;
  /// How each variable in scope, by its attribute number, derives from the outputs of `node`. The
  /// text of a char(n) has no trailing spaces.
  absl::btree_map<AttrNumber, OutputColumn> variables;
  std::vector<Node*> columns;
  /// The order in which PostgreSQL's plan returns the rows. Absent if keys cannot express it.
  std::optional<std::vector<OrderKey>> order{std::in_place};
  /// `node` is a SortNode with that order.
  bool is_sorted = false;
  /// Not yet applied, because they have variables of an outer query.
  std::vector<JoinCondition> correlated_conditions;
  /// Not applied, because the servers cannot evaluate them. Only the result may have any.
  std::vector<Node*> local_conditions;

  bool has_variables_of(const void* expression) const;
};

struct QueryTable {
  /// For TableNode::table_index.
  uint32_t index = 0;
  std::vector<Expression> key_columns;
  double row_count = 0;
  bool allows_scan_cache = true;
  /// A policy will filter the scan, so no other node may read the table.
  bool has_hidden_rows = false;
};

struct Aggregation {
  std::vector<Node*> keys;
  /// Expressions whose values are equal within a group.
  std::vector<Node*> dependent_values;
  std::vector<Node*> calls;
  /// Indexes in `keys`. Without any set, the rows are grouped by all keys.
  std::vector<std::vector<size_t>> grouping_sets;
  /// An empty input gives no row, even without keys.
  bool is_grouped = true;
};

struct WindowDefinition {
  std::vector<Node*> partition_keys;
  std::vector<OrderKey> order;
  /// The order among the rows that are equal in `order`.
  std::vector<OrderKey> tie_order;
  WindowFrame frame;
};

/// The plan of a query, and how its SQL rows derive from the plan's.
struct BuiltQuery {
  QueryPlan plan;
  /// The Vars of `columns` and `conditions` are INDEX_VAR references to this list.
  std::vector<std::pair<Var*, OutputColumn>> variables;
  List* columns = NIL;
  List* conditions = NIL;
};

class QueryBuilder {
 public:
  /// Computes an expression that has no variable.
  using ValueEvaluator = std::function<NullableDatum(Node*)>;

  /// Without `evaluate_value`, as in planning, such expressions get sample values.
  explicit QueryBuilder(ValueEvaluator evaluate_value)
      : evaluate_value_(std::move(evaluate_value)) {}

  /// The result's columns correspond to `columns`, which are Vars of the table.
  QueryRows scan_table(const QueryTable& table, std::span<Var* const> columns);
  /// `columns` give the types. Each row has one value per column. The rows keep their order.
  QueryRows add_values(std::span<Node* const> columns, std::span<const NullableDatum> values,
                       size_t row_count);
  /// Returns the same rows with new variables, for another consumer.
  QueryRows share_rows(const QueryRows& rows);
  void set_row_estimate(const QueryRows& rows, double row_count);

  /// With `allows_local`, a condition that cannot be translated joins the local_conditions.
  void filter_rows(QueryRows& rows, Node* condition, bool allows_local);
  /// The result has the columns of `left`, followed by those of `right` or by the mark. With
  /// `is_aggregate_subquery`, `right` comes from aggregate_rows, and a left row without a match
  /// sees the aggregates of no rows.
  QueryRows join_rows(QueryRows left, QueryRows right, JoinKind kind,
                      std::vector<JoinCondition> conditions, bool is_aggregate_subquery = false);
  QueryRows unite_rows(std::vector<QueryRows> inputs);
  /// The result's columns are the keys, the dependent values and the calls. With grouping sets, the
  /// index of the row's set follows.
  QueryRows aggregate_rows(QueryRows rows, const Aggregation& aggregation);
  /// Appends a column for each WindowFunc of `calls`.
  void add_window_functions(QueryRows& rows, const WindowDefinition& window,
                            std::span<Node* const> calls);
  /// The same, but the rows that `window` does not order keep the order of `rows`. Ties in that are
  /// then broken in one way, for the calls and for all later operations.
  void add_ordered_window_functions(QueryRows& rows, WindowDefinition window,
                                    std::vector<Node*> calls);
  /// Keeps a range of the rows of each partition, in their order.
  void limit_rows(QueryRows& rows, uint64_t offset, std::optional<uint64_t> limit,
                  std::vector<Node*> partition_keys = {});

  /// Replaces each set of outer rows with which `rows` is correlated by a partition: joins `rows`
  /// with the distinct values of the outer variables that its conditions and `expressions` have.
  /// Rewrites `expressions` accordingly, and returns the variables that identify a partition.
  std::vector<Node*> decorrelate_rows(QueryRows& rows, std::span<Node** const> expressions);
  /// Sets the rows of the enclosing query, which must outlive their use. Returns the previous ones.
  const QueryRows* exchange_outer_rows(const QueryRows* rows) {
    return std::exchange(outer_rows_, rows);
  }

  /// Requires an expression without variables.
  TypedDatum compute_constant(Node* expression);
  BuiltQuery finish_query(QueryRows rows, bool needs_order) &&;

 private:
  /// A SQL value in a form from which its Datum can be restored.
  struct PhysicalValue {
    Operand operand;
    bool is_stored_text = false;
    /// Positive for a char(n) without its trailing spaces.
    int32 type_modifier = -1;
  };
  /// The variables of a scan are its projections, of which the last are the primary key.
  struct TableScan {
    NodeIndex node = 0;
    int first_variable = 0;
    size_t key_count = 0;
    double row_count = 0;
  };
  /// Collects the outputs of a SelectNode that returns its input and further columns.
  class Extension;

  NodeIndex add_node(QueryNode node, std::vector<Type> types);
  NodeIndex add_select(NodeIndex input, ScanPlan plan);
  Node* add_variable(QueryRows& rows, Oid type, int32 modifier, Oid collation, OutputColumn layout,
                     bool is_computed);
  /// `layout` lacks what `value` determines.
  Node* add_variable(QueryRows& rows, const Node* expression, const PhysicalValue& value,
                     OutputColumn layout);
  Node* add_aggregate_variable(QueryRows& rows, const Aggref& call, const OutputColumn& layout);

  /// Calls `translate` with a translator and with `expression` in the form that it requires. The
  /// variables of `rows` refer to columns of the given types.
  void call_translator(const QueryRows& rows, std::span<const Type> types, const void* expression,
                       absl::FunctionRef<void(ExpressionTranslator&, Node*)> translate);
  PhysicalValue translate_value(const QueryRows& rows, Node* expression, bool needs_text = false);
  /// The result has the equality of the values, and with `needs_order` their order.
  Expression translate_key(const QueryRows& rows, Node* expression, bool needs_order);
  SortKey add_sort_key(Extension& extension, const OrderKey& key);
  void sort_rows(QueryRows& rows, uint64_t offset, std::optional<uint64_t> limit);

  /// Makes the columns NULL where an outer join adds a row.
  void make_columns_nullable(QueryRows& rows);
  /// Makes the counts among `variables` 0 where they are NULL.
  void replace_null_counts(QueryRows& rows, const QueryRows& variables);
  /// Returns the node of an aggregation of `rows`. `keys` correspond to the leading projections.
  NodeIndex add_aggregation(const QueryRows& rows, ScanPlan plan, std::span<Node* const> keys);
  /// Groups by the primary key of `scan` instead of its columns, then reads those for each group,
  /// and groups again. `scan_columns` has the projection of `scan` for each key that is one.
  NodeIndex add_late_keys(const QueryRows& rows, const ScanPlan& plan, const TableScan& scan,
                          std::span<const std::optional<size_t>> scan_columns);
  NodeIndex add_grouping_sets(const QueryRows& rows, const ScanPlan& plan,
                              std::span<Node* const> keys,
                              std::span<const std::vector<size_t>> sets);
  Node* add_window_function(QueryRows& result, Extension& arguments, WindowNode& window,
                            WindowFrame frame, Node* call);

  ValueEvaluator evaluate_value_;
  QueryPlan plan_;
  /// Of each node.
  std::vector<std::vector<Type>> types_;
  std::vector<TableScan> table_scans_;
  int variable_count_ = 0;
  const QueryRows* outer_rows_ = nullptr;
};

class QueryBuilder::Extension {
 public:
  Extension(QueryBuilder& builder, QueryRows& rows) : builder_(builder), rows_(rows) {}

  const QueryRows& get_rows() const { return rows_; }
  /// Returns the index that the output will have.
  uint32_t add_column(Expression expression);
  /// Adds the node, if it has further columns.
  void add_node();

 private:
  QueryBuilder& builder_;
  QueryRows& rows_;
  std::vector<Expression> columns_;
};

/// Calls `visit` for each index in `layout`.
void visit_output_indexes(OutputColumn& layout, absl::FunctionRef<void(uint32_t&)> visit);

}  // namespace nyala
