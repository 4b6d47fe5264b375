#include "gateway/write/executor/statement_writes.h"

#include <algorithm>
#include <numeric>

#include "common/data/hidden_key.h"
#include "common/data/row_program.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/table_cache.h"
#include "gateway/context/query_context.h"
#include "gateway/transaction/buffer/column_rows.h"
#include "gateway/transaction/buffer/pending_rows.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/range_coverage.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/transaction/write_errors.h"
#include "gateway/write/executor/scanned_rows.h"
#include "gateway/write/pipeline/pipelined_writes.h"

namespace nyala {
namespace {

constexpr size_t kMaxBatchRows = 32768;
constexpr size_t kMaxBatchBytes = 4 << 20;

/// Returns the outcomes that the command tag counts.
OutcomeSet get_applied_outcomes(OperationKind kind) {
  if (kind == OperationKind::kInsert) return {RowOutcome::kInserted};
  return {RowOutcome::kInserted, RowOutcome::kUpdated, RowOutcome::kDeleted};
}

OutcomeSet get_skipped_outcomes(OperationKind kind) {
  if (kind == OperationKind::kInsert) return {RowOutcome::kDuplicateKey, RowOutcome::kSkipped};
  return {RowOutcome::kSkipped, RowOutcome::kNotFound};
}

MarkIntent get_mark_intent(OperationKind kind) {
  if (kind == OperationKind::kInsert) return MarkIntent::kNone;
  return kind == OperationKind::kDelete ? MarkIntent::kDelete : MarkIntent::kUpdate;
}

/// True if the outcome for an existing row can depend on its values, other than by an overflow.
bool has_condition(const Schema& schema, const WriteSpec& spec) {
  const auto is_guard = [&](const Assignment& assignment) {
    return assignment.guard != VersionGuard::kNone || assignment.column == schema.version_column;
  };
  if (std::ranges::any_of(spec.assignments, is_guard)) return true;
  if (spec.program.empty()) return false;
  const auto program = get_or_throw(decode_row_program(spec.program));
  return !program->conditions.empty() || !program->checks.empty() ||
         std::ranges::contains(program->assignments, schema.version_column,
                               &ComputedColumn::column);
}

/// Also true if a stored value can be a divisor of zero, which a success then rules out.
bool depends_on_values(const Schema& schema, const WriteSpec& spec) {
  return has_condition(schema, spec) ||
         (!spec.program.empty() &&
          std::ranges::contains(get_or_throw(decode_row_program(spec.program))->possible_failures,
                                RowOutcome::kDivisionByZero));
}

bool is_always_applied(const Schema& schema, const WriteBatch& batch) {
  std::vector<uint32_t> rows(batch.rows.row_count);
  std::iota(rows.begin(), rows.end(), 0);
  std::string encoded;
  OperationEncoder(batch).append_run(encoded, rows);
  OperationReader reader;
  reader.reset_input(encoded);
  reader.advance_run();
  return get_applied_outcomes(batch.spec.kind).has_all(find_possible_outcomes(schema, reader));
}

/// Returns a version of `table` that has every range of the keys of `rows`. The tablets confirm it,
/// so the masters are needed only if the table has changed.
TableHandle confirm_ranges(const TableHandle& table, const ColumnBatch& rows) {
  const Schema& schema = table->schema;
  std::vector<std::string> keys = encode_keys(rows, schema.key_columns.size());
  std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());
  ScanPlan plan{.keys = std::move(keys), .limit = 1};
  get_or_throw(get_backend_client().collect_rows(table, std::move(plan), {}));
  return get_backend_client().get_async_client().get_newest_table(table);
}

}  // namespace

WriteSpec make_insert_spec(const Schema& schema) {
  WriteSpec spec{.kind = OperationKind::kInsert};
  for (const ColumnSchema& column : schema.columns) {
    if (!schema.is_key_column(column.id)) spec.assignments.push_back({.column = column.id});
  }
  return spec;
}

BatchBuilder::BatchBuilder(const Schema& schema, WriteSpec spec, ChunkOptions options)
    : batch{.spec = std::move(spec)}, options(options) {
  std::vector<Column>& columns = batch.rows.columns;
  columns.reserve(schema.key_columns.size() + batch.spec.get_value_count());
  for (const ColumnId id : schema.key_columns) columns.emplace_back(schema.find_column(id)->type);
  for (const Assignment& assignment : batch.spec.assignments) {
    columns.emplace_back(schema.find_column(assignment.column)->type);
  }
  for (const Type type : batch.spec.parameter_types) columns.emplace_back(type);
}

