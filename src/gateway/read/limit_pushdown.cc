#include "gateway/read/limit_pushdown.h"

#include "gateway/read/aggregate_translation.h"
#include "gateway/read/pushdown_scope.h"
#include "gateway/read/scan_path.h"

extern "C" {
#include <optimizer/optimizer.h>
}

namespace nyala {
namespace {

Path* skip_projections(Path* path) {
  while (IsA(path, ProjectionPath)) path = castNode(ProjectionPath, path)->subpath;
  return path;
}

/// Returns `path` if it is a scan all of whose rows are output rows.
ScanPath* find_limitable_scan(Path* path) {
  if (!IsA(path, CustomPath)) return nullptr;
  const CustomPathMethods* methods = castNode(CustomPath, path)->methods;
  if (methods != &kRowPathMethods && methods != &kAggregatePathMethods) return nullptr;
  auto* scan = reinterpret_cast<ScanPath*>(path);
  return scan->local_conditions == NIL && !scan->description.is_regrouped ? scan : nullptr;
}

/// Returns -1 if the tablet servers do not compute `key` in a form that has its order.
int find_sortable_output(const ScanPath& scan, const Node* key) {
  foreach_ptr(Node, output, scan.scan_expressions) {
    if (!equal(output, key)) continue;
    const bool is_average = IsA(key, Aggref) && classify_aggregate(*castNode(Aggref, output)) ==
                                                    AggregateFunction::kAverage;
    return is_average ? -1 : foreach_current_index(output);
  }
  return -1;
}

bool add_sort_keys(PlannerInfo* root, const ScanPath& scan, ScanDescription& description) {
  const PushdownScope scope{.relation_index = description.relation_index,
                            .relations = scan.base.path.parent->relids};
  foreach_node(SortGroupClause, clause, root->parse->sortClause) {
    Node* key = get_sortgroupclause_expr(clause, root->processed_tlist);
    if (is_runtime_value(key, scope.relations)) continue;
    bool is_descending = false;
    if (!has_native_order(*clause, key, is_descending)) return false;
    if (scan.base.methods == &kAggregatePathMethods) {
      const int output_index = find_sortable_output(scan, key);
      if (output_index < 0) return false;
      description.sort_outputs = lappend_int(description.sort_outputs, output_index);
    } else if (!scope.can_push_expression(key)) {
      return false;
    }
    description.sort_keys = lappend(description.sort_keys, key);
    description.sort_options =
        lappend_int(description.sort_options, (is_descending ? kSortDescending : 0) |
                                                  (clause->nulls_first ? kSortNullsFirst : 0));
  }
  return true;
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
    Path* input = skip_projections(castNode(LimitPath, path)->subpath);
    // Without a Sort, the planner has proved that any ORDER BY keys are constant.
    const bool is_sorted = IsA(input, SortPath);
    if (is_sorted) input = skip_projections(castNode(SortPath, input)->subpath);
    ScanPath* scan = find_limitable_scan(input);
    if (scan == nullptr || scan->description.limits != NIL) continue;
    ScanDescription description = scan->description;
    description.limits = limits;
    if (!is_sorted || add_sort_keys(root, *scan, description)) scan->description = description;
  }
}

}  // namespace nyala
