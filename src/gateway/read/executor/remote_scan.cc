#include "gateway/read/executor/remote_scan.h"

#include <algorithm>

#include "exec/plan/key_selection.h"
#include "exec/plan/plan_validation.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/settings.h"
#include "gateway/statement_admission.h"
#include "gateway/transaction/chosen_reads.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/transaction/table_reads.h"

extern "C" {
#include <commands/explain_format.h>
#include <commands/explain_state.h>
}

namespace nyala {
namespace {

/// Each server keeps this many rows in memory for a sorted scan.
constexpr int64_t kMaxSortedRowCount = 1'000'000;
/// Evaluating a shorter list of keys as a filter costs less than recognizing it.
constexpr size_t kMinKeyListLength = 16;
/// The length of a shorter list is never the reason why a server rejects a plan.
constexpr size_t kMinRejectedListLength = 4096;

/// True for an AND that equates each key column with a constant, and does nothing else.
bool is_key_equality(const Expression& predicate, const Schema& schema) {
  if (predicate.kind != ExpressionKind::kAnd) return false;
  const auto get_equated_column = [](const Expression& term) {
    const bool is_equality = term.kind == ExpressionKind::kEqual &&
                             term.arguments[0].kind == ExpressionKind::kColumn &&
                             is_constant(term.arguments[1]);
    return is_equality ? term.arguments[0].column : ColumnId{};
  };
  return std::ranges::is_permutation(predicate.arguments, schema.key_columns, {},
                                     get_equated_column);
}

bool is_key_list(const Expression& predicate, const Schema& schema) {
  return predicate.kind == ExpressionKind::kOr && predicate.arguments.size() >= kMinKeyListLength &&
         std::ranges::all_of(predicate.arguments,
                             [&](const Expression& term) { return is_key_equality(term, schema); });
}

bool uses_copy_index(const Expression& expression) {
  return expression.kind == ExpressionKind::kCopyIndex ||
         std::ranges::any_of(expression.arguments, uses_copy_index);
}

size_t get_max_list_length(const Expression& expression) {
  size_t length = expression.values.size();
  for (const Expression& argument : expression.arguments) {
    length = std::max(length, get_max_list_length(argument));
  }
  return length;
}

}  // namespace

RemoteScan::RemoteScan(CustomScanState& node, Relation relation, List* runtime_values)
    : node_(node),
      relation_(relation),
      local_table_(get_relation_table(relation)),
      table_(open_table_for_scan(relation)),
      runtime_values_(node.ss.ps, runtime_values) {
  PlanState& state = node.ss.ps;
  if (!table_) return;
  register_scan(state.state, table_, state.plan->allParam != nullptr);
  if ((state.state->es_top_eflags & EXEC_FLAG_EXPLAIN_ONLY) == 0)
    reserve_checked_tablets(RelationGetRelid(relation), table_->id);
  if (!are_row_locks_checked() || has_requested_timestamp()) return;
  // The versions of written rows are compared with this snapshot, so it must cover their commits.
  for (const SnapshotTarget& target : get_transaction().get_writes().list_updated_targets()) {
    if (target.table->id != table_->id) register_updated_rows(state.state);
  }
}

double RemoteScan::estimate_row_count() const { return get_row_count_estimate(relation_); }

bool RemoteScan::has_pending_writes() const {
  return table_ && has_pending_changes(relation_, node_.ss.ps.state->es_snapshot->curcid);
}

ExpressionTranslator RemoteScan::make_translator(const ScanDescription& description) {
  runtime_values_.clear_values();
  unmatched_conditions_.reset();
  ExpressionTranslator translator(description.relation_index,
                                  [this](int index) { return runtime_values_.read_value(index); });
  translator.set_max_list_length(max_list_length_);
  for (const ColumnId id : get_schema().key_columns) {
    if (const std::optional<int> length = find_padded_length(relation_, id))
      translator.add_padded_key(id, *length);
  }
  if (runtime_values_.has_pending_subquery()) {
    translator.set_subquery_probe(
        {.is_pending = [this](int index) { return runtime_values_.has_pending_subquery(index); },
         .has_matching_row = std::bind_front(&RemoteScan::probe_for_row, this)});
  }
  return translator;
}

bool RemoteScan::probe_for_row(std::vector<Expression> conditions) {
  if (conditions.empty() && is_known_nonempty_) return true;
  if (conditions == unmatched_conditions_) return false;
  ScanPlan plan{.limit = 1};
  if (std::ranges::any_of(conditions, uses_copy_index)) {
    // Only an aggregation has copies. It has one group if a row matches, and otherwise none.
    plan = {.projections = {make_boolean(true)}, .is_aggregation = true, .copy_count = copy_count_};
  }
  set_filter(plan, conditions, get_schema());
  require_support(validate_scan_plan(plan).has_value());
  const uint64_t row_count = received_row_count_;
  start_scan(std::move(plan));
  Result<std::optional<ColumnBatch>> batch = read_batch();
  stop_scan();
  received_row_count_ = row_count;
  require_support(batch || !is_evaluation_error(batch.error()));
  const bool has_row = get_or_throw(std::move(batch)).has_value();
  is_known_nonempty_ |= has_row;
  if (!has_row) unmatched_conditions_ = std::move(conditions);
  return has_row;
}

void RemoteScan::start_scan(ScanPlan plan) {
  stop_scan();
  ++request_count_;
  timestamp_ = {};
  read_columns_ = get_referenced_columns(plan);
  list_length_ = plan.filter ? get_max_list_length(*plan.filter) : 0;
  EState* const statement = node_.ss.ps.state;
  ScanOptions options{.snapshot = table_ ? get_scan_snapshot(statement) : std::nullopt};
  if (table_) set_snapshot_options(statement, options);
  options.may_reject = may_reject_reads(statement);
  is_incremental_ = options.is_incremental;
  if (get_settings().prefers_followers) options.replica_preference = ReplicaPreference::kFollower;
  plan.allows_scan_cache = get_settings().allows_scan_cache;
  const CommandId command_id = statement->es_snapshot->curcid;
  get_transaction().report_table_use(relation_, command_id);
  if (has_pending_changes(relation_, command_id)) {
    const auto take_snapshot = [&] {
      const SnapshotTarget target{table_};
      options.snapshot = get_or_throw(get_backend_client().get_latest_snapshot({&target, 1}));
      adopt_scan_timestamp(statement, options.snapshot->timestamp);
      return *options.snapshot;
    };
    pending_scan_ =
        std::make_unique<PendingScan>(relation_, command_id, plan, options.snapshot, take_snapshot);
    if (table_) report_read(options.snapshot->timestamp);
    return;
  }
  if (options.snapshot) report_read(options.snapshot->timestamp);
  is_choosing_snapshot_ = !options.snapshot;
  scanner_ = get_backend_client().open_scanner(table_, std::move(plan), std::move(options));
}

void RemoteScan::report_read(Timestamp timestamp) {
  timestamp_ = timestamp;
  if (has_requested_timestamp())
    return record_historical_read(RelationGetRelid(relation_), table_, timestamp);
  record_table_read(RelationGetRelid(relation_), table_, timestamp);
  if (!timestamp) return;
  get_transaction().report_read(
      {RelationGetRelid(relation_), node_.ss.ps.state, timestamp, read_columns_},
      pending_scan_ && pending_scan_->reads_only_written_rows());
}

void RemoteScan::stop_scan() {
  scanner_.reset();
  pending_scan_.reset();
}

Result<std::optional<ColumnBatch>> RemoteScan::read_batch() {
  if (!pending_scan_ && !scanner_) return std::nullopt;
  Result<std::optional<ColumnBatch>> batch = receive_batch();
  if (!batch && batch.error().code == ErrorCode::kLimitExceeded &&
      list_length_ >= kMinRejectedListLength) {
    max_list_length_ = std::min(max_list_length_, list_length_ - 1);
  }
  if (!table_) return batch;
  check_read_catalog(timestamp_);
  return std::move(batch).transform_error(
      [this](Error error) { return explain_replaced_table(table_, timestamp_, std::move(error)); });
}

Result<std::optional<ColumnBatch>> RemoteScan::receive_batch() {
  if (pending_scan_) return pending_scan_->read_batch();
  Result<std::optional<ColumnBatch>> batch = get_backend_client().read_batch(*scanner_);
  if (batch && std::exchange(is_choosing_snapshot_, false)) {
    adopt_scan_timestamp(node_.ss.ps.state, scanner_->get_timestamp());
    report_read(scanner_->get_timestamp());
  }
  if (!batch && batch.error().code == ErrorCode::kResourceExhausted) record_rejected_read();
  if (!batch && batch.error().code == ErrorCode::kSnapshotTooOld) {
    const std::string cause = explain_expired_snapshot(node_.ss.ps.state);
    if (!cause.empty()) batch.error().message += ": " + cause;
  }
  if (const ScanTiming& timing = scanner_->get_timing();
      timing.get_total_time() > timing_.get_total_time()) {
    timing_ = timing;
  }
  if (batch && *batch) {
    received_row_count_ += (*batch)->row_count;
  } else {
    scanner_.reset();
  }
  return batch;
}

ColumnBatch RemoteScan::read_all_rows(ScanPlan plan) {
  require_support(validate_scan_plan(plan).has_value());
  ColumnBatch rows;
  for (const Type type : get_output_types(plan)) rows.columns.emplace_back(type);
  start_scan(std::move(plan));
  for (;;) {
    Result<std::optional<ColumnBatch>> result = read_batch();
    require_support(result || !is_evaluation_error(result.error()));
    std::optional<ColumnBatch> batch = get_or_throw(std::move(result));
    if (!batch) return rows;
    append_rows(rows, *std::move(batch));
  }
}

void append_rows(ColumnBatch& rows, ColumnBatch batch) {
  if (rows.row_count == 0) {
    rows = std::move(batch);
    return;
  }
  rows.row_count += batch.row_count;
  for (size_t index = 0; index < rows.columns.size(); ++index) {
    for (size_t row = 0; row < batch.row_count; ++row) {
      rows.columns[index].append_value(batch.columns[index].get_value(row));
    }
  }
}

bool is_evaluation_error(const Error& error) {
  return error.code == ErrorCode::kNumericOverflow || error.code == ErrorCode::kDivisionByZero ||
         error.code == ErrorCode::kDatetimeOverflow || error.code == ErrorCode::kLimitExceeded ||
         error.code == ErrorCode::kUnsupported;
}

void set_filter(ScanPlan& plan, std::vector<Expression> conjuncts, const Schema& schema) {
  const auto key_list = std::ranges::find_if(
      conjuncts, [&](const Expression& conjunct) { return is_key_list(conjunct, schema); });
  if (key_list != conjuncts.end()) {
    plan.keys = derive_key_selection({.filter = *key_list}, schema).keys;
    if (plan.keys) conjuncts.erase(key_list);
  }
  Expression filter = combine_predicates(ExpressionKind::kAnd, std::move(conjuncts));
  if (!is_constant(filter)) {
    plan.filter = std::move(filter);
  } else if (filter != make_boolean(true)) {
    plan.keys.emplace();
  }
}

std::optional<uint64_t> find_row_limit(const ScanDescription& description,
                                       const ExpressionTranslator& translator) {
  if (description.limits == NIL) return std::nullopt;
  uint64_t row_count = 0;
  foreach_ptr(Node, limit, description.limits) {
    const NullableDatum value = translator.find_constant(limit)->datum;
    if (value.isnull && foreach_current_index(limit) == 0) return std::nullopt;
    // The Limit node has rejected negative values.
    if (!value.isnull) row_count += DatumGetInt64(value.value);
  }
  if (description.sort_keys != NIL && row_count > kMaxSortedRowCount) return std::nullopt;
  return row_count;
}

SortKey make_sort_key(uint32_t output_index, int options) {
  return {.output_index = output_index,
          .is_descending = (options & kSortDescending) != 0,
          .has_nulls_first = (options & kSortNullsFirst) != 0};
}

void explain_execution(const RemoteScan& scan, uint64_t fallback_count, ExplainState* output) {
  ExplainPropertyUInteger("Rows Received", nullptr, scan.get_received_row_count(), output);
  if (scan.get_request_count() > 1) {
    ExplainPropertyUInteger("Requests", nullptr, scan.get_request_count(), output);
  }
  if (fallback_count != 0) ExplainPropertyUInteger("Fallbacks", nullptr, fallback_count, output);
  if (!output->timing) return;
  const auto explain_time = [output](const char* label, Duration time) {
    ExplainPropertyFloat(label, "ms", std::chrono::duration<double, std::milli>(time).count(), 3,
                         output);
  };
  const ScanTiming& timing = scan.get_timing();
  if (timing.snapshot_choice != Duration()) explain_time("Snapshot Choice", timing.snapshot_choice);
  if (timing.last_server.empty()) return;
  ExplainPropertyText("Last Server", timing.last_server.c_str(), output);
  explain_time("Earlier Attempts", timing.retry_delay);
  explain_time("Snapshot Wait", timing.snapshot_wait);
  explain_time("Queue Wait", timing.queue_wait);
  explain_time("Scan Time", timing.scan_time);
  explain_time("Network Time", timing.network_time);
}

}  // namespace nyala