void BatchBuilder::append_row(std::span<const ValueView> values) {
  Column* column = batch.rows.columns.data();
  for (const ValueView& value : values) {
    if (const auto* integer = std::get_if<int64_t>(&value)) {
      column->append_int64(*integer);
    } else if (const auto* bytes = std::get_if<std::string_view>(&value)) {
      column->append_bytes(*bytes);
      size_bytes += bytes->size();
    } else {
      column->append_value(value);
    }
    ++column;
  }
  size_bytes += values.size() * sizeof(int64_t);
  ++batch.rows.row_count;
}

bool BatchBuilder::is_full() const {
  return batch.rows.row_count >= kMaxBatchRows || size_bytes >= kMaxBatchBytes;
}

StatementWrites::StatementWrites(Relation relation, bool is_immediate, EState* shared_executor)
    : StatementWrites(relation, is_immediate, shared_executor,
                      {.command_id = pg_call([] { return GetCurrentCommandId(true); }),
                       .subtransaction_id = GetCurrentSubTransactionId()},
                      GetUserId()) {}

StatementWrites::StatementWrites(Relation relation, WriteOrigin origin, Oid user_id,
                                 bool is_immediate)
    : StatementWrites(relation, is_immediate, nullptr, origin, user_id) {}

StatementWrites::StatementWrites(Relation relation, bool is_immediate, EState* shared_executor,
                                 WriteOrigin origin, Oid user_id)
    : relation_(relation),
      local_table_(get_relation_table(relation)),
      table_(open_table_for_write(relation)),
      is_immediate_(is_immediate),
      origin_(origin),
      user_id_(user_id),
      own_operations_(shared_executor != nullptr
                          ? get_query_context(shared_executor).operations.get_state()
                          : unshared_operations_) {
  // This makes the statements that call this one buffer their rows.
  get_transaction().report_table_use(relation, origin_.command_id);
  const WriteBuffer& buffer = get_transaction().get_writes();
  first_operation_ = shared_executor != nullptr
                         ? buffer.count_operations_before(shared_executor->es_snapshot->curcid)
                         : buffer.get_operation_count();
  if (table_ != nullptr)
    get_transaction().get_writes().set_stored_table(RelationGetRelid(relation), table_);
}

bool StatementWrites::has_nested_operations() const {
  return get_transaction().get_writes().get_operation_count() !=
         first_operation_ + own_operations_.operation_count;
}

bool StatementWrites::is_written_by_function(std::string_view key,
                                             OperationIndex first_operation) const {
  if (!has_nested_operations()) return false;
  WriteBuffer& buffer = get_transaction().get_writes();
  bool is_nested = false;
  for (auto operation = buffer.find_last_operation(RelationGetRelid(relation_), key,
                                                   buffer.get_operation_count());
       operation && *operation >= first_operation;
       operation = buffer.find_previous_operation(*operation)) {
    const WriteChunk& chunk = buffer.find_chunk(*operation);
    if (!chunk.options.is_lock_only) {
      is_nested = !std::ranges::binary_search(own_operations_.chunks, chunk.first_operation);
    }
  }
  return is_nested;
}

void StatementWrites::report_read(CommandId command_id, Timestamp timestamp, bool is_self_read) {
  if (command_id > origin_.command_id) {
    has_nested_read_ = true;
  } else {
    source_timestamp_ = std::min(source_timestamp_, timestamp);
    has_self_read_ |= is_self_read && are_row_locks_checked();
  }
}

