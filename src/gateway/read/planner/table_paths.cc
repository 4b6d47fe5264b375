#include "gateway/read/planner/table_paths.h"

#include <algorithm>
#include <utility>

#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/read_ahead.h"
#include "gateway/read/executor/row_scan_node.h"
#include "gateway/read/hidden_key_slot.h"
#include "gateway/read/planner/composite_keys.h"
#include "gateway/read/planner/join_analysis.h"
#include "gateway/read/planner/scan_path.h"
#include "gateway/read/planner/system_columns.h"
#include "gateway/read/planner/table_conditions.h"
#include "gateway/read/translation/pushdown_scope.h"

extern "C" {
#include <access/sysattr.h>
#include <catalog/dependency.h>
#include <optimizer/cost.h>
#include <optimizer/optimizer.h>
#include <optimizer/pathnode.h>
#include <optimizer/paths.h>
#include <optimizer/planmain.h>
#include <optimizer/restrictinfo.h>
#include <optimizer/tlist.h>
#include <parser/parse_relation.h>
#include <parser/parsetree.h>
}

namespace nyala {
namespace {

/// Statistics lag by seconds, so a table that seems empty may just have been loaded.
constexpr double kMinRowCountEstimate = 1000;
constexpr double kRowsPerPageEstimate = 100;
/// Without column statistics, a few conditions reduce any estimate to one row, and the planner then
/// repeats a remote scan for every row of what may be a large result.
constexpr double kMinFilteredRowEstimate = 100;

/// The members are offset by FirstLowInvalidHeapAttributeNumber.
Bitmapset* find_attributes(const void* expression, const RelOptInfo* table) {
  Bitmapset* attributes = nullptr;
  pull_varattnos(static_cast<Node*>(const_cast<void*>(expression)), table->relid, &attributes);
  return attributes;
}

Bitmapset* get_key_attributes(const IndexOptInfo& key, int column_count) {
  Bitmapset* attributes = nullptr;
  for (int column = 0; column < column_count; ++column) {
    attributes =
        bms_add_member(attributes, key.indexkeys[column] - FirstLowInvalidHeapAttributeNumber);
  }
  return attributes;
}

/// Returns the fraction of the table that the servers examine for `conditions`.
Selectivity estimate_key_selectivity(PlannerInfo* root, RelOptInfo* table, List* conditions) {
  List* key_conditions = NIL;
  bool restricts_first_column = false;
  foreach_node(RestrictInfo, condition, conditions) {
    if (!is_key_condition(condition, table)) continue;
    key_conditions = lappend(key_conditions, condition);
    restricts_first_column |= bms_overlap(find_attributes(condition->clause, table),
                                          get_key_attributes(*find_primary_key(table), 1));
  }
  if (!restricts_first_column) return 1;
  return clauselist_selectivity(root, key_conditions, static_cast<int>(table->relid), JOIN_INNER,
                                nullptr);
}

/// Returns the columns that the statement names, offset as by find_attributes.
const Bitmapset* get_selected_columns(PlannerInfo* root, const RelOptInfo* table) {
  RangeTblEntry* entry = planner_rt_fetch(table->relid, root);
  if (entry->perminfoindex == 0) return nullptr;
  return getRTEPermissionInfo(root->parse->rteperminfos, entry)->selectedCols;
}

/// Returns the attribute numbers that the nodes above the scan read.
List* find_output_columns(PlannerInfo* root, RelOptInfo* table) {
  List* columns = NIL;
  List* visible_outputs = NIL;
  foreach_ptr(Node, output, table->reltarget->exprs) {
    if (is_hidden_key_variable(output)) {
      columns = lappend_int(columns, castNode(Var, output)->varattno);
    } else {
      visible_outputs = lappend(visible_outputs, output);
    }
  }
  const Bitmapset* attributes = find_attributes(visible_outputs, table);
  for (int member = -1; (member = bms_next_member(attributes, member)) >= 0;) {
    const int attribute = member + FirstLowInvalidHeapAttributeNumber;
    // The planner itself adds the ctid of tables that are joined to the target of an UPDATE.
    if (attribute >= 0) {
      columns = lappend_int(columns, attribute);
    } else if (attribute != TableOidAttributeNumber &&
               (root->rowMarks == NIL ||
                bms_is_member(member, get_selected_columns(root, table)))) {
      reject_system_column();
    }
  }
  return columns;
}

PushdownScope make_table_scope(const RelOptInfo* table) {
  return {.relation_index = static_cast<int>(table->relid), .relations = table->relids};
}

bool is_table_column(void* expression, const RelOptInfo* table) {
  auto* node = static_cast<Node*>(expression);
  if (IsA(node, RelabelType)) return is_table_column(castNode(RelabelType, node)->arg, table);
  return IsA(node, Var) && castNode(Var, node)->varno == static_cast<int>(table->relid);
}

/// Returns the number of outer rows that share a request, because a LookupCache can use one of
/// `conditions` as its key.
double estimate_batch_size(PlannerInfo* root, const RelOptInfo* table, List* conditions) {
  double row_count = 1;
  foreach_node(RestrictInfo, condition, conditions) {
    if (!condition->can_join || condition->hashjoinoperator == InvalidOid) continue;
    // Self-join elimination turns `a.x = b.x` into a NullTest, and keeps those two fields.
    if (!is_opclause(condition->clause)) continue;
    const List* operands = castNode(OpExpr, condition->clause)->args;
    const bool is_table_left = is_table_column(linitial(operands), table);
    if (!(is_table_left || is_table_column(lsecond(operands), table)) ||
        !has_comparable_keys(exprType(static_cast<Node*>(linitial(operands))),
                             exprType(static_cast<Node*>(lsecond(operands))))) {
      continue;
    }
    const Bitmapset* sources = is_table_left ? condition->right_relids : condition->left_relids;
    for (int index = -1; (index = bms_next_member(sources, index)) >= 0;) {
      const RelOptInfo* source = find_base_rel_ignore_join(root, index);
      if (source != nullptr) row_count = std::max(row_count, source->rows);
    }
  }
  return std::min<double>(row_count, kMaxReadAheadRowCount);
}

void add_row_path(PlannerInfo* root, RelOptInfo* table, List* columns, Relids required_outer,
                  ScanPlanningOptions options) {
  ScanPath* scan = make_scan_path(kRowPathMethods, table, table->reltarget);
  scan->base.flags = CUSTOMPATH_SUPPORT_PROJECTION;
  scan->description.relation_index = static_cast<int>(table->relid);
  scan->description.columns = columns;
  Path& path = scan->base.path;
  path.param_info = get_baserel_parampathinfo(root, table, required_outer);
  path.rows = path.param_info != nullptr ? path.param_info->ppi_rows : table->rows;

  List* conditions = NIL;
  foreach_node(RestrictInfo, condition,
               list_concat_copy(table->baserestrictinfo,
                                path.param_info != nullptr ? path.param_info->ppi_clauses : NIL)) {
    if (!condition->pseudoconstant) conditions = lappend(conditions, condition);
  }
  const DividedConditions divided = options.is_pushdown_enabled
                                        ? divide_conditions(root, table, make_table_scope(table),
                                                            sort_conditions(root, conditions))
                                        : DividedConditions{.local = conditions};
  List* const pushed = divided.pushed;
  scan->description.filters = extract_actual_clauses(pushed, false);
  scan->description.has_security_order = divided.has_security_order;
  scan->description.security_filter_count = divided.pushed_security_count;
  scan->local_conditions = extract_actual_clauses(divided.local, false);
  const double received_rows =
      scan->local_conditions == NIL
          ? path.rows
          : table->tuples * clauselist_selectivity(root, pushed, static_cast<int>(table->relid),
                                                   JOIN_INNER, nullptr);
  const double batch_size = options.can_read_ahead ? estimate_batch_size(root, table, pushed) : 1;
  const double examined_fraction =
      std::min(estimate_key_selectivity(root, table, pushed), 1 / batch_size);
  path.startup_cost =
      std::max(kRoundTripCost / batch_size, kBatchedKeyCost) + table->reltarget->cost.startup;
  path.total_cost = path.startup_cost + table->tuples * examined_fraction * kRemoteRowCost +
                    received_rows * (cpu_tuple_cost + list_length(columns) * cpu_operator_cost) +
                    path.rows * table->reltarget->cost.per_tuple;
  add_path(table, &path);
}

bool is_column_member(PlannerInfo* /*root*/, RelOptInfo* table, EquivalenceClass* set,
                      EquivalenceMember* member, void* selected_set) {
  return set == selected_set && is_table_column(member->em_expr, table);
}

/// True if a limit may be pushed into the scan of `table`, which a scan with parameters prevents.
bool may_receive_limit(const PlannerInfo* root, const RelOptInfo* table) {
  if (root->limit_tuples < 0) return false;
  return std::all_of(
      root->simple_rel_array, root->simple_rel_array + root->simple_rel_array_size,
      [&](const RelOptInfo* other) { return other == nullptr || other->tuples <= table->tuples; });
}

/// Returns the sets of outer relations that supply values for conditions on the table.
List* find_lookup_sources(PlannerInfo* root, RelOptInfo* table) {
  List* conditions = NIL;
  foreach_node(RestrictInfo, condition, table->joininfo) {
    if (join_clause_is_movable_to(condition, table) &&
        make_table_scope(table).can_push_expression(condition->clause)) {
      conditions = lappend(conditions, condition);
    }
  }
  foreach_node(EquivalenceClass, set, table->has_eclass_joins ? root->eq_classes : NIL) {
    conditions = list_concat(
        conditions, generate_implied_equalities_for_column(root, table, is_column_member, set,
                                                           table->lateral_referencers));
  }
  List* sources = NIL;
  Relids all_sources = nullptr;
  foreach_node(RestrictInfo, condition, conditions) {
    if (may_receive_limit(root, table) && !is_key_condition(condition, table)) continue;
    Relids source = bms_del_member(bms_union(condition->clause_relids, table->lateral_relids),
                                   static_cast<int>(table->relid));
    sources = list_append_unique(sources, source);
    all_sources = bms_union(all_sources, source);
  }
  return all_sources != nullptr ? list_append_unique(sources, all_sources) : NIL;
}

/// The scan may be the inner side of a nested loop over the relations of `path`. Planned as an
/// ordinary child, the input would take its own columns from the parameters of that loop.
Plan* create_joined_plan(const PlannerInfo* root, Path* path) {
  PlannerInfo input_root = *root;
  input_root.processed_tlist = make_tlist_from_pathtarget(path->pathtarget);
  Plan* plan = create_plan(&input_root, path);
  // These belong to the top node of the query.
  plan->initPlan = NIL;
  return plan;
}

/// `conditions` are in the order of evaluation, which puts security conditions first.
Plan* create_row_plan(PlannerInfo* root, RelOptInfo* table, CustomPath* path, List* target_list,
                      List* conditions, List* /*children*/) {
  const ScanPath& scan = *reinterpret_cast<ScanPath*>(path);
  ScanDescription description = scan.description;
  List* const pushable = description.filters;
  if (!description.has_security_order) description.filters = NIL;
  CustomScan* plan = makeNode(CustomScan);
  conditions = move_bounds_to_front(conditions, root->simple_rte_array[table->relid]->relid,
                                    static_cast<int>(table->relid));
  List* all_conditions = NIL;
  foreach_node(RestrictInfo, condition, conditions) {
    if (condition->pseudoconstant) continue;
    all_conditions = lappend(all_conditions, condition->clause);
    if (!list_member_ptr(pushable, condition->clause)) {
      plan->scan.plan.qual = lappend(plan->scan.plan.qual, condition->clause);
      continue;
    }
    if (description.has_security_order) continue;
    description.filters = lappend(description.filters, condition->clause);
    if (plan->scan.plan.qual == NIL) ++description.ordered_filter_count;
  }
  List* runtime_values = NIL;
  plan->scan.plan.targetlist = target_list;
  plan->scan.scanrelid = table->relid;
  plan->flags = path->flags;
  foreach_ptr(Path, input, scan.joined_paths) {
    plan->custom_plans = lappend(plan->custom_plans, create_joined_plan(root, input));
  }
  plan->methods = &kRowScanMethods;
  plan->custom_private = pack_description(description, scan.scanned_relations, &runtime_values);
  plan->custom_exprs = lappend(lappend(NIL, runtime_values), all_conditions);
  return &plan->scan.plan;
}

}  // namespace

const CustomPathMethods kRowPathMethods = {.CustomName = "NyalaScan",
                                           .PlanCustomPath = create_row_plan};

const IndexOptInfo* find_primary_key(const RelOptInfo* table) {
  foreach_node(IndexOptInfo, index, table->indexlist) {
    // The unique index of a materialized view has no constraint.
    if (index->unique && OidIsValid(get_index_constraint(index->indexoid))) return index;
  }
  return nullptr;
}

bool is_key_condition(const RestrictInfo* condition, const RelOptInfo* table) {
  const IndexOptInfo* key = find_primary_key(table);
  const Bitmapset* attributes = find_attributes(condition->clause, table);
  return key != nullptr && attributes != nullptr &&
         bms_is_subset(attributes, get_key_attributes(*key, key->nkeycolumns));
}

bool is_nyala_table(PlannerInfo* root, RelOptInfo* relation) {
  if (!IS_SIMPLE_REL(relation) || relation->rtekind != RTE_RELATION) return false;
  const RangeTblEntry* entry = planner_rt_fetch(relation->relid, root);
  return !entry->inh && !IS_DUMMY_REL(relation) && is_nyala_relation(entry->relid);
}

void set_table_estimates(Oid relation_id, RelOptInfo* table) {
  const Relation relation = table_open(relation_id, NoLock);
  table->tuples =
      std::max(cpp_call([&] { return get_row_count_estimate(relation); }), kMinRowCountEstimate);
  table->pages = static_cast<BlockNumber>(
      std::min<double>(table->tuples / kRowsPerPageEstimate, MaxBlockNumber));
  table->rel_parallel_workers = 0;
  table_close(relation, NoLock);
  foreach_node(IndexOptInfo, index, table->indexlist) {
    index->hypothetical = true;
    index->amhasgettuple = index->amhasgetbitmap = false;
    index->tuples = table->tuples;
  }
}

void replace_table_paths(PlannerInfo* root, RelOptInfo* table, ScanPlanningOptions options) {
  if (planner_rt_fetch(table->relid, root)->tablesample != nullptr) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("TABLESAMPLE is not supported on a Nyala table"));
  }
  resolve_system_conditions(table, planner_rt_fetch(table->relid, root)->relid);
  table->pathlist = table->partial_pathlist = NIL;
  table->consider_parallel = false;
  const double examined_rows =
      table->tuples * estimate_key_selectivity(root, table, table->baserestrictinfo);
  table->rows =
      std::max(table->rows, clamp_row_est(std::min(examined_rows, kMinFilteredRowEstimate)));
  List* const columns = find_output_columns(root, table);
  add_row_path(root, table, columns, table->lateral_relids, options);
  if (options.is_distributed) add_implied_foreign_keys(root, table);
  if (!options.is_pushdown_enabled || options.is_distributed) return;
  foreach_ptr(Bitmapset, source, find_lookup_sources(root, table)) {
    add_row_path(root, table, columns, source, options);
  }
}

}  // namespace nyala
