#include "gateway/read/executor/row_scan_node.h"

#include <algorithm>
#include <ranges>

#include "gateway/catalog/relation_table.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/read/executor/buffered_row_source.h"
#include "gateway/read/executor/joined_input.h"
#include "gateway/read/executor/lookup_cache.h"
#include "gateway/read/executor/remote_scan.h"
#include "gateway/read/executor/row_buffer.h"
#include "gateway/read/executor/scan_node.h"
#include "gateway/read/hidden_key_slot.h"
#include "gateway/read/planner/group_limit.h"

extern "C" {
#include <access/sysattr.h>
#include <optimizer/optimizer.h>
}

namespace nyala {
namespace {

/// A speculative scan returns no row until it has ended, so that it can be discarded. It is also
/// discarded if its result is larger than this.
constexpr size_t kMaxSpeculativeBytes = 64 << 20;
/// A cursor buffers only this much. It streams a larger result once its filter is known not to
/// fail.
constexpr size_t kMaxCursorSpeculativeBytes = 64 << 10;

/// No server rejects a plan whose constants and keys are smaller, whatever its memory limit.
constexpr size_t kLargeFilterBytes = 256 << 10;

enum class BufferOutcome : uint8_t { kComplete, kTooLarge, kFailed };

struct RowRequest {
  ScanPlan plan;
  bool has_all_filters = true;
  bool is_speculative = false;
};

size_t count_constant_bytes(const Expression& expression) {
  size_t size_bytes = expression.values.size() * sizeof(Value);
  for (const Value& value : expression.values) {
    if (const auto* text = std::get_if<std::string>(&value)) size_bytes += text->size();
  }
  for (const Expression& argument : expression.arguments) {
    size_bytes += count_constant_bytes(argument);
  }
  return size_bytes;
}

bool has_large_filter(const ScanPlan& plan) {
  size_t size_bytes = plan.filter ? count_constant_bytes(*plan.filter) : 0;
  if (plan.keys) {
    for (const std::string& key : *plan.keys) size_bytes += sizeof(std::string) + key.size();
  }
  return size_bytes >= kLargeFilterBytes;
}

/// Returns the conjuncts of `filter` that together stay below kLargeFilterBytes.
std::optional<Expression> select_small_conjuncts(const std::optional<Expression>& filter) {
  if (!filter) return std::nullopt;
  Expression result{.kind = ExpressionKind::kAnd, .type = filter->type};
  size_t total_bytes = 0;
  for (const Expression& conjunct : filter->kind == ExpressionKind::kAnd
                                        ? std::span(filter->arguments)
                                        : std::span(&*filter, 1)) {
    // An omitted conjunct may be what prevents the error of another.
    if (get_error_risk(conjunct) != ErrorRisk::kNone) continue;
    const size_t size_bytes = count_constant_bytes(conjunct);
    if (total_bytes + size_bytes >= kLargeFilterBytes) continue;
    total_bytes += size_bytes;
    result.arguments.push_back(conjunct);
  }
  if (result.arguments.empty()) return std::nullopt;
  return result.arguments.size() == 1 ? result.arguments.front() : result;
}

bool has_hashed_subquery(Node* node, void* /*context*/) {
  if (node == nullptr) return false;
  return (IsA(node, SubPlan) && castNode(SubPlan, node)->useHashTable) ||
         expression_tree_walker(node, has_hashed_subquery, nullptr);
}

bool outputs_hidden_key(const ScanDescription& description) {
  return list_member_int(description.columns, get_attribute_number(kHiddenKeyColumns.front()));
}

class RowScan {
 public:
  RowScan(CustomScanState& node, MemoryContext row_memory)
      : node_(node),
        plan_(*castNode(CustomScan, node.ss.ps.plan)),
        description_(unpack_description(plan_)),
        outputs_hidden_key_(outputs_hidden_key(description_)),
        remote_(node, node.ss.ss_currentRelation, linitial_node(List, plan_.custom_exprs)),
        unpushed_conditions_(node.ss.ps.qual),
        checks_all_conditions_(
            node.ss.ps.subPlan != NIL && plan_.scan.plan.allParam != nullptr && pg_call([this] {
              return has_hashed_subquery(reinterpret_cast<Node*>(plan_.scan.plan.qual), nullptr);
            })),
        lookups_(node, description_, remote_, /*is_aggregation=*/false,
                 [this](LookupCache::Request& request) { complete_lookup_request(request); }),
        rows_(row_memory) {
    if (node.ss.ps.subPlan != NIL && !description_.has_security_order) announce_buffered_rows();
  }

