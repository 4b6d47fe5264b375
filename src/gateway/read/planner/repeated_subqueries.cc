#include "gateway/read/planner/repeated_subqueries.h"

#include <algorithm>
#include <array>
#include <span>
#include <utility>

#include "gateway/postgres/column_types.h"
#include "gateway/read/distributed/query_node.h"
#include "gateway/read/executor/aggregate_node.h"
#include "gateway/read/executor/row_scan_node.h"
#include "gateway/read/planner/plan_tree.h"
#include "gateway/read/translation/aggregate_translation.h"

extern "C" {
#include <access/sysattr.h>
#include <catalog/pg_collation.h>
#include <catalog/pg_constraint.h>
#include <catalog/pg_language_d.h>
#include <catalog/pg_proc.h>
#include <optimizer/optimizer.h>
#include <optimizer/tlist.h>
#include <parser/parsetree.h>
#include <utils/fmgroids.h>
#include <utils/typcache.h>
}

namespace nyala {
namespace {

/// The name of the columns that add_sort adds.
constexpr const char* kTieKeyName = "?tie key?";
/// `record *< record`, which compares binary images, and so accepts fields of any type.
constexpr Oid kRecordImageLessOperator = 3190;

bool collect_ordered_aggregates(Node* node, List** function_ids) {
  using enum AggregateFunction;
  if (node == nullptr) return false;
  if (!IsA(node, Aggref))
    return expression_tree_walker(node, collect_ordered_aggregates,
                                  static_cast<void*>(function_ids));
  const Aggref& call = *castNode(Aggref, node);
  const AggregateFunction function = classify_aggregate(call);
  if (function == kOther || ((function == kSum || function == kAverage || function == kVariance) &&
                             (call.aggtype == FLOAT4OID || call.aggtype == FLOAT8OID))) {
    *function_ids = lappend_oid(*function_ids, call.aggfnoid);
  }
  return false;
}

/// Returns the OIDs of the functions of `aggregation` that depend on the order of their rows.
List* list_ordered_aggregates(Plan* aggregation) {
  List* expressions = IsA(aggregation, Agg) ? list_expressions(aggregation)
                                            : castNode(CustomScan, aggregation)->custom_scan_tlist;
  List* function_ids = NIL;
  collect_ordered_aggregates(reinterpret_cast<Node*>(expressions), &function_ids);
  return function_ids;
}

bool is_aggregation(const Plan* plan) {
  return IsA(plan, Agg) || is_custom_node(plan, kAggregateScanMethods);
}

/// True if another order of the input rows can give other rows.
bool depends_on_input_order(Plan* plan) {
  if (IsA(plan, Unique)) return castNode(Unique, plan)->numCols < list_length(plan->targetlist);
  if (!is_aggregation(plan)) return IsA(plan, Limit) || IsA(plan, WindowAgg);
  return list_ordered_aggregates(plan) != NIL;
}

bool collect_array_plan_ids(Node* node, Bitmapset** plan_ids) {
  if (node == nullptr) return false;
  if (IsA(node, SubPlan) && castNode(SubPlan, node)->subLinkType == ARRAY_SUBLINK) {
    *plan_ids = bms_add_member(*plan_ids, castNode(SubPlan, node)->plan_id);
  }
  return expression_tree_walker(node, collect_array_plan_ids, static_cast<void*>(plan_ids));
}

/// Returns the plan IDs of the ARRAY subqueries, whose values have the order of their rows.
Bitmapset* find_array_plan_ids(const PlannedStmt& statement) {
  Bitmapset* plan_ids = nullptr;
  if (statement.subplans == NIL) return plan_ids;
  visit_statement_nodes(statement, [&](Plan* node) {
    collect_array_plan_ids(reinterpret_cast<Node*>(lappend(list_expressions(node), node->initPlan)),
                           &plan_ids);
  });
  return plan_ids;
}

Bitmapset* find_constant_parameters(const PlannedStmt& statement) {
  Bitmapset* parameters = nullptr;
  List* init_plans = NIL;
  visit_statement_nodes(statement, [&](Plan* node) {
    init_plans = list_concat(init_plans, node->initPlan);
    if (IsA(node, ModifyTable)) {
      parameters = bms_add_member(parameters, castNode(ModifyTable, node)->epqParam);
    }
  });
  // A subplan follows those that it uses.
  list_sort(init_plans, [](const ListCell* left, const ListCell* right) {
    return lfirst_node(SubPlan, left)->plan_id - lfirst_node(SubPlan, right)->plan_id;
  });
  foreach_node(SubPlan, subquery, init_plans) {
    const auto* plan = static_cast<Plan*>(list_nth(statement.subplans, subquery->plan_id - 1));
    if (plan == nullptr || !bms_is_subset(plan->extParam, parameters)) continue;
    foreach_int(id, subquery->setParam) parameters = bms_add_member(parameters, id);
  }
  return parameters;
}

bool collect_subplan_ids(Node* node, Bitmapset** plan_ids) {
  if (node == nullptr) return false;
  if (IsA(node, SubPlan) && castNode(SubPlan, node)->subLinkType != CTE_SUBLINK)
    *plan_ids = bms_add_member(*plan_ids, castNode(SubPlan, node)->plan_id);
  return expression_tree_walker(node, collect_subplan_ids, static_cast<void*>(plan_ids));
}

/// Returns the nodes below `root`, and those of the subplans that they read. An aggregation's
/// subplans are omitted, because HAVING can compare its value with theirs.
List* list_input_nodes(const PlannedStmt& statement, Plan* root) {
  List* nodes = NIL;
  Bitmapset* plan_ids = nullptr;
  const auto add_node = [&](Plan* node) {
    nodes = lappend(nodes, node);
    if (IsA(node, CteScan)) plan_ids = bms_add_member(plan_ids, castNode(CteScan, node)->ctePlanId);
    if (statement.subplans == NIL) return;
    collect_subplan_ids(reinterpret_cast<Node*>(lappend(list_expressions(node), node->initPlan)),
                        &plan_ids);
  };
  visit_nodes(root, add_node);
  if (is_aggregation(root)) return nodes;
  // A subplan follows those that it uses.
  for (int id = -1; (id = bms_prev_member(plan_ids, id)) >= 0;)
    visit_nodes(static_cast<Plan*>(list_nth(statement.subplans, id - 1)), add_node);
  return nodes;
}

bool calls_reading_function(Node* node, void* context) {
  if (node == nullptr) return false;
  const auto may_read_tables = [](Oid id, void*) {
    return id >= FirstNormalObjectId && func_volatile(id) != PROVOLATILE_IMMUTABLE &&
           GetSysCacheOid1(PROCOID, Anum_pg_proc_prolang, id) != ClanguageId;
  };
  return check_functions_in_node(node, may_read_tables, nullptr) ||
         expression_tree_walker(node, calls_reading_function, context);
}

/// Returns the nodes that call a function whose statements may be copies of a subquery.
List* list_calling_nodes(const PlannedStmt& statement) {
  List* nodes = NIL;
  visit_statement_nodes(statement, [&](Plan* node) {
    if (calls_reading_function(reinterpret_cast<Node*>(list_expressions(node)), nullptr))
      nodes = lappend(nodes, node);
  });
  return nodes;
}

/// Returns the nodes that depend on the order of their input, and the plans of ARRAY subqueries.
List* list_dependent_nodes(const PlannedStmt& statement) {
  List* nodes = NIL;
  visit_statement_nodes(statement, [&](Plan* node) {
    if (depends_on_input_order(node)) nodes = lappend(nodes, node);
  });
  const Bitmapset* array_plan_ids = find_array_plan_ids(statement);
  for (int id = -1; (id = bms_next_member(array_plan_ids, id)) >= 0;) {
    if (void* plan = list_nth(statement.subplans, id - 1))
      nodes = list_append_unique_ptr(nodes, plan);
  }
  return nodes;
}

/// Returns the OIDs of the Nyala tables that `root` scans, and the plan IDs of its WITH queries.
List* list_sources(const PlannedStmt& statement, Plan* root) {
  List* sources = NIL;
  visit_nodes(root, [&](Plan* node) {
    if (IsA(node, CteScan)) sources = lappend_oid(sources, castNode(CteScan, node)->ctePlanId);
    if (!is_custom_node(node, kRowScanMethods)) return;
    const Index index = castNode(CustomScan, node)->scan.scanrelid;
    sources = lappend_oid(sources, rt_fetch(index, statement.rtable)->relid);
  });
  return sources;
}

Plan* get_subplan(const PlannedStmt& statement, int plan_id) {
  return static_cast<Plan*>(list_nth(statement.subplans, plan_id - 1));
}

/// The WITH queries that a subtree reads, also through others.
struct CteInputs {
  Bitmapset* plan_ids = nullptr;
  /// Of those plans, and of the subtree itself.
  List* sources = NIL;
  List* nodes = NIL;
};

CteInputs find_cte_inputs(const PlannedStmt& statement, Plan* root) {
  CteInputs inputs;
  // The order of RETURNING is that of the writes.
  if (statement.hasModifyingCTE) return inputs;
  const auto add_plan = [&](Plan* plan) {
    inputs.sources = list_concat(inputs.sources, list_sources(statement, plan));
    visit_nodes(plan, [&](Plan* node) {
      inputs.nodes = lappend(inputs.nodes, node);
      if (IsA(node, CteScan))
        inputs.plan_ids = bms_add_member(inputs.plan_ids, castNode(CteScan, node)->ctePlanId);
    });
  };
  add_plan(root);
  // A subplan follows those that it uses.
  for (int id = -1; (id = bms_prev_member(inputs.plan_ids, id)) >= 0;)
    add_plan(get_subplan(statement, id));
  return inputs;
}

bool has_common_oid(const List* left, const List* right) {
  foreach_oid(id, left) {
    if (list_member_oid(right, id)) return true;
  }
  return false;
}

/// Returns the Agg of `aggregation`, or of its fallback.
const Agg* find_agg_node(Plan* aggregation) {
  if (!IsA(aggregation, Agg))
    aggregation = static_cast<Plan*>(linitial(castNode(CustomScan, aggregation)->custom_plans));
  while (aggregation != nullptr && !IsA(aggregation, Agg)) aggregation = aggregation->lefttree;
  return reinterpret_cast<const Agg*>(aggregation);
}

/// Returns the columns of Nyala tables that the scans below `root` return, or else that their
/// conditions use, as Lists of the table's OID and the attribute number. Omits floating-point ones.
List* list_scanned_columns(const PlannedStmt& statement, Plan* root, bool uses_conditions) {
  List* columns = NIL;
  visit_nodes(root, [&](Plan* node) {
    if (!is_custom_node(node, kRowScanMethods)) return;
    const CustomScan& scan = *castNode(CustomScan, node);
    const Oid table_id = rt_fetch(scan.scan.scanrelid, statement.rtable)->relid;
    List* expressions = uses_conditions
                            ? list_concat_copy(node->qual, unpack_description(scan).filters)
                            : node->targetlist;
    foreach_node(Var, column, pull_var_clause(reinterpret_cast<Node*>(expressions), 0)) {
      if (column->vartype != FLOAT4OID && column->vartype != FLOAT8OID)
        columns = lappend(columns, lappend_oid(lappend_oid(NIL, table_id), column->varattno));
    }
  });
  return columns;
}

/// True if the conditions of `plain` may select the rows of one group of `grouped`. A total that is
/// only divided among the groups stays on the servers.
bool may_select_one_group(const PlannedStmt& statement, const Agg& plain, const Agg& grouped) {
  // The planner removes the keys that a condition equates with a constant.
  if (grouped.numCols == 0) return true;
  const List* keys = list_scanned_columns(statement, grouped.plan.lefttree, false);
  foreach_ptr(List, column, list_scanned_columns(statement, plain.plan.lefttree, true)) {
    if (list_member(keys, column)) return true;
  }
  return false;
}

bool has_float_equality(Node* node, void* context) {
  constexpr std::array<Oid, 8> kComparisons = {F_FLOAT4EQ, F_FLOAT8EQ, F_FLOAT48EQ, F_FLOAT84EQ,
                                               F_FLOAT4NE, F_FLOAT8NE, F_FLOAT48NE, F_FLOAT84NE};
  if (node == nullptr) return false;
  if (IsA(node, OpExpr) || IsA(node, DistinctExpr)) {
    const auto& operation = *reinterpret_cast<OpExpr*>(node);
    if (std::ranges::contains(kComparisons, operation.opfuncid) &&
        !IsA(linitial(operation.args), Const) && !IsA(lsecond(operation.args), Const)) {
      return true;
    }
  }
  return expression_tree_walker(node, has_float_equality, context);
}

/// True if the statement tests two floating-point values other than constants for equality.
bool may_equate_sums(const PlannedStmt& statement) {
  bool has_equality = false;
  visit_statement_nodes(statement, [&](Plan* node) {
    has_equality |= has_float_equality(reinterpret_cast<Node*>(list_expressions(node)), nullptr);
  });
  return has_equality;
}

/// True if two aggregations of one table may compute a value from the same rows. The planner
/// removes the unused columns of a copy, and adds conditions on its groups.
bool may_aggregate_same_rows(const PlannedStmt& statement, Plan* left, Plan* right) {
  if (!has_common_oid(list_ordered_aggregates(left), list_ordered_aggregates(right))) return false;
  const Agg* left_node = find_agg_node(left);
  const Agg* right_node = find_agg_node(right);
  if (left_node == nullptr || right_node == nullptr) return true;
  const bool has_groups = left_node->aggstrategy != AGG_PLAIN;
  if (has_groups != (right_node->aggstrategy != AGG_PLAIN)) {
    return may_select_one_group(statement, has_groups ? *right_node : *left_node,
                                has_groups ? *left_node : *right_node) ||
           may_equate_sums(statement);
  }
  return has_groups || left_node->plan.lefttree->plan_rows == right_node->plan.lefttree->plan_rows;
}

/// Subqueries that select rows of one table must break ties in one way, even if they return
/// different columns. Aggregations need to agree only with their copies.
bool needs_agreement(const PlannedStmt& statement, Plan* left, const List* left_sources,
                     Plan* right, const List* right_sources) {
  if (!has_common_oid(left_sources, right_sources)) return false;
  if (is_aggregation(left) != is_aggregation(right)) return false;
  return !is_aggregation(left) || may_aggregate_same_rows(statement, left, right);
}

Plan* make_projection(Plan* input) {
  auto* plan = reinterpret_cast<Plan*>(newNode(sizeof(::Result), T_Result));
  initialize_parent_node(*plan, input);
  return plan;
}

/// Returns the rows of `input`, which must be able to project, in the order of `keys`.
Plan* add_sort(Plan* input, const List* keys) {
  const int column_count = list_length(input->targetlist);
  input->targetlist = list_copy(input->targetlist);
  Sort* sort = makeNode(Sort);
  sort->numCols = list_length(keys);
  sort->sortColIdx = palloc_array(AttrNumber, sort->numCols);
  sort->sortOperators = palloc_array(Oid, sort->numCols);
  sort->collations = palloc_array(Oid, sort->numCols);
  sort->nullsFirst = palloc0_array(bool, sort->numCols);
  foreach_ptr(Node, key, keys) {
    const int index = foreach_current_index(key);
    const auto number = static_cast<AttrNumber>(column_count + index + 1);
    input->targetlist =
        lappend(input->targetlist,
                makeTargetEntry(reinterpret_cast<Expr*>(key), number, pstrdup(kTieKeyName), false));
    sort->sortColIdx[index] = number;
    sort->sortOperators[index] = IsA(key, RowExpr)
                                     ? kRecordImageLessOperator
                                     : lookup_type_cache(exprType(key), TYPECACHE_LT_OPR)->lt_opr;
    sort->collations[index] = OidIsValid(exprCollation(key)) ? C_COLLATION_OID : InvalidOid;
  }
  initialize_parent_node(sort->plan, input);
  Plan* result = make_projection(&sort->plan);
  result->targetlist = list_truncate(result->targetlist, column_count);
  return result;
}

/// Makes the keys of `leading` precede those of `sort`.
void prepend_sort_keys(const Sort& leading, Sort& sort) {
  const auto prepend_elements = [&]<class Element>(Element* Sort::* field) {
    auto* elements = palloc_array(Element, leading.numCols + sort.numCols);
    std::copy_n(sort.*field, sort.numCols, std::copy_n(leading.*field, leading.numCols, elements));
    sort.*field = elements;
  };
  prepend_elements(&Sort::sortColIdx);
  prepend_elements(&Sort::sortOperators);
  prepend_elements(&Sort::collations);
  prepend_elements(&Sort::nullsFirst);
  sort.numCols += leading.numCols;
}

/// An execution may ignore a pushed limit, and the order of ties in a later Sort depends on all of
/// its input rows.
void remove_pushed_limit(CustomScan& scan) {
  ScanDescription description = unpack_description(scan);
  description.limits = description.sort_keys = NIL;
  description.sort_options = description.sort_outputs = NIL;
  if (description.group_limit != 0) description.group_keys = NIL;
  description.group_limit = 0;
  store_description(description, scan);
}

Plan* sort_by_values(Plan* input) {
  if (input->targetlist == NIL) return input;
  if (IsA(input, CustomScan)) remove_pushed_limit(*castNode(CustomScan, input));
  Plan* projection = make_projection(input);
  RowExpr* row = makeNode(RowExpr);
  row->row_typeid = RECORDOID;
  row->location = -1;
  foreach_node(TargetEntry, column, projection->targetlist) {
    row->args = lappend(row->args, column->expr);
  }
  return add_sort(projection, lappend(NIL, row));
}

/// Returns the Vars of the primary key, if the servers order them as add_sort does.
List* list_key_columns(const PlannedStmt& statement, const CustomScan& scan) {
  const Oid relation_id = rt_fetch(scan.scan.scanrelid, statement.rtable)->relid;
  Oid constraint_id = InvalidOid;
  const Bitmapset* attributes = get_primary_key_attnos(relation_id, true, &constraint_id);
  List* columns = NIL;
  for (int member = -1; (member = bms_next_member(attributes, member)) >= 0;) {
    Var* column = makeVar(static_cast<int>(scan.scan.scanrelid),
                          static_cast<AttrNumber>(member + FirstLowInvalidHeapAttributeNumber),
                          InvalidOid, -1, InvalidOid, 0);
    get_atttypetypmodcoll(relation_id, column->varattno, &column->vartype, &column->vartypmod,
                          &column->varcollid);
    if (resolve_expression_type(column).is_stored_as_text()) return NIL;
    columns = lappend(columns, column);
  }
  return columns;
}

/// Makes the scan read `keys`, and break the ties of its pushed limit by them.
Plan* sort_by_key(CustomScan& scan, const List* keys) {
  ScanDescription description = unpack_description(scan);
  description.columns = list_copy(description.columns);
  foreach_node(Var, key, keys) {
    description.columns = list_append_unique_int(description.columns, key->varattno);
    if (description.limits == NIL) continue;
    Var* pushed_key = castNode(Var, copyObjectImpl(key));
    pushed_key->varnosyn = pushed_key->varno = description.relation_index;
    if (list_member(description.sort_keys, pushed_key)) continue;
    description.sort_keys = lappend(list_copy(description.sort_keys), pushed_key);
    description.sort_options = lappend_int(list_copy(description.sort_options), 0);
  }
  store_description(description, scan);
  return add_sort(&scan.scan.plan, keys);
}

/// A Sort would call a volatile function for the rows that a limit skips.
bool is_sortable_scan(Plan* plan) {
  return is_custom_node(plan, kRowScanMethods) &&
         !contain_volatile_functions(reinterpret_cast<Node*>(list_expressions(plan)));
}

/// How the order of a node's rows affects the result of its subtree.
enum class OrderUse : uint8_t {
  kNone,
  /// The dependent node receives the rows in that order, so a pushed limit keeps its result.
  kDirect,
  kIndirect,
};

Plan* sort_scan(const PlannedStmt& statement, CustomScan& scan, OrderUse use) {
  if (scan.scan.plan.targetlist == NIL) return &scan.scan.plan;
  const List* keys = list_key_columns(statement, scan);
  if (keys == NIL) return sort_by_values(&scan.scan.plan);
  if (use == OrderUse::kIndirect) remove_pushed_limit(scan);
  return sort_by_key(scan, keys);
}

/// Makes the Vars of `node` refer to the outputs `columns` of an outer child, and adds missing
/// ones.
Node* move_columns_to_input(Node* node, void* columns) {
  if (node == nullptr) return nullptr;
  if (!IsA(node, Var)) return expression_tree_mutator(node, move_columns_to_input, columns);
  List*& outputs = *static_cast<List**>(columns);
  TargetEntry* output = tlist_member(reinterpret_cast<Expr*>(node), outputs);
  if (output == nullptr) {
    const auto number = static_cast<AttrNumber>(list_length(outputs) + 1);
    output = makeTargetEntry(reinterpret_cast<Expr*>(node), number, nullptr, false);
    outputs = lappend(outputs, output);
  }
  return reinterpret_cast<Node*>(makeVarFromTargetEntry(OUTER_VAR, output));
}

/// Evaluates the conditions and outputs of `scan` after the Sort, and so only for the rows that are
/// fetched. A Result has no conditions, so this is a join with one row.
Plan* sort_before_expressions(const PlannedStmt& statement, CustomScan& scan) {
  Plan& input = scan.scan.plan;
  Plan& join = makeNode(NestLoop)->join.plan;
  initialize_parent_node(join, &input);
  List* columns = NIL;
  for (List* Plan::* field : {&Plan::targetlist, &Plan::qual}) {
    Node* expressions = reinterpret_cast<Node*>(std::exchange(input.*field, NIL));
    join.*field = castNode(List, move_columns_to_input(expressions, static_cast<void*>(&columns)));
  }
  input.targetlist = columns;
  join.lefttree = sort_scan(statement, scan, OrderUse::kIndirect);
  join.righttree = reinterpret_cast<Plan*>(newNode(sizeof(::Result), T_Result));
  return &join;
}

Plan* sort_inputs(const PlannedStmt& statement, Plan* plan, OrderUse use) {
  const bool is_dependent = depends_on_input_order(plan);
  if (is_custom_node(plan, kAggregateScanMethods)) {
    const CustomScan& scan = *castNode(CustomScan, plan);
    auto* fallback = static_cast<Plan*>(linitial(scan.custom_plans));
    if (contains_node(plan, depends_on_input_order)) {
      fallback->initPlan = list_concat(fallback->initPlan, plan->initPlan);
      fallback->extParam = plan->extParam;
      fallback->allParam = plan->allParam;
      apply_tlist_labeling(fallback->targetlist, plan->targetlist);
      return sort_inputs(statement, fallback, use);
    }
    const bool has_one_row =
        IsA(fallback, Agg) && castNode(Agg, fallback)->aggstrategy == AGG_PLAIN;
    return use == OrderUse::kNone || has_one_row ? plan : sort_by_values(plan);
  }
  if (use != OrderUse::kNone && is_sortable_scan(plan)) {
    return sort_scan(statement, *castNode(CustomScan, plan), use);
  }
  // The default volatility of a user's function says nothing about its result.
  if (use != OrderUse::kNone && is_custom_node(plan, kRowScanMethods) &&
      calls_reading_function(reinterpret_cast<Node*>(list_expressions(plan)), nullptr)) {
    return sort_before_expressions(statement, *castNode(CustomScan, plan));
  }
  if (use != OrderUse::kNone && IsA(plan, Sort) && plan->initPlan == NIL &&
      is_sortable_scan(plan->lefttree)) {
    Plan* sorted = sort_scan(statement, *castNode(CustomScan, plan->lefttree), use);
    prepend_sort_keys(*castNode(Sort, plan), *castNode(Sort, sorted->lefttree));
    sorted->targetlist = plan->targetlist;
    return sorted;
  }
  OrderUse input_use = use == OrderUse::kNone || IsA(plan, Result) ? use : OrderUse::kIndirect;
  if (IsA(plan, Agg)) input_use = OrderUse::kNone;
  if (is_dependent) input_use = OrderUse::kDirect;
  visit_children(plan, [&](Plan*& child) { child = sort_inputs(statement, child, input_use); });
  const bool has_hashed_groups = IsA(plan, Agg) && castNode(Agg, plan)->aggstrategy >= AGG_HASHED;
  return use != OrderUse::kNone && has_hashed_groups ? sort_by_values(plan) : plan;
}

Plan* sort_subtrees(const PlannedStmt& statement, Plan* plan, const List* roots, OrderUse use) {
  if (list_member_ptr(roots, plan)) return sort_inputs(statement, plan, use);
  visit_children(
      plan, [&](Plan*& child) { child = sort_subtrees(statement, child, roots, OrderUse::kNone); });
  return plan;
}

/// True if `plan` has at most one row, or equal rows.
bool has_one_value(Plan* plan) {
  if (is_aggregation(plan)) {
    const Agg* node = find_agg_node(plan);
    return node != nullptr && node->aggstrategy == AGG_PLAIN && node->groupingSets == NIL;
  }
  if (is_custom_node(plan, kQueryMethods)) return has_one_value(plan->lefttree);
  return !contain_var_clause(reinterpret_cast<Node*>(plan->targetlist));
}

/// A function can use only the first row of a result, as SELECT INTO does, or depend on its order.
bool has_ordered_result(const PlannedStmt& statement) {
  return statement.commandType == CMD_SELECT && !has_one_value(statement.planTree) &&
         contains_node(statement.planTree, [](Plan* node) {
           return is_custom_node(node, kRowScanMethods) || IsA(node, CteScan);
         });
}

void sort_roots(PlannedStmt& statement, const RepeatedSubtrees& subtrees, OrderUse result_use) {
  if (subtrees.roots == NIL) return;
  const Bitmapset* array_plan_ids = find_array_plan_ids(statement);
  statement.planTree = sort_subtrees(statement, statement.planTree, subtrees.roots, result_use);
  foreach_ptr(Plan, plan, statement.subplans) {
    if (plan == nullptr) continue;
    const int index = foreach_current_index(plan);
    const bool is_ordered =
        bms_is_member(index + 1, array_plan_ids) || bms_is_member(index + 1, subtrees.cte_plan_ids);
    lfirst(list_nth_cell(statement.subplans, index)) = sort_subtrees(
        statement, plan, subtrees.roots, is_ordered ? OrderUse::kDirect : OrderUse::kNone);
  }
}

void add_cte_roots(const PlannedStmt& statement, const Bitmapset* plan_ids,
                   RepeatedSubtrees& subtrees) {
  subtrees.cte_plan_ids = bms_add_members(subtrees.cte_plan_ids, plan_ids);
  for (int id = -1; (id = bms_next_member(plan_ids, id)) >= 0;) {
    subtrees.roots = list_append_unique_ptr(subtrees.roots, get_subplan(statement, id));
    subtrees.copied_roots =
        list_append_unique_ptr(subtrees.copied_roots, get_subplan(statement, id));
  }
}

/// A node whose result depends on the order of its input.
struct DependentNode {
  Plan* root;
  List* sources;
  List* input_nodes;
  CteInputs ctes;
};

/// No node is a copy of its own input.
bool is_copy(const PlannedStmt& statement, const DependentNode& left, const DependentNode& right) {
  return needs_agreement(statement, left.root, left.sources, right.root, right.sources) &&
         !list_member_ptr(left.input_nodes, right.root) &&
         !list_member_ptr(right.input_nodes, left.root);
}

/// True if the nodes may be copies whose rows come from different WITH queries. All readers of one
/// get its rows in the same order.
bool is_copy_through_cte(const PlannedStmt& statement, const DependentNode& left,
                         const DependentNode& right) {
  return !bms_equal(left.ctes.plan_ids, right.ctes.plan_ids) &&
         is_copy(statement,
                 {left.root,
                  left.ctes.sources,
                  list_concat_copy(left.input_nodes, left.ctes.nodes),
                  {}},
                 {right.root,
                  right.ctes.sources,
                  list_concat_copy(right.input_nodes, right.ctes.nodes),
                  {}});
}

}  // namespace

RepeatedSubtrees find_repeated_subtrees(const PlannedStmt& statement) {
  const List* roots = list_dependent_nodes(statement);
  if (roots == NIL) return {};
  RepeatedSubtrees subtrees{.constant_parameters = find_constant_parameters(statement)};
  const List* callers = list_calling_nodes(statement);
  const std::span nodes(palloc_array(DependentNode, list_length(roots)), list_length(roots));
  foreach_ptr(Plan, root, roots) {
    nodes[foreach_current_index(root)] = {root, list_sources(statement, root),
                                          list_input_nodes(statement, root),
                                          find_cte_inputs(statement, root)};
  }
  for (const DependentNode& node : nodes) {
    bool is_copied = false;
    foreach_ptr(Plan, caller, callers) {
      CHECK_FOR_INTERRUPTS();
      is_copied |= node.sources != NIL &&
                   (caller == node.root || !list_member_ptr(node.input_nodes, caller));
    }
    Bitmapset* cte_plan_ids = is_copied ? bms_copy(node.ctes.plan_ids) : nullptr;
    for (const DependentNode& other : nodes) {
      CHECK_FOR_INTERRUPTS();
      is_copied = is_copied || is_copy(statement, node, other);
      if ((is_copied && bms_equal(cte_plan_ids, node.ctes.plan_ids)) ||
          !is_copy_through_cte(statement, node, other))
        continue;
      is_copied = true;
      cte_plan_ids =
          bms_join(cte_plan_ids, bms_difference(node.ctes.plan_ids, other.ctes.plan_ids));
    }
    for (int id = -1; (id = bms_next_member(node.ctes.plan_ids, id)) >= 0;) {
      if (!bms_is_subset(get_subplan(statement, id)->extParam, subtrees.constant_parameters))
        cte_plan_ids = bms_add_member(cte_plan_ids, id);
    }
    add_cte_roots(statement, cte_plan_ids, subtrees);
    if (is_copied) subtrees.copied_roots = lappend(subtrees.copied_roots, node.root);
    if (is_copied || !bms_is_subset(node.root->extParam, subtrees.constant_parameters)) {
      subtrees.roots = lappend(subtrees.roots, node.root);
    }
  }
  return subtrees;
}

int count_original_keys(const Sort& sort) {
  const auto is_tie_key = [&](AttrNumber number) {
    const char* name = get_tle_by_resno(sort.plan.targetlist, number)->resname;
    return name != nullptr && strcmp(name, kTieKeyName) == 0;
  };
  return static_cast<int>(
      std::find_if(sort.sortColIdx, sort.sortColIdx + sort.numCols, is_tie_key) - sort.sortColIdx);
}

void sort_repeated_inputs(PlannedStmt& statement) {
  sort_roots(statement, find_repeated_subtrees(statement), OrderUse::kNone);
}

bool depends_on_row_order(const PlannedStmt& statement) {
  return has_ordered_result(statement) || list_dependent_nodes(statement) != NIL;
}

void sort_dependent_inputs(PlannedStmt& statement) {
  const bool is_ordered = has_ordered_result(statement);
  List* roots = list_dependent_nodes(statement);
  if (is_ordered) roots = lappend(roots, statement.planTree);
  RepeatedSubtrees subtrees{.roots = list_copy(roots)};
  foreach_ptr(Plan, root, roots)
      add_cte_roots(statement, find_cte_inputs(statement, root).plan_ids, subtrees);
  sort_roots(statement, subtrees, is_ordered ? OrderUse::kDirect : OrderUse::kNone);
}

}  // namespace nyala
