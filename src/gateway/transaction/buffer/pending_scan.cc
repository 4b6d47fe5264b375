#include "gateway/transaction/buffer/pending_scan.h"

#include <algorithm>
#include <functional>

#include "exec/expression_builder.h"
#include "exec/plan/plan_validation.h"
#include "exec/value_cursor.h"
#include "gateway/backend_client.h"
#include "gateway/context/statement_context.h"
#include "gateway/transaction/buffer/pending_rows.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/transaction/write_errors.h"

extern "C" {
#include <tcop/pquery.h>
}

namespace nyala {
namespace {

/// A longer history of a row is not searched for an insertion or a deletion.
constexpr int kMaxSearchedOperationCount = 16;

ValueCursor open_value_cursor(const Schema& schema, size_t row_count,
                              std::function<ValueView(const ColumnSchema&, size_t row)> get_value) {
  return {row_count, [&schema](ColumnId id) { return schema.find_column(id)->type; },
          [&schema, get_value = std::move(get_value)](ColumnId id, size_t row) {
            return get_value(*schema.find_column(id), row);
          }};
}

void mark_values(Relation relation, std::span<const std::string> keys) {
  StatementMarks& marks = get_transaction().get_marks();
  marks.record_read();
  marks.mark_keys(RelationGetRelid(relation), open_table_for_scan(relation), keys,
                  MarkAction::kMarkValues, MarkIntent::kUpdate);
}

}  // namespace

bool has_pending_changes(Relation relation, CommandId command_id) {
  const WriteBuffer& buffer = get_transaction().get_writes();
  const Oid relation_id = RelationGetRelid(relation);
  const PendingDefinition definition = get_transaction().get_ddl().get_definition(relation_id);
  // The policies of a change scan decide by committed rows alone.
  return definition.is_truncated || definition.has_added_column ||
         !get_relation_table(relation)->table_id ||
         (!get_statement_context().policy_read_timestamp &&
          buffer.has_operations(relation_id, buffer.count_operations_before(command_id)));
}

PendingScan::PendingScan(Relation relation, CommandId command_id, const ScanPlan& plan,
                         std::optional<Snapshot> snapshot,
                         absl::FunctionRef<Snapshot()> take_snapshot)
    : relation_(relation),
      local_table_(get_relation_table(relation)),
      operation_limit_(get_transaction().get_writes().count_visible_operations(
          RelationGetRelid(relation), command_id)),
      snapshot_(std::move(snapshot)),
      is_streaming_(is_streaming_plan(plan)),
      executor_(get_or_throw(compile_scan_plan(plan, local_table_->schema))),
      merger_(plan),
      key_selection_(derive_key_selection(plan, local_table_->schema)) {
  const TableHandle table = open_table_for_scan(relation);
  if (table == nullptr) return;
  ScanPlan stored_plan = make_stored_plan(table, plan);
  if (are_row_locks_checked()) {
    checks_.emplace(local_table_->schema, table, stored_columns_,
                    [this](WriteBatch batch, OutcomeSet allowed_outcomes) {
                      get_transaction().get_writes().append_check(
                          RelationGetRelid(relation_), ChunkRole::kReadCheck, std::move(batch),
                          allowed_outcomes, operation_limit_);
                    });
  }
  if (!snapshot_) {
    mark_before_snapshot();
    snapshot_ = take_snapshot();
  }
  if (reads_only_written_rows() && !key_selection_.keys->empty()) return;
  stored_scanner_ =
      get_backend_client().open_scanner(table, std::move(stored_plan), {.snapshot = snapshot_});
}

ScanPlan PendingScan::make_stored_plan(const TableHandle& table, const ScanPlan& plan) {
  ScanPlan stored_plan{.keys = plan.keys, .filter = plan.filter};
  // The tablets do not have the columns that this transaction added, and a filter on copies of a
  // row may pass only some of them.
  if (plan.copy_count > 1 || !validate_scan_plan(stored_plan, table->schema)) {
    stored_plan = {.keys = key_selection_.keys};
  }
  stored_columns_ = table->schema.key_columns;
  for (const ColumnId id : get_referenced_columns(plan)) {
    if (table->schema.find_column(id) != nullptr && !table->schema.is_key_column(id)) {
      stored_columns_.push_back(id);
    }
  }
  for (const ColumnId id : stored_columns_) {
    stored_plan.projections.push_back(make_column_reference(*table->schema.find_column(id)));
  }
  return stored_plan;
}

std::optional<OperationIndex> PendingScan::find_last_operation(std::string_view key) const {
  return get_transaction().get_writes().find_last_operation(RelationGetRelid(relation_), key,
                                                            operation_limit_);
}

bool PendingScan::reads_only_written_rows() const {
  return key_selection_.keys &&
         std::ranges::all_of(*key_selection_.keys, [&](const std::string& key) {
           return find_last_operation(key).has_value();
         });
}

SubTransactionId PendingScan::get_last_subtransaction_id() const {
  if (operation_limit_ == 0) return InvalidSubTransactionId;
  return get_transaction().get_writes().find_chunk(operation_limit_ - 1).subtransaction_id;
}

// A VOLATILE SQL function that yields rows starts its query at a fetch, under a later snapshot than
// its cursor's, and continues it at the next fetch.
bool PendingScan::can_outlive_operations() const {
  return ActivePortal != nullptr && ActivePortal->activeSubid > ActivePortal->createSubid &&
         get_last_subtransaction_id() > ActivePortal->createSubid;
}

bool PendingScan::check_row(const std::string& key, const PendingRow& pending) {
  // The query would not show the transaction's own write.
  if (pending.has_conflict && !has_requested_timestamp()) {
    if (!get_transaction().is_retriable()) throw make_conflict_error();
    get_transaction().require_retry(relation_, key);
  }
  // The outcome of a write already shows that the row exists.
  if (pending.is_determined || (pending.row && !checks_->has_columns())) return false;
  const std::string description =
      fmt::format("{} {}{}", *find_last_operation(key), key, checks_->describe_values(pending.row));
  if (get_transaction().get_writes().register_read_check(RelationGetRelid(relation_),
                                                         description)) {
    checks_->check_values(key, pending.row);
    return true;
  }
  return false;
}

bool PendingScan::uses_marks() const {
  if (get_transaction().is_retriable() || has_requested_timestamp()) return false;
  // Any write after such a scan of DDL fails the commit.
  return get_statement_context().ddl.cluster_statement == nullptr ||
         !get_transaction().get_reservation().has_table(local_table_->table_id);
}

bool PendingScan::has_only_updates(std::string_view key) const {
  const WriteBuffer& buffer = get_transaction().get_writes();
  std::optional<OperationIndex> operation = find_last_operation(key);
  for (int count = 0; operation && count < kMaxSearchedOperationCount; ++count) {
    const OperationKind kind = buffer.find_chunk(*operation).kind;
    if (kind == OperationKind::kInsert || kind == OperationKind::kDelete) return false;
    operation = buffer.find_previous_operation(*operation);
    if (!operation) return true;
  }
  return false;
}

void PendingScan::mark_before_snapshot() {
  if (!key_selection_.keys || !checks_ || !checks_->has_columns() || !uses_marks()) return;
  std::vector<std::string> keys;
  for (const std::string& key : *key_selection_.keys) {
    // A repeated query needs a mark only if it shows other values, which mark_rows handles.
    if (has_only_updates(key) && get_transaction().get_writes().register_read_check(
                                     RelationGetRelid(relation_),
                                     fmt::format("mark {} {}", *find_last_operation(key), key))) {
      keys.push_back(key);
    }
  }
  if (keys.empty()) return;
  mark_values(relation_, keys);
  marked_keys_.insert(keys.begin(), keys.end());
}

void PendingScan::mark_rows(std::vector<std::string> keys,
                            const absl::flat_hash_map<std::string, PendingRow>& rows) {
  std::erase_if(keys, [&](const std::string& key) { return marked_keys_.contains(key); });
  if (keys.empty() || !uses_marks()) return;
  mark_values(relation_, keys);
  // An earlier writer may have committed between the snapshot and the marks.
  const auto latest_rows =
      read_pending_rows(relation_, {.keys = keys,
                                    .operation_limit = operation_limit_,
                                    .check_subtransaction_id = get_last_subtransaction_id()});
  for (const std::string& key : keys) {
    if (checks_->describe_values(latest_rows.at(key).row) !=
        checks_->describe_values(rows.at(key).row)) {
      record_conflict();
      throw make_conflict_error();
    }
  }
}

Result<bool> PendingScan::consume_stored_rows() {
  if (stored_scanner_ == nullptr) return false;
  ASSIGN_OR_RETURN(const std::optional<ColumnBatch> batch,
                   get_backend_client().read_batch(*stored_scanner_));
  if (!batch) {
    stored_scanner_.reset();
    return false;
  }
  const Schema& schema = local_table_->schema;
  std::vector<size_t> unwritten_rows;
  std::string key;
  for (size_t row = 0; row < batch->row_count; ++row) {
    key.clear();
    append_row_key(key, *batch, schema.key_columns.size(), row);
    if (!find_last_operation(key)) unwritten_rows.push_back(row);
  }
  ValueCursor cursor =
      open_value_cursor(schema, unwritten_rows.size(), [&](const ColumnSchema& column, size_t row) {
        const auto stored = std::ranges::find(stored_columns_, column.id);
        if (stored == stored_columns_.end()) return view_value(column.default_value);
        return batch->columns[stored - stored_columns_.begin()].get_value(unwritten_rows[row]);
      });
  RETURN_IF_ERROR(executor_.consume_blocks(cursor));
  return true;
}

std::optional<std::vector<std::string>> PendingScan::list_written_keys() {
  if (next_operation_ >= operation_limit_) return std::nullopt;
  std::vector<std::string> keys;
  if (key_selection_.keys) {
    next_operation_ = operation_limit_;
    std::ranges::copy_if(
        *key_selection_.keys, std::back_inserter(keys),
        [&](const std::string& key) { return find_last_operation(key).has_value(); });
    return keys;
  }
  WriteBuffer& buffer = get_transaction().get_writes();
  while (next_operation_ < operation_limit_ && keys.size() < kMaxBlockRows) {
    const WriteChunk& chunk = buffer.find_chunk(next_operation_);
    if (chunk.relation_id != RelationGetRelid(relation_) || chunk.discarded_by) {
      next_operation_ += chunk.row_count;
      continue;
    }
    const OperationIndex operation = next_operation_++;
    std::string key;
    append_row_key(key, buffer.load_batch(chunk)->rows, chunk.key_column_count,
                   operation - chunk.first_operation);
    const auto contains_key = [&](const KeyRange& range) { return range.contains_key(key); };
    if (std::ranges::any_of(key_selection_.ranges, contains_key) &&
        find_last_operation(key) == operation) {
      keys.push_back(std::move(key));
    }
  }
  return keys;
}

Result<bool> PendingScan::consume_written_rows() {
  std::optional<std::vector<std::string>> keys = list_written_keys();
  if (!keys) return false;
  const bool defers_marks = checks_ && checks_->has_columns() && get_transaction().is_retriable() &&
                            !has_requested_timestamp();
  const auto pending_rows = read_pending_rows(
      relation_, {.keys = *keys,
                  .operation_limit = operation_limit_,
                  .snapshot = snapshot_,
                  .check_subtransaction_id = get_last_subtransaction_id(),
                  .deferred_mark = defers_marks ? MarkAction::kMarkValues : MarkAction::kNone});
  std::vector<const Row*> rows;
  std::vector<std::string> shown_keys;
  for (const std::string& key : *keys) {
    const PendingRow& pending = pending_rows.at(key);
    if (pending.row) rows.push_back(&*pending.row);
    if (checks_ && check_row(key, pending)) shown_keys.push_back(key);
  }
  if (checks_) checks_->flush_checks();
  mark_rows(std::move(shown_keys), pending_rows);
  const Schema& schema = local_table_->schema;
  ValueCursor cursor =
      open_value_cursor(schema, rows.size(), [&](const ColumnSchema& column, size_t row) {
        return view_value((*rows[row])[&column - schema.columns.data()]);
      });
  RETURN_IF_ERROR(executor_.consume_blocks(cursor));
  return true;
}

Result<std::optional<ColumnBatch>> PendingScan::read_batch() {
  while (!has_ended_ && can_outlive_operations()) {
    ASSIGN_OR_RETURN(std::optional<ColumnBatch> batch, compute_batch());
    if (batch) computed_batches_.push_back(*std::move(batch));
  }
  if (computed_batches_.empty()) return compute_batch();
  ColumnBatch batch = std::move(computed_batches_.front());
  computed_batches_.pop_front();
  return batch;
}

Result<std::optional<ColumnBatch>> PendingScan::compute_batch() {
  while (!has_ended_) {
    pg_call([] { CHECK_FOR_INTERRUPTS(); });
    ASSIGN_OR_RETURN(bool has_rows, consume_stored_rows());
    if (!has_rows) {
      ASSIGN_OR_RETURN(has_rows, consume_written_rows());
    }
    if (has_rows && !is_streaming_) continue;
    RETURN_IF_ERROR(merger_.add_partial_result(executor_.take_partial_result()));
    has_ended_ = !has_rows || merger_.is_limit_reached();
    ASSIGN_OR_RETURN(ColumnBatch batch, merger_.take_result());
    if (batch.row_count > 0) return batch;
  }
  return std::nullopt;
}

}  // namespace nyala