  bool is_started() const { return is_started_; }
  /// Also chooses the conditions that the node checks.
  void start_scan();
  void stop_scan();
  void record_changed_parameters() { lookups_.record_changed_parameters(); }

  bool has_buffered_row() const { return rows_.has_row(); }
  /// Returns false at the end of the scan.
  bool load_batch();
  /// Requires a buffered row and PostgreSQL mode.
  void store_row(TupleTableSlot* slot) {
    if (outputs_hidden_key_) {
      const RowRange rows = rows_.get_remaining_rows();
      store_hidden_key(slot, std::span(rows.batch->columns).subspan(slot_indexes_.size()),
                       rows.begin);
    }
    rows_.store_row(slot_indexes_, slot);
  }
  void explain_scan(ExplainState* output) const {
    explain_execution(remote_, fallback_count_, output);
  }

 private:
  /// Lets the correlated subqueries of the node request the keys of its next rows.
  void announce_buffered_rows();
  RowRequest make_request(ExpressionTranslator& translator, bool allows_speculation);
  void add_limit(ExpressionTranslator& translator, std::vector<Expression>& conjuncts,
                 RowRequest& request) const;
  void select_columns(List* local_conditions, ScanPlan& plan);
  void complete_lookup_request(LookupCache::Request& request);
  void set_local_conditions(bool has_all_filters);
  void send_request(RowRequest request);
  /// If the servers lack the memory for the filter, sends only its small conjuncts.
  void send_final_request(RowRequest request);
  /// Returns false if the scan must be repeated without its speculative parts.
  bool send_speculative_request(RowRequest request);
  BufferOutcome buffer_all_batches(size_t max_bytes);
  List* get_all_conditions() const { return lsecond_node(List, plan_.custom_exprs); }
  List* get_local_conditions(bool has_all_filters) const {
    return has_all_filters && !checks_all_conditions_ ? plan_.scan.plan.qual : get_all_conditions();
  }