void StatementWrites::check_range_partitions(WriteBatch& batch) {
  const Oid relation_id = RelationGetRelid(relation_);
  const PendingDdl& ddl = get_transaction().get_ddl();
  const PendingDefinition pending = ddl.get_definition(relation_id);
  // A truncated table keeps its ranges.
  TableHandle stored = table_ != nullptr ? table_ : open_stored_table(relation_id);
  const std::optional<uint32_t> key_index =
      stored != nullptr ? stored->partition_schema.range_key_index : pending.range_key_index;
  if (!key_index) return;
  const ColumnBatch& rows = batch.rows;
  const auto find_rows = [&] {
    return pending.is_changed
               ? find_rows_in_ranges(ddl.list_ranges(relation_id, stored.get()), *key_index, rows)
               : find_rows_in_ranges(view_ranges(*stored), *key_index, rows);
  };
  if (find_rows().size() == rows.row_count) return;
  const bool may_insert = batch.spec.kind <= OperationKind::kUpsert;
  if (stored != nullptr) {
    stored = may_insert ? get_or_throw(fetch_table(stored->id, get_commit_timeout()))
                        : confirm_ranges(stored, rows);
  }
  if (table_ != nullptr) table_ = stored;
  const std::vector<uint32_t> found_rows = find_rows();
  if (found_rows.size() < rows.row_count && may_insert) {
    throw make_missing_range_error(relation_);
  }
  batch.rows = select_rows(rows, found_rows);
}

void StatementWrites::validate_rows(WriteBatch& batch) {
  // Only the range column of a table without a primary key can lack a NOT NULL constraint.
  if (batch.rows.columns[get_schema().key_columns.size() - 1].has_nulls()) {
    throw make_missing_range_error(relation_);
  }
  get_or_throw(validate_write_batch(get_schema(), batch));
  check_range_partitions(batch);
}

bool StatementWrites::is_prediction_needed(const WriteBatch& batch) const {
  const WriteSpec& spec = batch.spec;
  if (!is_immediate_ && !spec.program.empty()) return !is_always_applied(get_schema(), batch);
  return !is_immediate_ &&
         (spec.kind != OperationKind::kUpsert || has_condition(get_schema(), spec));
}

void StatementWrites::check_distinct_keys(std::span<const std::string> keys) {
  constexpr size_t kPrefetchDistance = 8;
  for (size_t row = 0; row < keys.size(); ++row) {
    if (row + kPrefetchDistance < keys.size())
      inserted_keys_.prefetch_key(keys[row + kPrefetchDistance]);
    if (inserted_keys_.insert_key(keys[row], 0)++ != 0) {
      throw make_row_error(relation_, RowOutcome::kDuplicateKey, keys[row], std::nullopt, user_id_);
    }
  }
}

void StatementWrites::check_replaced_rows(const ColumnBatch& rows) {
  const std::optional<Snapshot> snapshot =
      table_ != nullptr ? get_transaction_snapshot() : std::nullopt;
  if (!snapshot) return;
  WriteBuffer& buffer = get_transaction().get_writes();
  RowChecks checks = create_checks({});
  for (const std::string& key : encode_keys(rows, get_schema().key_columns.size())) {
    // The transaction's first write of a key has checked it.
    if (!buffer.find_last_operation(RelationGetRelid(relation_), key, buffer.get_operation_count()))
      checks.check_version(key, snapshot->timestamp);
  }
  checks.flush_checks();
}

std::vector<bool> StatementWrites::compare_versions(const WriteBatch& batch) {
  const Schema& schema = get_schema();
  // Otherwise another write may have followed this object's, and only the buffer has both.
  const bool skips_own_operations =
      &own_operations_ == &unshared_operations_ && !has_nested_operations();
  if (!skips_own_operations) written_versions_.clear_keys();
  const std::vector<std::string> keys = encode_keys(batch.rows, schema.key_columns.size());
  RowRequest request{.operation_limit = skips_own_operations
                                            ? first_operation_
                                            : get_transaction().get_writes().get_operation_count(),
                     .accepts_stale_rows = true};
  for (const std::string& key : keys) {
    if (!written_versions_.find_key(key)) request.keys.push_back(key);
  }
  const auto pending_rows = read_pending_rows(relation_, std::move(request));

  const std::vector<Assignment>& assignments = batch.spec.assignments;
  const size_t assignment_index =
      std::ranges::find(assignments, schema.version_column, &Assignment::column) -
      assignments.begin();
  const Column& versions = batch.rows.columns[schema.key_columns.size() + assignment_index];
  std::vector<bool> is_row_current(keys.size(), true);
  for (size_t row = 0; row < keys.size(); ++row) {
    const int64_t version = versions.get_int64(row);
    if (const std::optional<uint64_t> written_version = written_versions_.find_key(keys[row])) {
      is_row_current[row] = version >= static_cast<int64_t>(*written_version);
    } else if (const auto pending = pending_rows.find(keys[row]); pending != pending_rows.end()) {
      is_row_current[row] = !is_outdated_version(schema, pending->second, version);
    }
    if (is_row_current[row])
      written_versions_.insert_key(keys[row], 0) = static_cast<uint64_t>(version);
  }
  return is_row_current;
}

