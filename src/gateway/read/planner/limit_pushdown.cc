#include "gateway/read/planner/limit_pushdown.h"

#include <cstring>
#include <utility>

#include "gateway/read/planner/join_analysis.h"
#include "gateway/read/planner/scan_path.h"
#include "gateway/read/translation/aggregate_translation.h"

extern "C" {
#include <optimizer/optimizer.h>
#include <optimizer/pathnode.h>
#include <optimizer/paths.h>
#include <parser/parsetree.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

Path** skip_projections(Path** path) {
  while (IsA(*path, ProjectionPath)) path = &castNode(ProjectionPath, *path)->subpath;
  return path;
}

/// Returns `path` if it is a scan that pushes every condition on its rows.
ScanPath* find_limitable_scan(Path* path) {
  if (path == nullptr || !IsA(path, CustomPath)) return nullptr;
  const CustomPathMethods* methods = castNode(CustomPath, path)->methods;
  if (methods != &kRowPathMethods && methods != &kAggregatePathMethods) return nullptr;
  auto* scan = reinterpret_cast<ScanPath*>(path);
  const bool has_pushed_conditions =
      scan->local_conditions == NIL || scan->description.group_filters != NIL;
  return has_pushed_conditions && !scan->description.is_regrouped ? scan : nullptr;
}

/// Returns -1 if the tablet servers do not compute `key` in a form that has its order.
int find_sortable_output(const ScanPath& scan, const Node* key) {
  foreach_ptr(Node, output, scan.scan_expressions) {
    if (!equal(output, key)) continue;
    const AggregateFunction function = IsA(key, Aggref)
                                           ? classify_aggregate(*castNode(Aggref, output))
                                           : AggregateFunction::kOther;
    const bool is_computed = function == AggregateFunction::kAverage ||
                             function == AggregateFunction::kVariance ||
                             function == AggregateFunction::kPercentile;
    return is_computed ? -1 : foreach_current_index(output);
  }
  return -1;
}

/// Returns the scan of `table` that a join reads without parameters, if there is one.
Path* find_joined_scan(Path* path, const RelOptInfo* table) {
  switch (nodeTag(path)) {
    case T_NestPath:
    case T_HashPath:
    case T_MergePath: {
      const auto* join = reinterpret_cast<JoinPath*>(path);
      const bool is_outer = bms_is_subset(table->relids, join->outerjoinpath->parent->relids);
      return find_joined_scan(is_outer ? join->outerjoinpath : join->innerjoinpath, table);
    }
    case T_MaterialPath:
      return find_joined_scan(castNode(MaterialPath, path)->subpath, table);
    default:
      return path->parent == table && path->param_info == nullptr ? path : nullptr;
  }
}

bool add_sort_keys(PlannerInfo* root, const PushdownScope& scope, ScanPath& scan) {
  ScanDescription& description = scan.description;
  foreach_node(SortGroupClause, clause, root->parse->sortClause) {
    Node* key = get_sortgroupclause_expr(clause, root->processed_tlist);
    if (is_runtime_value(key, scope.relations)) continue;
    bool is_descending = false;
    if (!has_native_order(*clause, key, is_descending)) return false;
    if (scan.base.methods == &kAggregatePathMethods) {
      const int output_index = find_sortable_output(scan, key);
      if (output_index < 0) return false;
      description.sort_outputs = lappend_int(description.sort_outputs, output_index);
    } else if (!scope.can_push_sort_key(key)) {
      return false;
    }
    description.sort_keys = lappend(description.sort_keys, key);
    description.sort_options =
        lappend_int(description.sort_options, (is_descending ? kSortDescending : 0) |
                                                  (clause->nulls_first ? kSortNullsFirst : 0));
  }
  return true;
}

/// Makes `scan` select the rows that the join above it would keep.
bool add_join(PlannerInfo* root, const ScanSource& source, ScanPath& scan) {
  // The inputs are read to their end. PostgreSQL computes only the rows of a WITH query that the
  // limit needs, and there may be no end.
  for (int index = -1; (index = bms_next_member(source.scope.relations, index)) >= 0;) {
    if (planner_rt_fetch(index, root)->rtekind == RTE_CTE) return false;
  }
  foreach_node(RestrictInfo, condition, source.conditions) {
    if (!source.scope.can_push_expression(condition->clause)) return false;
    scan.description.join_filters = lappend(scan.description.join_filters, condition->clause);
  }
  add_joined_inputs(source, scan);
  scan.joined_paths = std::exchange(scan.base.custom_paths, NIL);
  return true;
}

/// Returns the input of which every row gives at least one row of the join `path`, if there is one.
Path* find_preserved_input(Path* path) {
  if (!IsA(path, HashPath) && !IsA(path, NestPath)) return nullptr;
  const auto* join = reinterpret_cast<JoinPath*>(path);
  if (join->jointype != JOIN_LEFT && join->jointype != JOIN_RIGHT) return nullptr;
  foreach_node(RestrictInfo, condition, join->joinrestrictinfo) {
    if (RINFO_IS_PUSHED_DOWN(condition, path->parent->relids)) return nullptr;
  }
  return join->jointype == JOIN_LEFT ? join->outerjoinpath : join->innerjoinpath;
}

/// Returns a left join that looks up the keys of `outer` instead of reading all of its other input.
Path* make_lookup_join(const JoinPath& join, Path* outer, Path* inner) {
  auto* loop = makeNode(NestPath);
  loop->jpath = join;
  loop->jpath.path.type = T_NestPath;
  loop->jpath.path.pathtype = T_NestLoop;
  loop->jpath.jointype = JOIN_LEFT;
  loop->jpath.inner_unique = false;
  loop->jpath.outerjoinpath = outer;
  loop->jpath.innerjoinpath = inner;
  loop->jpath.joinrestrictinfo = NIL;
  foreach_node(RestrictInfo, condition, join.joinrestrictinfo) {
    if (bms_is_member(condition->rinfo_serial, inner->param_info->ppi_serials)) continue;
    loop->jpath.joinrestrictinfo = lappend(loop->jpath.joinrestrictinfo, condition);
  }
  return &loop->jpath.path;
}

/// Returns a copy of the left joins `path` that starts from `scan`, which has `row_count` rows.
Path* replace_preserved_scan(Path* path, Path* scan, double row_count) {
  Path* preserved = find_preserved_input(path);
  if (preserved == nullptr) return scan;
  const auto& join = *reinterpret_cast<JoinPath*>(path);
  const bool is_left = join.jointype == JOIN_LEFT;
  Path* other = is_left ? join.innerjoinpath : join.outerjoinpath;
  preserved = replace_preserved_scan(preserved, scan, row_count);
  foreach_ptr(Path, lookup, IsA(path, HashPath) ? other->parent->pathlist : NIL) {
    if (IsA(lookup, CustomPath) && bms_equal(PATH_REQ_OUTER(lookup), scan->parent->relids) &&
        lookup->total_cost * row_count < other->total_cost) {
      return make_lookup_join(join, preserved, lookup);
    }
  }
  const size_t size_bytes = IsA(path, HashPath) ? sizeof(HashPath) : sizeof(NestPath);
  auto* copy = static_cast<JoinPath*>(std::memcpy(palloc(size_bytes), path, size_bytes));
  (is_left ? copy->outerjoinpath : copy->innerjoinpath) = preserved;
  return &copy->path;
}

/// The first rows of left joins come from the first rows of their table, if only it is sorted.
/// Returns nullptr if `input` has another form.
Path* limit_before_joins(PlannerInfo* root, Path* input, List* limits) {
  Path* leaf = input;
  while (Path* preserved = find_preserved_input(leaf)) leaf = preserved;
  const ScanPath* scan = leaf != input ? find_limitable_scan(leaf) : nullptr;
  if (scan == nullptr || scan->base.methods != &kRowPathMethods || leaf->param_info != nullptr ||
      scan->description.limits != NIL) {
    return nullptr;
  }
  auto* sort_keys = reinterpret_cast<Node*>(
      get_sortgrouplist_exprs(root->parse->sortClause, root->processed_tlist));
  auto* limited_scan = &(*palloc_object(ScanPath) = *scan);
  limited_scan->description.limits = limits;
  const PushdownScope scope{.relation_index = scan->description.relation_index,
                            .relations = scan->scanned_relations};
  if (!bms_is_subset(pull_varnos(root, sort_keys), scope.relations) ||
      !add_sort_keys(root, scope, *limited_scan)) {
    return nullptr;
  }
  const double row_count = root->limit_tuples > 0 ? root->limit_tuples : leaf->rows;
  return replace_preserved_scan(input, &limited_scan->base.path, row_count);
}

/// Returns an expression for LIMIT + OFFSET that cannot overflow.
Node* make_row_bound(const Query* query) {
  if (query->limitOffset == nullptr) return query->limitCount;
  const auto make_integer = [](int64 value) {
    return makeConst(INT8OID, -1, InvalidOid, sizeof(value), Int64GetDatum(value), false, true);
  };
  const auto make_call = [](Oid function_id, void* left, void* right) {
    return makeFuncExpr(function_id, INT8OID, lappend(lappend(NIL, left), right), InvalidOid,
                        InvalidOid, COERCE_EXPLICIT_CALL);
  };
  CoalesceExpr* offset = makeNode(CoalesceExpr);
  offset->coalescetype = INT8OID;
  offset->args = lappend(lappend(NIL, query->limitOffset), make_integer(0));
  Const* maximum = make_integer(PG_INT64_MAX / 2);
  return reinterpret_cast<Node*>(make_call(F_INT8PL,
                                           make_call(F_INT8SMALLER, query->limitCount, maximum),
                                           make_call(F_INT8SMALLER, offset, maximum)));
}

/// The Sort above an aggregation reads all groups. PostgreSQL's own plan, if it is sorted already,
/// never computes those beyond the limit, and so does not raise their errors.
void limit_sorted_groups(PlannerInfo* root, Path* input) {
  if (!IsA(input, CustomPath) || castNode(CustomPath, input)->methods != &kAggregatePathMethods) {
    return;
  }
  const ScanPath& scan = *reinterpret_cast<ScanPath*>(input);
  const auto add_limit = [&](void*& child) {
    auto* groups = static_cast<Path*>(child);
    if (IsA(groups, LimitPath) || !pathkeys_contained_in(root->sort_pathkeys, groups->pathkeys)) {
      return;
    }
    child = create_limit_path(root, groups->parent, groups, nullptr,
                              static_cast<Node*>(copyObjectImpl(make_row_bound(root->parse))),
                              LIMIT_OPTION_COUNT, 0, 0);
  };
  add_limit(linitial(scan.base.custom_paths));
  if (scan.description.is_regrouped) add_limit(llast(scan.base.custom_paths));
}

void limit_input(PlannerInfo* root, Path* input, List* limits) {
  const ScanSource* join =
      IS_JOIN_REL(input->parent) ? find_scan_source(root, input->parent) : nullptr;
  ScanPath* scan =
      find_limitable_scan(join != nullptr ? find_joined_scan(input, join->table) : input);
  if (scan == nullptr || scan->description.limits != NIL) return;
  const PushdownScope scope =
      join != nullptr ? join->scope
                      : PushdownScope{.relation_index = scan->description.relation_index,
                                      .relations = scan->scanned_relations};
  ScanPath limited_scan = *scan;
  limited_scan.description.limits = limits;
  // Without pathkeys, the planner has proved that any ORDER BY keys are constant.
  if (root->sort_pathkeys != NIL && !add_sort_keys(root, scope, limited_scan)) return;
  if (join == nullptr || add_join(root, *join, limited_scan)) *scan = limited_scan;
}

}  // namespace

void push_limit(PlannerInfo* root, RelOptInfo* final_relation) {
  const Query* query = root->parse;
  if (query->limitCount == nullptr || query->limitOption != LIMIT_OPTION_COUNT) return;
  List* limits = lappend(NIL, query->limitCount);
  if (query->limitOffset != nullptr) limits = lappend(limits, query->limitOffset);
  if (!is_runtime_value(reinterpret_cast<Node*>(limits), nullptr)) return;

  foreach_ptr(Path, path, final_relation->pathlist) {
    if (!IsA(path, LimitPath)) continue;
    Path** input = skip_projections(&castNode(LimitPath, path)->subpath);
    if (IsA(*input, SortPath)) {
      input = skip_projections(&castNode(SortPath, *input)->subpath);
      limit_sorted_groups(root, *input);
    }
    if (Path* limited_input = limit_before_joins(root, *input, limits)) {
      *input = limited_input;
    } else {
      limit_input(root, *input, limits);
    }
  }
}

}  // namespace nyala
