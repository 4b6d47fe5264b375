#include "gateway/read/executor/aggregate_node.h"

#include <algorithm>

#include "exec/plan/plan_validation.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/joined_input.h"
#include "gateway/read/executor/lookup_cache.h"
#include "gateway/read/executor/percentiles.h"
#include "gateway/read/executor/remote_scan.h"
#include "gateway/read/executor/scan_node.h"
#include "gateway/read/translation/aggregate_translation.h"

extern "C" {
#include <commands/explain_format.h>
#include <parser/parsetree.h>
}

namespace nyala {
namespace {

/// Whatever the statistics say, a first level may turn out to have a group per row.
constexpr uint64_t kMaxFirstLevelGroupCount = 1'000'000;

/// The result of the tablet servers.
struct Groups {
  std::vector<OutputColumn> outputs;
  std::vector<ColumnBatch> batches;
};

bool is_percentile(const OutputColumn& output) {
  return output.function == AggregateFunction::kPercentile;
}

struct GroupCursor {
  size_t batch_index = 0;
  size_t row = 0;

  /// Stores the next group in the node's scan slot, or clears it. Requires PostgreSQL mode.
  TupleTableSlot* fetch_group(const Groups& groups, ScanState& node) {
    TupleTableSlot* slot = ExecClearTuple(node.ss_ScanTupleSlot);
    if (batch_index == groups.batches.size()) return slot;
    const ColumnBatch& batch = groups.batches[batch_index];
    const MemoryContext caller_context =
        MemoryContextSwitchTo(node.ps.ps_ExprContext->ecxt_per_tuple_memory);
    for (size_t index = 0; index < groups.outputs.size(); ++index) {
      const NullableDatum value = make_output_datum(groups.outputs[index], batch, row);
      slot->tts_values[index] = value.value;
      slot->tts_isnull[index] = value.isnull;
    }
    MemoryContextSwitchTo(caller_context);
    if (++row == batch.row_count) *this = {.batch_index = batch_index + 1};
    return ExecStoreVirtualTuple(slot);
  }
};

class AggregateScan {
 public:
  AggregateScan(CustomScanState& node, Relation relation)
      : node_(node),
        description_(unpack_description(*castNode(CustomScan, node.ss.ps.plan))),
        remote_(node, relation, castNode(CustomScan, node.ss.ps.plan)->custom_exprs),
        lookups_(node, description_, remote_, /*is_aggregation=*/true,
                 [this](LookupCache::Request& request) { complete_lookup_request(request); }) {}

  void record_changed_parameters() { lookups_.record_changed_parameters(); }

  /// Runs the scan to its end. Returns false if the fallback must compute the result.
  bool load_groups();
  const Groups& get_groups() const { return groups_; }
  void explain_scan(ExplainState* output) const {
    explain_execution(remote_, fallback_count_, output);
  }

 private:
  /// Returns false after an evaluation error, which precedes every group.
  bool try_read_groups(ScanPlan plan);
  bool try_read_percentiles(const ScanPlan& plan);
  void complete_lookup_request(LookupCache::Request& request);
  void copy_cached_groups(RowRange rows);
  std::optional<ScanPlan> make_plan();
  void add_outputs(ExpressionTranslator& translator, ScanPlan& plan);