bool StatementWrites::is_duplicate_of_conflict(const std::string& key, Timestamp read_timestamp) {
  GatewayTransaction& transaction = get_transaction();
  if (scan_timestamp_ &&
      (transaction.must_retry() || find_existing_keys(table_, {key}, scan_timestamp_).empty())) {
    return true;
  }
  RowLocks& locks = transaction.get_row_locks();
  if (!are_row_locks_checked() || locks.get_first_read_time() >= read_timestamp ||
      !find_existing_keys(table_, {key}, locks.get_first_read_time()).empty()) {
    return false;
  }
  if (transaction.detect_concurrent_writes(transaction.get_writes().get_operation_count()))
    return true;
  locks.advance_first_read_time(read_timestamp);
  return false;
}

std::vector<bool> StatementWrites::predict_outcomes(BatchBuilder& builder, bool reveals_values) {
  const WriteBatch& batch = builder.batch;
  const bool is_insert = batch.spec.kind == OperationKind::kInsert;
  // The keys that a statement inserts are distinct, unless it or a function deletes one in between.
  const bool has_distinct_keys =
      is_insert && !has_nested_operations() &&
      own_operations_.key_change_counts[RelationGetRelid(relation_)] == insert_count_;
  // The buffer then needs no index of the statement's own keys.
  const bool skips_own_operations = is_insert ? has_distinct_keys
                                              : has_distinct_blind_keys_ &&
                                                    &own_operations_ == &unshared_operations_ &&
                                                    !has_nested_operations();
  RowRequest request{
      .keys = encode_keys(batch.rows, get_schema().key_columns.size()),
      .columns = list_input_columns(batch.spec),
      .operation_limit = skips_own_operations
                             ? first_operation_
                             : get_transaction().get_writes().get_operation_count(),
      .expects_absence = is_insert,
      .accepts_stale_rows = reveals_values == depends_on_values(get_schema(), batch.spec),
      .check_subtransaction_id = origin_.subtransaction_id,
      .reveals_values = reveals_values,
      .skips_existing_rows = is_insert && !builder.options.is_plain_insert,
      .intent = get_mark_intent(batch.spec.kind)};
  if (builder.options.is_plain_insert && has_distinct_keys) check_distinct_keys(request.keys);
  Timestamp& read_timestamp = builder.options.read_timestamp;
  auto pending_rows = read_rows_for_write(relation_, std::move(request), read_timestamp);
  std::vector<bool> is_row_applied(batch.rows.row_count, true);
  if (has_distinct_keys && pending_rows.empty()) return is_row_applied;

  std::string key;
  for (uint32_t row = 0; row < batch.rows.row_count; ++row) {
    key.clear();
    append_row_key(key, batch.rows, get_schema().key_columns.size(), row);
    std::optional<Error> cause;
    const RowOutcome outcome = apply_operation(get_schema(), batch, row, pending_rows[key], &cause);
    // In an attempt, the check of the skipped row fails, and reserves the keys for the next.
    if (outcome == RowOutcome::kNotFound && requires_scanned_rows() &&
        !get_transaction().is_retriable()) {
      throw make_conflict_error();
    }
    if (!builder.options.allowed_outcomes.has_outcome(outcome)) {
      if (outcome == RowOutcome::kDuplicateKey && !pending_rows[key].last_operation &&
          is_duplicate_of_conflict(key, read_timestamp)) {
        if (!get_transaction().is_retriable()) throw make_conflict_error();
        // No handler sees an error. The statement is repeated instead.
        get_transaction().require_retry();
        return std::vector(batch.rows.row_count, true);
      }
      // An overflow shows more than the existence of the row.
      if (!reveals_values && !is_insert) return predict_outcomes(builder, /*reveals_values=*/true);
      throw make_row_error(relation_, outcome, key, cause, user_id_);
    }
    is_row_applied[row] = is_applied(outcome);
    if (outcome == RowOutcome::kInserted) pending_rows[key].last_operation = first_operation_;
  }
  return is_row_applied;
}

