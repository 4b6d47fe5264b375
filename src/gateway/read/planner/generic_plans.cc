#include "gateway/read/planner/generic_plans.h"

#include <absl/container/flat_hash_map.h>
#include <absl/hash/hash.h>

#include <algorithm>
#include <optional>

#include "gateway/context/backend_context.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/distributed/query_node.h"
#include "gateway/read/planner/plan_tree.h"

namespace nyala {

struct CustomPlanHistory {
  /// The last custom plans of a statement that had one shape.
  struct Entry {
    size_t shape_hash = 0;
    size_t plan_count = 0;
    Cost min_cost = 0;
  };

  /// By the hash of the statement's text. A collision only affects the choice between valid plans.
  absl::flat_hash_map<size_t, Entry> entries;
};

namespace {

/// PostgreSQL's number of custom plans before the generic one.
constexpr size_t kMinPlanCount = 5;
constexpr size_t kMaxEntryCount = 4096;

/// Covers the nodes, their tables, and how many conditions, keys and limits each has or pushes.
/// Returns nothing without a Nyala scan, and for a distributed query, which outlasts its planning.
std::optional<size_t> hash_plan_shape(const PlannedStmt& planned) {
  size_t hash = 0;
  bool has_scan = false;
  bool is_distributed = false;
  visit_statement_nodes(planned, [&](Plan* plan) {
    hash = absl::HashOf(hash, nodeTag(plan), list_length(plan->qual), plan->extParam != nullptr);
    if (IsA(plan, Agg)) hash = absl::HashOf(hash, castNode(Agg, plan)->aggstrategy);
    if (!IsA(plan, CustomScan)) return;
    const CustomScan* scan = castNode(CustomScan, plan);
    has_scan = true;
    is_distributed |= scan->methods == &kQueryMethods;
    hash = absl::HashOf(hash, scan->methods, bms_hash_value(scan->custom_relids));
    if (scan->custom_private == NIL || !IsA(scan->custom_private, List)) return;
    foreach_ptr(Node, field, scan->custom_private) {
      const bool is_list = field != nullptr && IsA(field, List);
      hash = absl::HashOf(hash, is_list ? list_length(castNode(List, field)) : 0);
    }
  });
  return has_scan && !is_distributed ? std::optional(hash) : std::nullopt;
}

}  // namespace

PlannedStmt* adjust_generic_cost(const PlannerCall& call, NextPlanner plan_next) {
  PlannedStmt* const planned = plan_next(call);
  auto& entries = get_session_context().custom_plans.get_state().entries;
  const bool is_custom = call.parameters != nullptr;
  if (call.query_string == nullptr || planned->commandType != CMD_SELECT ||
      (!is_custom && entries.empty())) {
    return planned;
  }
  const std::optional<size_t> shape_hash = hash_plan_shape(*planned);
  const size_t key = absl::HashOf(std::string_view(call.query_string));
  Plan& root = *planned->planTree;
  const auto found = entries.find(key);
  const bool has_same_shape = found != entries.end() && found->second.shape_hash == shape_hash;
  if (!is_custom) {
    if (!has_same_shape || found->second.plan_count < kMinPlanCount) return planned;
    root.total_cost = std::min(root.total_cost, found->second.min_cost);
    root.startup_cost = std::min(root.startup_cost, root.total_cost);
  } else if (has_same_shape) {
    ++found->second.plan_count;
    found->second.min_cost = std::min(found->second.min_cost, root.total_cost);
  } else if (shape_hash) {
    if (entries.size() == kMaxEntryCount) entries.clear();
    cpp_call([&, hash = *shape_hash] { entries[key] = {hash, 1, root.total_cost}; });
  } else {
    entries.erase(key);
  }
  return planned;
}

}  // namespace nyala
