// Translates a subtree of a finished PostgreSQL plan into a distributed query.
//
// Planning translates with sample values, to learn what is possible. Each execution translates
// again with the actual ones. Requires C++ mode. The methods are defined in plan_translator.cc,
// upper_nodes.cc and subqueries.cc.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include "gateway/read/distributed/query_builder.h"

namespace nyala {

struct TranslatedQuery : BuiltQuery {
  /// The range table index of each table of the plan.
  std::vector<Index> relation_indexes;
};

/// What only an execution can compute. The methods can throw UnsupportedExpression.
class TranslationSource {
 public:
  virtual NullableDatum evaluate_value(Node* expression) = 0;
  /// Returns the values of a function with one column.
  virtual std::vector<NullableDatum> read_function(const RangeTblFunction& function) = 0;
  /// Sets the parameter of an InitPlan, unless it is set. `translate` returns its query.
  virtual void run_subquery(const SubPlan& subquery,
                            absl::FunctionRef<TranslatedQuery()> translate) = 0;

 protected:
  ~TranslationSource() = default;
};

/// What the translations of one statement share.
struct StatementTranslation {
  const PlannedStmt* statement = nullptr;
  /// Null in planning.
  TranslationSource* source = nullptr;
  /// The nodes that have thrown UnsupportedExpression, or that the caller has excluded.
  absl::flat_hash_set<const Plan*> unsupported_nodes;
  /// The nodes that translations have replaced, in any subplan.
  absl::flat_hash_set<const Plan*> translated_nodes;
};

/// Throws UnsupportedExpression if the servers cannot compute the rows of `plan`. Without
/// `needs_order`, the rows may have another order than those of `plan`.
TranslatedQuery translate_plan(StatementTranslation& statement, Plan* plan, bool needs_order);

/// Returns the plan of a SubPlan or of a WITH query.
inline Plan* get_subplan(const PlannedStmt& statement, int plan_id) {
  return static_cast<Plan*>(list_nth(statement.subplans, plan_id - 1));
}

class PlanTranslator {
 public:
  explicit PlanTranslator(StatementTranslation& statement);

  TranslatedQuery translate_query(Plan* plan, bool needs_order) &&;

 private:
  /// What the expressions of one plan node refer to.
  struct NodeInputs {
    /// By attribute number - 1. `columns` are those of OUTER_VAR or of the scanned relation.
    std::vector<Node*> columns;
    std::vector<Node*> inner_columns;
    /// The values of single nodes, such as Aggrefs, GroupingFuncs and WindowFuncs.
    absl::flat_hash_map<const Node*, Node*> calls;
    /// The rows to which subqueries are joined. Without them, no subquery is supported.
    QueryRows* rows = nullptr;
    /// The conditions of enclosing CASEs, and whether each is true for a row that gets here.
    std::vector<std::pair<Node*, bool>> guards;
  };

  /// Returns an expression of a plan node as one over variables.
  Node* bind_expression(const void* expression, const NodeInputs& inputs);
  void apply_conditions(const List* conditions, const NodeInputs& inputs, bool allows_local);
  /// Applies the conditions and the target list of `plan` to `inputs.rows`.
  void apply_outputs(const Plan& plan, const NodeInputs& inputs);
  /// The same for a node whose only input has the columns of `rows`.
  QueryRows finish_node(const Plan& plan, QueryRows rows);

  QueryRows translate_node(Plan* plan);
  QueryRows dispatch_node(Plan* plan);
  QueryRows translate_table_scan(const CustomScan& scan);
  QueryRows translate_values(const ValuesScan& scan);
  QueryRows translate_function_scan(const FunctionScan& scan);
  QueryRows translate_result(const ::Result& result);
  QueryRows translate_join(Join& join);
  QueryRows translate_union(const Plan& plan, const List* branches);

  QueryRows translate_grouping(Plan* plan, std::span<const AttrNumber> key_columns,
                               Aggregation aggregation, bool keeps_order);
  QueryRows translate_aggregate(Agg& aggregate);
  QueryRows translate_unique(Unique& unique);
  QueryRows translate_set_operation(const SetOp& operation);
  QueryRows translate_window(const WindowAgg& window);
  WindowFrame translate_frame(const WindowAgg& window, std::span<const OrderKey> order);
  QueryRows translate_limit(const Limit& limit);
  /// Returns the value of a LIMIT, an OFFSET or a frame's bound, or nothing for NULL.
  std::optional<int64_t> compute_row_count(const Node* expression);

  /// Translates a plan with parameters that `outer` sets. Sets `is_aggregate_subquery` as join_rows
  /// requires. If that is null, such a subquery is not supported.
  QueryRows translate_correlated_plan(Plan* plan, const QueryRows& outer,
                                      std::span<const std::pair<int, Node*>> parameters,
                                      bool* is_aggregate_subquery);
  /// Returns the rows of a plan that runs once, however many nodes read it.
  QueryRows share_subplan(int plan_id);
  /// Returns the InitPlan that sets a parameter, or null.
  const SubPlan* find_init_plan(int parameter_id);
  /// True if an InitPlan can run as a query of its own, so that its result is a constant.
  bool is_independent(const SubPlan& subquery);
  /// True if bind_expression would join a subquery.
  bool needs_subquery_join(const Node* expression);
  /// The parameters of a subquery in a branch are NULL for the rows that take another.
  Node* bind_case(const CaseExpr& selection, NodeInputs inputs);
  Node* bind_parameter(Param& parameter, const NodeInputs& inputs);
  /// Joins the subquery to `inputs.rows`, and returns its value. With `filter_kind`, which is kSemi
  /// or kAnti, it filters the rows instead.
  Node* join_subquery(const SubPlan& subquery, const NodeInputs& inputs,
                      std::optional<JoinKind> filter_kind = {});
  /// Returns false unless `condition` is a subquery that a semi or anti join can apply.
  bool apply_subquery_condition(const Node* condition, const NodeInputs& inputs);

  StatementTranslation& statement_;
  QueryBuilder builder_;
  std::vector<Index> relation_indexes_;
  /// The values of the PARAM_EXEC parameters that enclosing nodes set.
  absl::flat_hash_map<int, Node*> parameters_;
  absl::flat_hash_map<int, QueryRows> shared_subplans_;
  /// The node that may be an aggregate subquery, and whether it has turned out to be one.
  const Plan* subquery_root_ = nullptr;
  bool is_aggregate_subquery_ = false;
};

/// Returns the keys of a Sort or a MergeAppend.
template <class SortingNode>
std::vector<OrderKey> list_order_keys(const SortingNode& node, std::span<Node* const> columns) {
  std::vector<OrderKey> keys;
  keys.reserve(node.numCols);
  for (int index = 0; index < node.numCols; ++index) {
    keys.push_back({columns[node.sortColIdx[index] - 1], node.sortOperators[index],
                    node.collations[index], node.nullsFirst[index]});
  }
  return keys;
}

}  // namespace nyala