// A skipped operation becomes its own check: the commit fails if the tablet would apply it.
void StatementWrites::remove_skipped_rows(WriteBatch& batch,
                                          const std::vector<bool>& is_row_applied) {
  std::vector<uint32_t> applied_rows;
  std::vector<uint32_t> skipped_rows;
  for (uint32_t row = 0; row < batch.rows.row_count; ++row) {
    (is_row_applied[row] ? applied_rows : skipped_rows).push_back(row);
  }
  if (skipped_rows.empty()) return;
  if (table_ != nullptr && is_atomic_commit_enabled()) {
    WriteBatch skipped{batch.spec, select_rows(batch.rows, skipped_rows)};
    const OutcomeSet outcomes = get_skipped_outcomes(batch.spec.kind);
    if (batch.spec.kind == OperationKind::kUpsert) {
      append_operations(std::move(skipped),
                        {.allowed_outcomes = outcomes, .is_predicted = true, .is_lock_only = true});
    } else {
      append_checks(std::move(skipped), outcomes);
    }
  }
  batch.rows = select_rows(batch.rows, applied_rows);
}

bool StatementWrites::requires_scanned_rows() const {
  return scan_timestamp_ && can_move_rows(get_schema()) && is_atomic_commit_enabled();
}

void StatementWrites::restrict_to_scanned_rows(
    WriteBatch batch, OutcomeSet allowed_outcomes,
    absl::FunctionRef<void(WriteBatch, OutcomeSet)> append_rows) {
  if (scan_timestamp_ && table_ != nullptr && batch.spec.kind != OperationKind::kInsert) {
    const Oid relation_id = RelationGetRelid(relation_);
    if (has_nested_operations() ||
        get_transaction().get_writes().has_operations(relation_id, first_operation_)) {
      append_rows(extract_written_rows(relation_id, get_schema(), batch), allowed_outcomes);
    }
    batch.spec.inserted_by = scan_timestamp_;
    if (requires_scanned_rows()) allowed_outcomes = require_existing_row(allowed_outcomes);
  }
  append_rows(std::move(batch), allowed_outcomes);
}

void StatementWrites::append_operations(WriteBatch batch, ChunkOptions options) {
  restrict_to_scanned_rows(std::move(batch), options.allowed_outcomes,
                           [&](WriteBatch part, OutcomeSet allowed_outcomes) {
                             options.allowed_outcomes = allowed_outcomes;
                             append_chunk(std::move(part), options);
                           });
}

void StatementWrites::append_chunk(WriteBatch batch, ChunkOptions options) {
  const size_t row_count = batch.rows.row_count;
  if (row_count == 0) return;
  if (batch.spec.kind == OperationKind::kInsert) insert_count_ += row_count;
  if (batch.spec.kind != OperationKind::kUpdate)
    own_operations_.key_change_counts[RelationGetRelid(relation_)] += row_count;
  options.has_stored_table = table_ != nullptr;
  if (table_ != nullptr && !is_immediate_ && !get_transaction().is_retriable() &&
      is_atomic_commit_enabled() &&
      (batch.spec.kind != OperationKind::kInsert || !has_hidden_key(get_schema()))) {
    batch.spec.mark =
        get_transaction().get_marks().make_check(table_, batch.rows, options.is_predicted);
  }
  WriteBuffer& buffer = get_transaction().get_writes();
  own_operations_.chunks.push_back(buffer.get_operation_count());
  buffer.append_chunk(RelationGetRelid(relation_), std::move(batch), options, origin_);
  own_operations_.operation_count += row_count;
}

void StatementWrites::append_checks(WriteBatch batch, OutcomeSet allowed_outcomes) {
  const auto append_check = [&](WriteBatch part, OutcomeSet outcomes) {
    if (part.rows.row_count == 0) return;
    WriteBuffer& buffer = get_transaction().get_writes();
    WriteChunk& check =
        buffer.append_check(RelationGetRelid(relation_), ChunkRole::kStatementCheck,
                            std::move(part), outcomes, buffer.get_operation_count());
    check.subtransaction_id = origin_.subtransaction_id;
  };
  if (!requires_scanned_rows()) return append_check(std::move(batch), allowed_outcomes);
  restrict_to_scanned_rows(std::move(batch), allowed_outcomes, append_check);
}

