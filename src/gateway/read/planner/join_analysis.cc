#include "gateway/read/planner/join_analysis.h"

#include <algorithm>
#include <tuple>

#include "gateway/postgres/column_types.h"
#include "gateway/read/planner/table_paths.h"
#include "gateway/read/translation/expression_translator.h"

extern "C" {
#include <optimizer/clauses.h>
#include <optimizer/optimizer.h>
#include <optimizer/pathnode.h>
#include <parser/parsetree.h>
}

namespace nyala {
namespace {

/// A larger input is sent to the servers only if the scan has more rows than it.
constexpr double kSmallInputRowCount = 200'000;

/// A subplan may call a volatile function, which contain_volatile_functions does not see.
bool is_repeatable(void* expression) {
  auto* node = static_cast<Node*>(expression);
  return !contain_volatile_functions(node) && !contain_subplans(node);
}

/// The input appears twice in the plan: in the pushed join, and in its fallback or below its limit.
/// So a second read must give the same rows and have no effect.
bool can_read_twice(PlannerInfo* root, const RelOptInfo* input) {
  for (int index = -1; (index = bms_next_member(input->relids, index)) >= 0;) {
    const RelOptInfo* relation = find_base_rel_ignore_join(root, index);
    if (relation == nullptr) continue;
    const RangeTblEntry* entry = planner_rt_fetch(index, root);
    // The planner cannot turn a subquery's paths into two plans.
    if (entry->rtekind == RTE_SUBQUERY || entry->rtekind == RTE_TABLEFUNC) return false;
    // The scans of a recursive query's work table share one read position.
    if (entry->self_reference || entry->tablesample != nullptr) return false;
    if (!is_repeatable(entry->functions) || !is_repeatable(entry->values_lists) ||
        !is_repeatable(relation->reltarget->exprs)) {
      return false;
    }
    foreach_node(RestrictInfo, condition,
                 list_concat_copy(relation->baserestrictinfo, relation->joininfo)) {
      if (bms_is_subset(condition->required_relids, input->relids) &&
          !is_repeatable(condition->clause)) {
        return false;
      }
    }
  }
  return true;
}

/// Adds a key to `input` if `condition` equates one of its columns with a pushable expression.
bool match_join_key(const RestrictInfo* condition, const ScanSource& source, JoinedInput& input) {
  if (!is_opclause(condition->clause) || !condition->can_join) return false;
  const OpExpr* equality = castNode(OpExpr, condition->clause);
  const bool is_input_left = bms_is_subset(condition->left_relids, input.relation->relids);
  auto* key = static_cast<Node*>(list_nth(equality->args, is_input_left ? 1 : 0));
  auto* column = static_cast<Node*>(list_nth(equality->args, is_input_left ? 0 : 1));
  if (IsA(column, RelabelType))
    column = reinterpret_cast<Node*>(castNode(RelabelType, column)->arg);
  const Bitmapset* key_relations = is_input_left ? condition->right_relids : condition->left_relids;
  if (!IsA(column, Var) || !bms_is_member(castNode(Var, column)->varno, input.relation->relids) ||
      !bms_is_subset(key_relations, source.scope.relations) ||
      !has_comparable_keys(exprType(key), exprType(column)) ||
      !has_native_equality(equality->opno, equality->inputcollid) ||
      !source.scope.can_push_expression(key)) {
    return false;
  }
  input.keys = lappend(input.keys, key);
  input.joined_keys = lappend(input.joined_keys, column);
  return true;
}

List* find_lookup_columns(const RelOptInfo* input) {
  List* columns = NIL;
  foreach_ptr(Node, output, input->reltarget->exprs) {
    if (IsA(output, Var) && find_joined_column_type(*castNode(Var, output))) {
      columns = lappend(columns, output);
    }
  }
  return columns;
}

bool is_better_source(const ScanSource& candidate, const ScanSource* current) {
  return current == nullptr || std::tie(candidate.has_unique_keys, candidate.table->tuples) >
                                   std::tie(current->has_unique_keys, current->table->tuples);
}

}  // namespace

bool has_comparable_keys(Oid left, Oid right) {
  left = get_base_type(left);
  right = get_base_type(right);
  const auto get_family = [](Oid type) -> Oid {
    if (type == INT2OID || type == INT4OID || type == INT8OID) return NUMERICOID;
    return type == VARCHAROID ? TEXTOID : type;
  };
  return get_family(left) == get_family(right) && left != FLOAT4OID && left != FLOAT8OID &&
         left != INTERVALOID;
}

void analyze_join(PlannerInfo* root, RelOptInfo* join, RelOptInfo* outer, RelOptInfo* inner,
                  JoinType type, const JoinPathExtraData& details) {
  const Query* query = root->parse;
  const bool can_benefit = query->hasAggs || query->groupClause != NIL ||
                           query->distinctClause != NIL || query->limitCount != nullptr;
  const bool has_columns = type == JOIN_INNER || type == JOIN_LEFT;
  if (!can_benefit || join->reloptkind != RELOPT_JOINREL ||
      !(has_columns || type == JOIN_SEMI || type == JOIN_ANTI) ||
      inner->lateral_relids != nullptr ||
      inner->rows > std::clamp<double>(outer->rows, kSmallInputRowCount, kMaxJoinedRowCount) ||
      !can_read_twice(root, inner)) {
    return;
  }
  const ScanSource* outer_source = find_scan_source(root, outer);
  if (outer_source == nullptr) return;
  ScanSource source = *outer_source;
  source.has_unique_keys &= details.inner_unique || !has_columns;
  if (!is_better_source(source, static_cast<const ScanSource*>(join->fdw_private))) return;

  auto* input = palloc0_object(JoinedInput);
  input->type = type;
  input->relation = inner;
  source.conditions = list_copy(source.conditions);
  foreach_node(RestrictInfo, condition, details.restrictlist) {
    if (equal(condition->clause, makeBoolConst(true, false))) continue;
    const bool is_filter = IS_OUTER_JOIN(type) && RINFO_IS_PUSHED_DOWN(condition, join->relids);
    if (!is_filter && match_join_key(condition, source, *input)) continue;
    if (!is_filter && type != JOIN_INNER) return;
    source.conditions = lappend(source.conditions, condition);
  }
  if (input->keys == NIL) {
    // The planner drops the join condition when it can equate both of its sides with a constant.
    if (inner->rows > 1) return;
    input->keys = input->joined_keys = lappend(NIL, makeBoolConst(true, false));
  }
  source.joins = lappend(list_copy(source.joins), input);
  source.scope.relations = join->relids;
  if (has_columns) {
    source.scope.joined_columns =
        list_concat_copy(source.scope.joined_columns, find_lookup_columns(inner));
  }
  join->fdw_private = &(*palloc_object(ScanSource) = source);
}

const ScanSource* find_scan_source(PlannerInfo* root, RelOptInfo* relation) {
  // A join of foreign tables has its wrapper's data in fdw_private.
  if (relation->fdwroutine != nullptr || relation->lateral_relids != nullptr) return nullptr;
  if (IS_JOIN_REL(relation)) {
    return IS_DUMMY_REL(relation) ? nullptr : static_cast<const ScanSource*>(relation->fdw_private);
  }
  if (!is_nyala_table(root, relation)) return nullptr;
  auto* source = palloc_object(ScanSource);
  *source = {
      .table = relation,
      .scope = {.relation_index = static_cast<int>(relation->relid), .relations = relation->relids},
      .has_unique_keys = true};
  return source;
}

void add_joined_inputs(const ScanSource& source, ScanPath& scan) {
  ScanDescription& description = scan.description;
  scan.scanned_relations = source.scope.relations;
  foreach_ptr(JoinedInput, input, source.joins) {
    Path* path = input->relation->cheapest_total_path;
    scan.base.custom_paths = lappend(scan.base.custom_paths, path);
    scan.base.path.startup_cost += path->total_cost + path->rows * kJoinedRowCost;
    description.join_types = lappend_int(description.join_types, input->type);
    description.join_keys = lappend(description.join_keys, input->keys);
    description.joined_keys = lappend(description.joined_keys, input->joined_keys);
    description.joined_outputs = lappend(description.joined_outputs, path->pathtarget->exprs);
  }
}

}  // namespace nyala