  CustomScanState& node_;
  const ScanDescription description_;
  RemoteScan remote_;
  LookupCache lookups_;
  /// Describe the last request of lookups_. The values are those of an aggregation of no rows.
  std::vector<OutputColumn> lookup_outputs_;
  std::vector<ValueView> empty_input_values_;
  Groups groups_;
  uint64_t fallback_count_ = 0;
};

bool AggregateScan::load_groups() {
  groups_ = {};
  if (const std::optional<RowRange> rows = lookups_.find_rows()) {
    copy_cached_groups(*rows);
    return true;
  }
  std::optional<ScanPlan> plan = make_plan();
  if (plan && plan->group_filter) {
    if (try_read_groups(*plan)) return true;
    // The error may be the filter's, which PostgreSQL evaluates much faster than the whole query.
    plan->group_filter.reset();
    plan->limit.reset();
    plan->sort_keys.clear();
  }
  if (plan && try_read_groups(*std::move(plan))) return true;
  ++fallback_count_;
  return false;
}

/// Groups by the keys as well, which decorrelates a subquery.
void AggregateScan::complete_lookup_request(LookupCache::Request& request) {
  require_support(request.has_all_filters && !request.keys.empty() &&
                  description_.join_types == NIL && !lookups_.is_varying(description_.group_keys) &&
                  !lookups_.is_varying(description_.aggregates) &&
                  !remote_.get_runtime_values().has_pending_subquery());
  ScanPlan& plan = request.plan;
  plan.is_aggregation = true;
  for (const Expression& key : request.keys) add_distinct_element(plan.projections, key);
  lookup_outputs_ = add_groups(plan, request.translator, description_);
  require_support(std::ranges::none_of(lookup_outputs_, is_percentile));
  if (description_.is_regrouped) plan.max_group_count = kMaxFirstLevelGroupCount;
  empty_input_values_.assign(plan.projections.size(), {});
  for (const Aggregate& aggregate : plan.aggregates) {
    const bool is_count =
        aggregate.kind == AggregateKind::kCount || aggregate.kind == AggregateKind::kCountDistinct;
    empty_input_values_.push_back(is_count ? ValueView(int64_t{0}) : ValueView());
  }
}

void AggregateScan::copy_cached_groups(RowRange rows) {
  const bool is_empty = rows.begin == rows.end;
  if (is_empty && description_.is_grouped) return;
  groups_.outputs = lookup_outputs_;
  ColumnBatch& batch = groups_.batches.emplace_back(is_empty ? 1 : rows.end - rows.begin);
  for (const Column& source : rows.batch->columns) {
    Column& column = batch.columns.emplace_back(source.get_type());
    if (is_empty) column.append_value(empty_input_values_[batch.columns.size() - 1]);
    for (size_t row = rows.begin; row < rows.end; ++row) column.append_value(source.get_value(row));
  }
}

bool AggregateScan::try_read_percentiles(const ScanPlan& plan) try {
  ColumnBatch rows = remote_.read_all_rows(plan);
  if (rows.row_count == 0) return true;
  std::vector<OutputColumn> outputs = groups_.outputs;
  for (OutputColumn& output : outputs) {
    if (is_percentile(output)) find_percentile(remote_, plan, output, rows);
  }
  groups_.outputs = std::move(outputs);
  groups_.batches.push_back(std::move(rows));
  return true;
} catch (const UnsupportedExpression&) {
  return false;
}

bool AggregateScan::try_read_groups(ScanPlan plan) {
  if (std::ranges::any_of(groups_.outputs, is_percentile)) return try_read_percentiles(plan);
  remote_.start_scan(std::move(plan));
  for (;;) {
    Result<std::optional<ColumnBatch>> result = remote_.read_batch();
    if (!result && is_evaluation_error(result.error())) return false;
    std::optional<ColumnBatch> batch = get_or_throw(std::move(result));
    if (!batch) return true;
    groups_.batches.push_back(*std::move(batch));
  }
}

std::optional<ScanPlan> AggregateScan::make_plan() try {
  const TupleMemoryScope memory_scope(node_);
  ExpressionTranslator translator = remote_.make_translator(description_);
  TranslatedJoins joins = translate_joined_inputs(node_, description_, translator, kMaxCopyCount);
  remote_.set_copy_count(joins.copy_count);
  std::vector<Expression> conjuncts;
  foreach_ptr(Node, filter, description_.filters) {
    const Expression& conjunct =
        conjuncts.emplace_back(translator.translate_expression(filter).value);
    translator.add_guard(ExpressionTranslator::GuardKind::kTrue, conjunct);
    if (is_constant(conjunct) && conjunct != make_boolean(true)) break;
  }
  for (const Expression& filter : joins.filters) {
    translator.add_guard(ExpressionTranslator::GuardKind::kTrue, filter);
  }
  std::ranges::move(joins.filters, std::back_inserter(conjuncts));
  ScanPlan plan{.is_aggregation = true, .copy_count = joins.copy_count};
  set_filter(plan, std::move(conjuncts), remote_.get_schema());
  add_outputs(translator, plan);
  require_support(validate_scan_plan(plan).has_value());
  return plan;
} catch (const UnsupportedExpression&) {
  return std::nullopt;
}

void AggregateScan::add_outputs(ExpressionTranslator& translator, ScanPlan& plan) {
  const std::vector<OutputColumn>& outputs = groups_.outputs =
      add_groups(plan, translator, description_);
  if (description_.is_regrouped) plan.max_group_count = kMaxFirstLevelGroupCount;
  if (description_.group_filters != NIL) {
    try {
      plan.group_filter = translate_group_filter(plan, translator, description_, outputs);
    } catch (const UnsupportedExpression&) {
      return;
    }
  }
  foreach_int(output, description_.sort_outputs) {
    if (outputs[output].is_stored_text) return;
  }
  plan.limit = find_row_limit(description_, translator);
  if (!plan.limit) return;
  foreach_int(options, description_.sort_options) {
    const int output = list_nth_int(description_.sort_outputs, foreach_current_index(options));
    plan.sort_keys.push_back(make_sort_key(outputs[output].value_index, options));
  }
}

struct GroupScanState {
  CustomScanState base;
  const Groups* groups;
  GroupCursor cursor;
};

TupleTableSlot* fetch_first_level_group(ScanState* node) {
  auto& state = *reinterpret_cast<GroupScanState*>(node);
  return state.cursor.fetch_group(*state.groups, *node);
}

const CustomExecMethods kGroupExecutorMethods = {
    .CustomName = "NyalaGroups",
    .BeginCustomScan = [](CustomScanState*, EState*, int) {},
    .ExecCustomScan =
        [](CustomScanState* node) {
          return ExecScan(&node->ss, fetch_first_level_group, accept_rechecked_row);
        },
    .EndCustomScan = [](CustomScanState*) {},
    .ReScanCustomScan =
        [](CustomScanState* node) { reinterpret_cast<GroupScanState*>(node)->cursor = {}; }};

enum class RowSource : uint8_t { kUndecided, kGroups, kFallback };

struct AggregateScanState {
  CustomScanState base;
  /// Null for EXPLAIN without ANALYZE.
  AggregateScan* scan;
  int executor_flags;
  RowSource source;
  /// Describes the last execution, also while `source` is undecided.
  bool was_fallback;
  GroupCursor cursor;
  PlanState* second_level;
  PlanState* fallback;
  /// The parent expects a virtual slot, which the fallback's may not be.
  TupleTableSlot* fallback_slot;
};

AggregateScanState& get_state(void* node) { return *static_cast<AggregateScanState*>(node); }

Index get_relation_index(const CustomScan& plan) {
  const ScanDescription description = unpack_description(plan);
  return description.relation_index + get_range_table_offset(plan, description);
}

void begin_aggregate_scan(CustomScanState* node, EState* statement, int flags) {
  AggregateScanState& state = get_state(node);
  const CustomScan& plan = *castNode(CustomScan, node->ss.ps.plan);
  const ScanDescription description = unpack_description(plan);
  state.executor_flags = flags;
  for (int index = 1; index < list_length(plan.custom_plans); ++index) {
    initialize_child(*node, list_nth(plan.custom_plans, index), flags);
  }
  if (description.is_regrouped)
    state.second_level = static_cast<PlanState*>(llast(node->custom_ps));
  if ((flags & EXEC_FLAG_EXPLAIN_ONLY) != 0) return;

  const Relation relation = ExecOpenScanRelation(statement, get_relation_index(plan), flags);
  state.scan = cpp_call(
      [&] { return create_in_context<AggregateScan>(statement->es_query_cxt, *node, relation); });
  if (PlanState* leaf = state.second_level) {
    while (outerPlanState(leaf) != nullptr) leaf = outerPlanState(leaf);
    reinterpret_cast<GroupScanState*>(leaf)->groups = &state.scan->get_groups();
  }
}

TupleTableSlot* fetch_final_group(ScanState* node) {
  AggregateScanState& state = get_state(node);
  if (state.second_level == nullptr)
    return state.cursor.fetch_group(state.scan->get_groups(), *node);
  return copy_row(ExecProcNode(state.second_level), node->ss_ScanTupleSlot);
}

void initialize_fallback(AggregateScanState& state) {
  PlanState& node = state.base.ss.ps;
  const MemoryContext caller_context = MemoryContextSwitchTo(node.state->es_query_cxt);
  state.fallback = initialize_child(
      state.base, linitial(castNode(CustomScan, node.plan)->custom_plans), state.executor_flags);
  state.fallback_slot =
      ExecInitExtraTupleSlot(node.state, ExecGetResultType(&node), &TTSOpsVirtual);
  MemoryContextSwitchTo(caller_context);
}

/// The fallback has its own hash tables for the node's subqueries, but only the first to be used
/// after a change of parameters learns of that change.
bool invalidate_hashed_subqueries(PlanState* node, void* /*context*/) {
  foreach_node(SubPlanState, subquery, node->subPlan) {
    if (subquery->hashtable == nullptr) continue;
    UpdateChangedParamSet(subquery->planstate, subquery->planstate->plan->extParam);
  }
  return planstate_tree_walker(node, invalidate_hashed_subqueries, nullptr);
}

TupleTableSlot* execute_aggregate_scan(CustomScanState* node) {
  AggregateScanState& state = get_state(node);
  if (state.source == RowSource::kUndecided) {
    const bool is_pushed = cpp_call([&] { return state.scan->load_groups(); });
    state.source = is_pushed ? RowSource::kGroups : RowSource::kFallback;
    if (!is_pushed && state.fallback == nullptr) initialize_fallback(state);
    if (std::exchange(state.was_fallback, !is_pushed) == is_pushed) {
      invalidate_hashed_subqueries(&node->ss.ps, nullptr);
    }
  }
  if (state.source == RowSource::kFallback) {
    return copy_row(ExecProcNode(state.fallback), state.fallback_slot);
  }
  return ExecScan(&node->ss, fetch_final_group, accept_rechecked_row);
}

void restart_aggregate_scan(CustomScanState* node) {
  AggregateScanState& state = get_state(node);
  Bitmapset* changed_parameters = node->ss.ps.chgParam;
  if (changed_parameters != nullptr) state.source = RowSource::kUndecided;
  cpp_call([&] { state.scan->record_changed_parameters(); });
  state.cursor = {};
  // The second level does not know that its input depends on the parameters.
  for (PlanState* child = state.second_level; child != nullptr; child = outerPlanState(child)) {
    child->chgParam = bms_add_members(child->chgParam, changed_parameters);
  }
  restart_children(*node);
  ExecScanReScan(&node->ss);
}

void explain_aggregate_scan(CustomScanState* node, List* ancestors, ExplainState* output) {
  CustomScan& plan = *castNode(CustomScan, node->ss.ps.plan);
  const Oid relation_id = rt_fetch(get_relation_index(plan), output->rtable)->relid;
  ExplainPropertyText("Relation Name", get_rel_name(relation_id), output);
  explain_description(plan, plan.custom_exprs, ancestors, output);
  if (const AggregateScan* scan = get_state(node).scan) scan->explain_scan(output);
}

const CustomExecMethods kAggregateExecutorMethods = {.CustomName = "NyalaAggregate",
                                                     .BeginCustomScan = begin_aggregate_scan,
                                                     .ExecCustomScan = execute_aggregate_scan,
                                                     .EndCustomScan = end_children,
                                                     .ReScanCustomScan = restart_aggregate_scan,
                                                     .ExplainCustomScan = explain_aggregate_scan};

}  // namespace

const CustomScanMethods kAggregateScanMethods = {
    .CustomName = "NyalaAggregate",
    .CreateCustomScanState = create_scan_state<AggregateScanState, kAggregateExecutorMethods>};
const CustomScanMethods kGroupScanMethods = {
    .CustomName = "NyalaGroups",
    .CreateCustomScanState = create_scan_state<GroupScanState, kGroupExecutorMethods>};

}  // namespace nyala