void StatementWrites::resolve_earlier_statements() {
  if (!get_transaction().has_deferred_writes()) return;
  pg_call(resolve_pipelined_writes);
  first_operation_ = get_transaction().get_writes().get_operation_count();
}

void StatementWrites::buffer_blind_rows(BatchBuilder& builder, bool can_defer) {
  if (builder.batch.rows.row_count == 0) return;
  BatchBuilder full = std::exchange(builder, {get_schema(), builder.batch.spec, builder.options});
  const OperationKind kind = full.batch.spec.kind;
  if (kind == OperationKind::kInsert && !full.options.is_plain_insert) {
    full.options.allowed_outcomes.add_outcome(RowOutcome::kDuplicateKey);
  }
  validate_rows(full.batch);
  if (full.options.is_replacing_insert) check_replaced_rows(full.batch.rows);
  bool needs_prediction = false;
  if (kind == OperationKind::kInsert && has_hidden_key(get_schema())) {
    // Generated keys are new. With both outcomes allowed, the tablets need not check or lock them.
    full.options.allowed_outcomes = {RowOutcome::kInserted, RowOutcome::kDuplicateKey};
  } else {
    needs_prediction = full.options.is_predicted ||
                       (!full.options.is_replacing_insert && is_prediction_needed(full.batch));
  }
  if (can_defer && full.batch.rows.row_count > 0 && own_operations_.operation_count == 0) {
    if (const std::optional<uint64_t> row_count = defer_statement(*this, full, needs_prediction)) {
      row_count_ += *row_count;
      return;
    }
  }
  resolve_earlier_statements();
  buffer_validated_rows(std::move(full), needs_prediction);
}

std::vector<bool> StatementWrites::buffer_validated_rows(BatchBuilder rows, bool needs_prediction) {
  std::vector<bool> is_row_applied(rows.batch.rows.row_count, true);
  if (needs_prediction) {
    is_row_applied = predict_outcomes(rows, depends_on_values(get_schema(), rows.batch.spec));
    remove_skipped_rows(rows.batch, is_row_applied);
    rows.options.is_predicted = true;
    rows.options.has_condition = has_condition(get_schema(), rows.batch.spec);
    if (is_atomic_commit_enabled()) {
      rows.options.allowed_outcomes = get_applied_outcomes(rows.batch.spec.kind);
    }
  } else if (rows.options.is_replacing_insert && !is_immediate_) {
    is_row_applied = compare_versions(rows.batch);
  }
  row_count_ += std::ranges::count(is_row_applied, true);
  append_operations(std::move(rows.batch), rows.options);
  return is_row_applied;
}

void StatementWrites::buffer_evaluated_rows(BatchBuilder& builder, Timestamp read_timestamp) {
  if (builder.batch.rows.row_count == 0) return;
  WriteBatch batch = std::exchange(builder, {get_schema(), builder.batch.spec, {}}).batch;
  validate_rows(batch);
  row_count_ += batch.rows.row_count;
  batch.spec.is_rewrite =
      batch.spec.kind == OperationKind::kUpdate && batch.spec.assignments.empty();
  const OutcomeSet outcomes = get_applied_outcomes(batch.spec.kind);
  append_operations(std::move(batch), {.read_timestamp = read_timestamp,
                                       .allowed_outcomes = outcomes,
                                       .is_predicted = true,
                                       .is_evaluated = true});
}

void StatementWrites::buffer_locked_rows(BatchBuilder& builder) {
  if (builder.batch.rows.row_count == 0) return;
  WriteBatch batch = std::exchange(builder, {get_schema(), builder.batch.spec, {}}).batch;
  // No query follows an immediate statement.
  if (is_immediate_ || table_ == nullptr || !are_row_locks_checked()) return;
  append_operations(
      std::move(batch),
      {.allowed_outcomes = {RowOutcome::kSkipped}, .is_predicted = true, .is_lock_only = true});
}

RowChecks StatementWrites::create_checks(std::span<const ColumnId> columns) {
  return {get_schema(), table_, columns, [this](WriteBatch batch, OutcomeSet allowed_outcomes) {
            check_range_partitions(batch);
            append_checks(std::move(batch), allowed_outcomes);
          }};
}

}  // namespace nyala
