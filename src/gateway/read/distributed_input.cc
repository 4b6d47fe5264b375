#include "gateway/read/distributed_input.h"

#include <algorithm>

#include "gateway/error_bridge.h"
#include "gateway/read/aggregate_node.h"
#include "gateway/read/distributed_paths.h"
#include "gateway/read/group_numbering.h"
#include "gateway/read/pushdown_scope.h"
#include "gateway/read/row_scan_node.h"

extern "C" {
#include <utils/fmgroids.h>
}

namespace nyala {
namespace {

bool is_custom_scan(const PlanState& node, const CustomScanMethods& methods) {
  return IsA(node.plan, CustomScan) && castNode(CustomScan, node.plan)->methods == &methods;
}

PlanState& get_child(PlanState& node) {
  return IsA(&node, SubqueryScanState) ? *castNode(SubqueryScanState, &node)->subplan
                                       : *outerPlanState(&node);
}

/// The expressions of a plan node have no runtime values.
ExpressionTranslator make_translator(Index table_index) {
  return {static_cast<int>(table_index),
          [](int) -> NullableDatum { throw UnsupportedExpression{}; }};
}

/// The Vars of range_table_index refer to the outputs of `input`.
ExpressionTranslator make_output_translator(const DistributedInput& input, int range_table_index) {
  ExpressionTranslator translator = make_translator(0);
  for (AttrNumber attribute = 1; const std::optional<Operand>& output : input.outputs) {
    const Var column{.varno = range_table_index, .varattno = attribute++};
    if (output) translator.add_joined_column(column, *output);
  }
  return translator;
}

/// Replaces the outputs of `rows` by the target list of `plan`.
DistributedInput project_rows(DistributedInput rows, const Plan& plan,
                              ExpressionTranslator translator) {
  // A custom scan has translated its conditions itself, with their runtime values.
  foreach_ptr(Node, condition, IsA(&plan, CustomScan) ? NIL : plan.qual) {
    add_filter(rows.source.plan, translator.translate_expression(condition).value);
  }
  rows.source.estimated_row_count = plan.plan_rows;
  rows.outputs.clear();
  foreach_node(TargetEntry, entry, plan.targetlist) {
    std::optional<Operand>& output = rows.outputs.emplace_back();
    if (IsA(entry->expr, WindowFunc)) {
      if (castNode(WindowFunc, entry->expr)->winfnoid == F_ROW_NUMBER) output = {make_bigint(1)};
      continue;
    }
    try {
      output = translator.translate_output(entry->expr);
    } catch (const UnsupportedExpression&) {
      continue;
    }
  }
  return rows;
}

DistributedInput project_rows(DistributedInput rows, const Plan& plan, int range_table_index) {
  ExpressionTranslator translator = make_output_translator(rows, range_table_index);
  return project_rows(std::move(rows), plan, std::move(translator));
}

/// Returns the first row, in the order of `sort_node`, of each group by the columns `keys`.
DistributedInput select_first_rows(PlanState& sort_node, std::span<const AttrNumber> keys) {
  require_support(IsA(sort_node.plan, Sort) && !keys.empty());
  const Sort& sort = *castNode(Sort, sort_node.plan);
  DistributedInput rows = translate_distributed_input(sort_node);
  ScanPlan& plan = rows.source.plan;
  const auto add_column = [&](AttrNumber attribute) {
    const std::optional<Operand>& output = rows.outputs[attribute - 1];
    require_support(output.has_value());
    return add_distinct_element(plan.projections, output->value);
  };
  for (const AttrNumber key : keys) add_column(key);
  FirstRowSelection& selection = rows.source.first_rows.emplace(plan.projections.size());
  for (int index = 0; index < sort.numCols; ++index) {
    const AttrNumber attribute = sort.sortColIdx[index];
    if (std::ranges::contains(keys, attribute)) continue;
    SortKey& key = selection.sort_keys.emplace_back(add_column(attribute));
    key.has_nulls_first = sort.nullsFirst[index];
    const TargetEntry* entry = list_nth_node(TargetEntry, sort.plan.targetlist, attribute - 1);
    require_support(pg_call([&] {
      return has_native_order({.sortop = sort.sortOperators[index]},
                              reinterpret_cast<const Node*>(entry->expr), key.is_descending);
    }));
  }
  for (std::optional<Operand>& output : rows.outputs) {
    if (output) output = project_operand(*std::move(output), plan, kFirstDerivedColumn);
  }
  return {{.input = std::make_shared<const DistributedPlan>(std::move(rows.source))},
          std::move(rows.outputs)};
}

}  // namespace

bool is_row_scan(const PlanState& node) { return is_custom_scan(node, kRowScanMethods); }

void restart_node(PlanState& node) {
  pg_call([&] {
    const MemoryContext caller_context = MemoryContextSwitchTo(node.state->es_query_cxt);
    ExecReScan(&node);
    MemoryContextSwitchTo(caller_context);
  });
}

DistributedInput translate_distributed_input(PlanState& node) {
  // A node that never runs does not notice by itself that its parent has restarted.
  restart_node(node);
  Plan* plan = node.plan;
  if (is_row_scan(node)) {
    return project_rows({translate_row_scan(*castNode(CustomScanState, &node))}, *plan,
                        make_translator(castNode(CustomScan, plan)->scan.scanrelid));
  }
  if (is_custom_scan(node, kAggregateScanMethods)) {
    return project_rows(translate_aggregate_scan(*castNode(CustomScanState, &node)), *plan,
                        INDEX_VAR);
  }
  if (IsA(plan, SubqueryScan)) {
    return project_rows(translate_distributed_input(get_child(node)), *plan,
                        static_cast<int>(castNode(SubqueryScan, plan)->scan.scanrelid));
  }
  if (IsA(plan, Unique)) {
    const Unique& unique = *castNode(Unique, plan);
    return project_rows(select_first_rows(get_child(node),
                                          {unique.uniqColIdx, static_cast<size_t>(unique.numCols)}),
                        *plan, OUTER_VAR);
  }
  if (IsA(plan, WindowAgg)) {
    const WindowAgg& window = *castNode(WindowAgg, plan);
    require_support(window.topWindow &&
                    pg_call([&] { return selects_first_rows(window.runConditionOrig); }));
    return project_rows(
        select_first_rows(get_child(node),
                          {window.partColIdx, static_cast<size_t>(window.partNumCols)}),
        *plan, OUTER_VAR);
  }
  require_support(IsA(plan, Sort) || (nodeTag(plan) == T_Result && outerPlan(plan) != nullptr &&
                                      castNode(ResultState, &node)->resconstantqual == nullptr));
  return project_rows(translate_distributed_input(get_child(node)), *plan, OUTER_VAR);
}

Relation find_scanned_relation(PlanState& node) {
  if (!IsA(&node, CustomScanState)) return find_scanned_relation(get_child(node));
  return castNode(CustomScanState, &node)->ss.ss_currentRelation;
}

Operand project_operand(Operand operand, ScanPlan& plan, ColumnId first_column) {
  const auto project_part = [&](Expression& part) {
    const Type type = part.type;
    const uint32_t index = add_distinct_element(plan.projections, std::move(part));
    part = make_column_reference({.id = {first_column.value + index}, .type = type});
  };
  project_part(operand.value);
  if (operand.display_scale) project_part(*operand.display_scale);
  return operand;
}

}  // namespace nyala
