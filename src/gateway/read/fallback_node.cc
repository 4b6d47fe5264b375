#include "gateway/read/fallback_node.h"

#include "gateway/read/scan_node.h"

namespace nyala {
namespace {

const CustomExecMethods kFallbackExecutorMethods = {
    .CustomName = "NyalaFallback",
    .BeginCustomScan =
        [](CustomScanState* node, EState*, int flags) {
          initialize_child(*node, linitial(castNode(CustomScan, node->ss.ps.plan)->custom_plans),
                           flags);
        },
    .EndCustomScan = end_children};

struct FallbackState {
  CustomScanState base;
};

const CustomScanMethods kFallbackMethods = {
    .CustomName = "NyalaFallback",
    .CreateCustomScanState = create_scan_state<FallbackState, kFallbackExecutorMethods>};

bool has_size_limit(const ScanDescription& description) {
  return description.is_regrouped || description.join_types != NIL || has_percentile(description);
}

}  // namespace

void explain_fallback(CustomScanState& node, const ScanDescription& description, Plan* fallback,
                      const ExplainState& output) {
  const int flags = node.ss.ps.state->es_top_eflags;
  if ((flags & EXEC_FLAG_EXPLAIN_ONLY) == 0 || !(output.verbose || has_size_limit(description)))
    return;
  CustomScan* plan = makeNode(CustomScan);
  copy_plan_estimates(*fallback, plan->scan.plan);
  plan->custom_plans = lappend(NIL, fallback);
  plan->methods = &kFallbackMethods;
  const MemoryContext caller_context = MemoryContextSwitchTo(node.ss.ps.state->es_query_cxt);
  initialize_child(node, plan, flags);
  MemoryContextSwitchTo(caller_context);
}

}  // namespace nyala