  CustomScanState& node_;
  const CustomScan& plan_;
  const ScanDescription description_;
  /// In a batch, the hidden key then follows the columns of slot_indexes_.
  const bool outputs_hidden_key_;
  RemoteScan remote_;
  ExprState* const unpushed_conditions_;
  /// Each compiled form of the conditions has its own hash table of a subquery's rows. So a node
  /// with such a subquery must not switch between the forms.
  const bool checks_all_conditions_;
  /// Compiled on first use.
  ExprState* all_conditions_ = nullptr;
  bool is_started_ = false;
  uint64_t fallback_count_ = 0;
  /// The index in the scan slot of each leading column of a batch.
  std::vector<int> slot_indexes_;
  std::vector<ColumnBatch> speculative_batches_;
  LookupCache lookups_;
  /// Describes the last request of lookups_.
  bool was_filter_rejected_ = false;
  bool has_filtered_lookups_ = false;
  std::vector<int> lookup_slot_indexes_;
  RowBuffer rows_;
  std::optional<BufferedRowSource> row_source_;
};

void RowScan::announce_buffered_rows() {
  const List* parameters = pg_call([&] {
    return list_subquery_parameters(plan_.scan.plan, static_cast<int>(plan_.scan.scanrelid));
  });
  const auto count_rows = [this] {
    const RowRange rows = rows_.get_remaining_rows();
    return rows.end - rows.begin;
  };
  const auto read_value = [this](size_t offset, AttrNumber attribute) -> NullableDatum {
    const RowRange rows = rows_.get_remaining_rows();
    const size_t index = std::ranges::find(slot_indexes_, attribute - 1) - slot_indexes_.begin();
    const TupleDesc descriptor = node_.ss.ss_ScanTupleSlot->tts_tupleDescriptor;
    if (index == slot_indexes_.size() || rows.batch->columns[index].is_null(rows.begin + offset) ||
        pg_call([&] {
          return resolve_column_type(*TupleDescAttr(descriptor, attribute - 1));
        }).is_stored_as_text()) {
      return {.value = 0, .isnull = true};
    }
    return {pg_call([&] { return make_datum(rows.batch->columns[index], rows.begin + offset); })};
  };
  row_source_.emplace(node_.ss.ps.state, parameters, count_rows, read_value);
}

void RowScan::start_scan() {
  is_started_ = true;
  if (const std::optional<RowRange> rows = lookups_.find_rows()) {
    if (slot_indexes_ != lookup_slot_indexes_) {
      slot_indexes_ = lookup_slot_indexes_;
      TupleTableSlot* slot = node_.ss.ss_ScanTupleSlot;
      std::fill_n(slot->tts_isnull, slot->tts_tupleDescriptor->natts, true);
    }
    set_local_conditions(has_filtered_lookups_);
    return rows_.set_rows(*rows);
  }
  const TupleMemoryScope memory_scope(node_);
  ExpressionTranslator translator = remote_.make_translator(description_);
  RowRequest request = make_request(translator, true);
  if (!request.is_speculative) return send_final_request(std::move(request));
  if (send_speculative_request(std::move(request))) return;
  speculative_batches_.clear();
  RowRequest conservative_request = make_request(translator, false);
  conservative_request.has_all_filters = false;
  send_final_request(std::move(conservative_request));
}

RowRequest RowScan::make_request(ExpressionTranslator& translator, bool allows_speculation) {
  RowRequest request;
  std::vector<Expression> conjuncts;
  const ExpressionTranslator::GuardScope guards(translator);
  foreach_ptr(Node, filter, description_.filters) {
    try {
      Expression conjunct = translator.translate_expression(filter).value;
      const ErrorRisk risk = get_error_risk(conjunct);
      // An earlier condition that the servers do not apply may be what prevents the error. So may
      // a write of the transaction.
      const bool is_guarded = !request.has_all_filters ||
                              foreach_current_index(filter) >= description_.ordered_filter_count;
      if (risk == ErrorRisk::kSpeculative || allocates_text(conjunct) ||
          (risk != ErrorRisk::kNone && (is_guarded || remote_.has_pending_writes()))) {
        require_support(allows_speculation);
        request.is_speculative = true;
      }
      translator.add_guard(ExpressionTranslator::GuardKind::kTrue, conjunct);
      conjuncts.push_back(std::move(conjunct));
    } catch (const UnsupportedExpression&) {
      request.has_all_filters = false;
      if (description_.has_security_order) {
        // The filter may be a security condition, without which the others would test hidden rows.
        conjuncts.clear();
        break;
      }
    }
  }
  const bool needs_all_conditions = !request.has_all_filters || !allows_speculation;
  select_columns(get_local_conditions(!needs_all_conditions), request.plan);
  if (!needs_all_conditions) add_limit(translator, conjuncts, request);
  set_filter(request.plan, std::move(conjuncts), remote_.get_schema());
  if (!needs_all_conditions && description_.group_limit != 0) {
    // The thresholds can exceed the size of a request.
    request.is_speculative |= add_group_thresholds(remote_, translator, description_, request.plan);
  }
  return request;
}

/// Changes nothing if a part of the limit cannot be pushed.
void RowScan::add_limit(ExpressionTranslator& translator, std::vector<Expression>& conjuncts,
                        RowRequest& request) const {
  std::optional<uint64_t> limit;
  std::vector<Expression> join_filters;
  std::vector<Expression> sort_keys;
  try {
    limit = find_row_limit(description_, translator);
    if (!limit) return;
    join_filters = translate_joined_inputs(node_, description_, translator, 1).filters;
    foreach_ptr(Node, filter, description_.join_filters) {
      join_filters.push_back(translator.translate_expression(filter).value);
    }
    for (const Expression& filter : join_filters) {
      translator.add_guard(ExpressionTranslator::GuardKind::kTrue, filter);
    }
    foreach_ptr(Node, key, description_.sort_keys) {
      sort_keys.push_back(translator.translate_sort_key(key));
    }
  } catch (const UnsupportedExpression&) {
    return;
  }
  ScanPlan& plan = request.plan;
  plan.limit = limit;
  // A sort can also fail for lack of memory.
  request.is_speculative |= !sort_keys.empty() || !join_filters.empty();
  std::ranges::move(join_filters, std::back_inserter(conjuncts));
  foreach_int(options, description_.sort_options) {
    Expression& key = sort_keys[foreach_current_index(options)];
    plan.sort_keys.push_back(
        make_sort_key(add_distinct_element(plan.projections, std::move(key)), options));
  }
}

void RowScan::select_columns(List* local_conditions, ScanPlan& plan) {
  const Bitmapset* checked_attributes = pg_call([&] {
    Bitmapset* attributes = nullptr;
    pull_varattnos(reinterpret_cast<Node*>(local_conditions), plan_.scan.scanrelid, &attributes);
    return attributes;
  });
  TupleTableSlot* slot = node_.ss.ss_ScanTupleSlot;
  const int attribute_count = slot->tts_tupleDescriptor->natts;
  // Attribute 0 is the whole row.
  std::vector<bool> is_needed(attribute_count + 1);
  foreach_int(attribute, description_.columns) {
    if (attribute >= 0) is_needed[attribute] = true;
  }
  for (int member = -FirstLowInvalidHeapAttributeNumber - 1;
       (member = bms_next_member(checked_attributes, member)) >= 0;) {
    is_needed[member + FirstLowInvalidHeapAttributeNumber] = true;
  }
  std::fill_n(slot->tts_isnull, attribute_count, true);
  slot_indexes_.clear();
  slot_indexes_.reserve(attribute_count);
  plan.projections.reserve(is_needed[0] ? attribute_count : list_length(description_.columns));
  for (int index = 0; index < attribute_count; ++index) {
    if (!is_needed[0] && !is_needed[index + 1]) continue;
    const FormData_pg_attribute* attribute = TupleDescAttr(slot->tts_tupleDescriptor, index);
    if (attribute->attisdropped) continue;
    slot_indexes_.push_back(index);
    plan.projections.push_back(
        {.kind = ExpressionKind::kColumn,
         .type = pg_call([&] { return resolve_column_type(*attribute); }).stored_type.value(),
         .column = get_column_id(attribute->attnum)});
  }
  if (!outputs_hidden_key_) return;
  for (const ColumnId id : kHiddenKeyColumns) {
    plan.projections.push_back(make_column_reference(*remote_.get_schema().find_column(id)));
  }
}

void RowScan::complete_lookup_request(LookupCache::Request& request) {
  has_filtered_lookups_ = request.has_all_filters;
  select_columns(get_local_conditions(has_filtered_lookups_), request.plan);
  lookup_slot_indexes_ = slot_indexes_;
  for (const Expression& key : request.keys) add_distinct_element(request.plan.projections, key);
}

void RowScan::set_local_conditions(bool has_all_filters) {
  PlanState& state = node_.ss.ps;
  const bool needs_all_conditions = !has_all_filters || checks_all_conditions_;
  if (needs_all_conditions) {
    pg_call([&] {
      const MemoryContext caller_context = MemoryContextSwitchTo(state.state->es_query_cxt);
      if (all_conditions_ == nullptr) all_conditions_ = ExecInitQual(get_all_conditions(), &state);
      MemoryContextSwitchTo(caller_context);
    });
  }
  state.qual = needs_all_conditions ? all_conditions_ : unpushed_conditions_;
}

void RowScan::send_request(RowRequest request) {
  if (!request.has_all_filters) ++fallback_count_;
  set_local_conditions(request.has_all_filters);
  remote_.start_scan(std::move(request.plan));
}

void RowScan::send_final_request(RowRequest request) {
  if (!has_large_filter(request.plan)) return send_request(std::move(request));
  RowRequest reduced_request{.has_all_filters = false};
  reduced_request.plan.filter = select_small_conjuncts(request.plan.filter);
  if (!was_filter_rejected_) {
    send_request(std::move(request));
    Result<std::optional<ColumnBatch>> result = remote_.read_batch();
    if (result || result.error().code != ErrorCode::kLimitExceeded) {
      speculative_batches_.push_back(get_or_throw(std::move(result)).value_or(ColumnBatch{}));
      return;
    }
    was_filter_rejected_ = true;
  }
  select_columns(get_all_conditions(), reduced_request.plan);
  send_request(std::move(reduced_request));
}

bool RowScan::send_speculative_request(RowRequest request) {
  ScanPlan plan = request.plan;
  send_request(std::move(request));
  if (!remote_.is_incremental() || plan.limit) {
    return buffer_all_batches(kMaxSpeculativeBytes) == BufferOutcome::kComplete;
  }
  const BufferOutcome outcome = buffer_all_batches(kMaxCursorSpeculativeBytes);
  if (outcome != BufferOutcome::kTooLarge) return outcome == BufferOutcome::kComplete;
  remote_.start_scan({.keys = plan.keys,
                      .filter = plan.filter,
                      .aggregates = {Aggregate{AggregateKind::kCount}},
                      .is_aggregation = true});
  if (buffer_all_batches(kMaxSpeculativeBytes) != BufferOutcome::kComplete) return false;
  speculative_batches_.clear();
  remote_.start_scan(std::move(plan));
  return true;
}

BufferOutcome RowScan::buffer_all_batches(size_t max_bytes) {
  for (size_t size_bytes = 0;;) {
    Result<std::optional<ColumnBatch>> result = remote_.read_batch();
    if (!result && is_evaluation_error(result.error())) return BufferOutcome::kFailed;
    std::optional<ColumnBatch> batch = get_or_throw(std::move(result));
    if (!batch) return BufferOutcome::kComplete;
    if (size_bytes > max_bytes) return BufferOutcome::kTooLarge;
    size_bytes += get_size_bytes(*batch);
    speculative_batches_.push_back(*std::move(batch));
  }
}

void RowScan::stop_scan() {
  remote_.stop_scan();
  speculative_batches_.clear();
  rows_.set_batch({});
  is_started_ = false;
}

bool RowScan::load_batch() {
  if (speculative_batches_.empty()) {
    rows_.set_batch(get_or_throw(remote_.read_batch()).value_or(ColumnBatch{}));
  } else {
    rows_.set_batch(std::move(speculative_batches_.back()));
    speculative_batches_.pop_back();
  }
  return has_buffered_row();
}

struct RowScanState {
  CustomScanState base;
  /// Null for EXPLAIN without ANALYZE.
  RowScan* scan;
};

RowScan*& get_row_scan(void* node) { return static_cast<RowScanState*>(node)->scan; }

void begin_row_scan(CustomScanState* node, EState* statement, int flags) {
  foreach_ptr(Plan, joined_input, castNode(CustomScan, node->ss.ps.plan)->custom_plans) {
    initialize_child(*node, joined_input, flags);
  }
  if ((flags & EXEC_FLAG_EXPLAIN_ONLY) != 0) return;
  node->ss.ss_ScanTupleSlot->tts_tableOid = RelationGetRelid(node->ss.ss_currentRelation);
  const MemoryContext row_memory =
      AllocSetContextCreate(statement->es_query_cxt, "NyalaScan rows", ALLOCSET_DEFAULT_SIZES);
  get_row_scan(node) = cpp_call(
      [&] { return create_in_context<RowScan>(statement->es_query_cxt, *node, row_memory); });
}

TupleTableSlot* fetch_row(ScanState* node) {
  RowScan& scan = *get_row_scan(node);
  TupleTableSlot* slot = ExecClearTuple(node->ss_ScanTupleSlot);
  if (!scan.has_buffered_row() && !cpp_call([&] { return scan.load_batch(); })) return slot;
  scan.store_row(slot);
  return slot;
}

TupleTableSlot* execute_row_scan(CustomScanState* node) {
  RowScan& scan = *get_row_scan(node);
  if (!scan.is_started()) cpp_call([&] { scan.start_scan(); });
  return ExecScan(&node->ss, fetch_row, accept_rechecked_row);
}

void stop_row_scan(CustomScanState* node) {
  if (RowScan* scan = get_row_scan(node)) cpp_call([&] { scan->stop_scan(); });
}

void restart_row_scan(CustomScanState* node) {
  stop_row_scan(node);
  cpp_call([&] { get_row_scan(node)->record_changed_parameters(); });
  restart_children(*node);
  ExecScanReScan(&node->ss);
}

void end_row_scan(CustomScanState* node) {
  stop_row_scan(node);
  end_children(node);
}

void explain_row_scan(CustomScanState* node, List* ancestors, ExplainState* output) {
  CustomScan& plan = *castNode(CustomScan, node->ss.ps.plan);
  explain_description(plan, linitial_node(List, plan.custom_exprs), ancestors, output);
  if (const RowScan* scan = get_row_scan(node)) scan->explain_scan(output);
}

const CustomExecMethods kRowExecutorMethods = {.CustomName = "NyalaScan",
                                               .BeginCustomScan = begin_row_scan,
                                               .ExecCustomScan = execute_row_scan,
                                               .EndCustomScan = end_row_scan,
                                               .ReScanCustomScan = restart_row_scan,
                                               .ExplainCustomScan = explain_row_scan};

Node* create_row_scan_state(CustomScan* plan) {
  Node* node = create_scan_state<RowScanState, kRowExecutorMethods>(plan);
  if (outputs_hidden_key(unpack_description(*plan))) {
    castNode(CustomScanState, node)->slotOps = get_hidden_key_slot_type();
  }
  return node;
}

}  // namespace

const CustomScanMethods kRowScanMethods = {.CustomName = "NyalaScan",
                                           .CreateCustomScanState = create_row_scan_state};

}  // namespace nyala
