#include "gateway/changes/policy_clock.h"

#include <absl/strings/match.h>

#include <algorithm>
#include <array>

#include "gateway/context/statement_context.h"

extern "C" {
#include <catalog/pg_proc.h>
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

bool is_in_policy() { return static_cast<bool>(get_statement_context().policy_read_timestamp); }

/// Of PostgreSQL's clocks, only the transaction's can be set.
bool use_transaction_time(Node* node, void*) {
  if (node == nullptr) return false;
  if (IsA(node, Query))
    return query_tree_walker(castNode(Query, node), use_transaction_time, nullptr, 0);
  if (IsA(node, FuncExpr)) {
    Oid& function_id = castNode(FuncExpr, node)->funcid;
    if (function_id == F_STATEMENT_TIMESTAMP || function_id == F_CLOCK_TIMESTAMP)
      function_id = F_NOW;
  }
  return expression_tree_walker(node, use_transaction_time, nullptr);
}

}  // namespace

PlannedStmt* plan_with_policy_clock(const PlannerCall& call, NextPlanner plan_next) {
  if (is_in_policy()) use_transaction_time(reinterpret_cast<Node*>(call.query), nullptr);
  return plan_next(call);
}

bool may_need_policy_clock(Oid function_id) {
  const HeapTuple tuple = is_in_policy() ? SearchSysCacheCopy1(PROCOID, function_id) : nullptr;
  if (tuple == nullptr) return false;
  bool is_null = false;
  const Datum body = SysCacheGetAttr(PROCOID, tuple, Anum_pg_proc_prosqlbody, &is_null);
  if (is_null) {
    const char* source =
        TextDatumGetCString(SysCacheGetAttrNotNull(PROCOID, tuple, Anum_pg_proc_prosrc));
    return absl::StrContainsIgnoreCase(source, "_timestamp");
  }
  auto* tree = static_cast<Node*>(stringToNode(TextDatumGetCString(body)));
  auto* replaced = static_cast<Node*>(copyObjectImpl(tree));
  use_transaction_time(replaced, nullptr);
  return !equal(tree, replaced);
}

void check_policy_clock(Oid function_id) {
  constexpr std::array<Oid, 5> kClockFunctions = {F_CLOCK_TIMESTAMP, F_STATEMENT_TIMESTAMP,
                                                  F_TIMEOFDAY, F_UUIDV7_, F_UUIDV7_INTERVAL};
  if (!std::ranges::contains(kClockFunctions, function_id) || !is_in_policy()) return;
  ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
          errmsg("a change scan cannot evaluate this call of %s in a policy",
                 get_func_name(function_id)),
          errhint("Use now()."));
}

}  // namespace nyala
