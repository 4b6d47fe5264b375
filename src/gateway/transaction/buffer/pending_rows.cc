#include "gateway/transaction/buffer/pending_rows.h"

#include <absl/functional/function_ref.h>

#include <algorithm>
#include <cmath>

#include "client/tombstones.h"
#include "common/data/key_encoding.h"
#include "exec/expression/row_evaluator.h"
#include "exec/expression_builder.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/visible_ddl.h"
#include "gateway/context/backend_context.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/table_reads.h"

namespace nyala {

struct CachedRowEvaluator {
  /// For the program that ran last.
  std::optional<RowEvaluator> evaluator;
};

namespace {

using PendingRows = absl::flat_hash_map<std::string, PendingRow>;

/// Below this, looking up the keys costs about as much as testing their interval.
constexpr size_t kMinKeysPerTablet = 64;
/// A row gets an image whenever reading it has applied this many operations.
constexpr size_t kOperationsPerImage = 16;

size_t get_column_index(const Schema& schema, ColumnId id) {
  return schema.find_column(id) - schema.columns.data();
}

bool passes_guard(VersionGuard guard, const ValueView& value, const Value& stored) {
  if (guard == VersionGuard::kNone) return true;
  if (is_null(value) || is_null(stored)) return false;
  // The key encoding has the order of SQL, NaN included.
  std::string left;
  std::string right;
  append_key_column(left, value);
  append_key_column(right, view_value(stored));
  return guard == VersionGuard::kGreater ? left > right : left >= right;
}

/// Returns nothing on overflow.
std::optional<Value> add_values(Type type, const Value& stored, const ValueView& increment) {
  if (is_null(stored) || is_null(increment)) return Value{};
  if (const auto* left = std::get_if<double>(&stored)) {
    const double right = std::get<double>(increment);
    const double sum = type.kind == TypeKind::kFloat32
                           ? static_cast<float>(*left) + static_cast<float>(right)
                           : *left + right;
    if (std::isinf(sum) && !std::isinf(*left) && !std::isinf(right)) return std::nullopt;
    return sum;
  }
  const bool is_wide = std::holds_alternative<Int128>(stored);
  Int128 sum = is_wide ? std::get<Int128>(stored) : std::get<int64_t>(stored);
  const Int128 right = is_wide ? std::get<Int128>(increment) : std::get<int64_t>(increment);
  const IntegerRange range = get_integer_range(type);
  if (__builtin_add_overflow(sum, right, &sum) || sum < range.min || sum > range.max) {
    return std::nullopt;
  }
  return is_wide ? Value(sum) : Value(static_cast<int64_t>(sum));
}

/// Returns NULL if the table has no version column.
ValueView get_version(const Schema& schema, const Row& row) {
  return schema.version_column ? view_value(row[get_column_index(schema, schema.version_column)])
                               : ValueView();
}

void delete_row(const Schema& schema, PendingRow& pending) {
  if (const ValueView version = pending.row ? get_version(schema, *pending.row) : ValueView();
      !is_null(version))
    pending.tombstone_version = std::get<int64_t>(version);
  pending.row.reset();
}

Row make_default_row(const Schema& schema) {
  Row row;
  row.reserve(schema.columns.size());
  for (const ColumnSchema& column : schema.columns) row.push_back(column.default_value);
  return row;
}

Row make_inserted_row(const Schema& schema, const WriteBatch& batch, size_t batch_row) {
  Row row = make_default_row(schema);
  auto column = batch.rows.columns.begin();
  for (const ColumnId id : schema.key_columns) {
    row[get_column_index(schema, id)] = copy_value(column++->get_value(batch_row));
  }
  for (const Assignment& assignment : batch.spec.assignments) {
    const ValueView value = column++->get_value(batch_row);
    if (assignment.sets_on_insert)
      row[get_column_index(schema, assignment.column)] = copy_value(value);
  }
  return row;
}

/// New values by the index of their column.
using RowChanges = std::vector<std::pair<size_t, Value>>;

bool lowers_version(const Schema& schema, const Row& row, const RowChanges& changes) {
  return schema.version_column && std::ranges::any_of(changes, [&](const auto& change) {
           return schema.columns[change.first].id == schema.version_column &&
                  change.second < row[change.first];
         });
}

RowEvaluator& get_evaluator(std::string_view encoded_program) {
  std::optional<RowEvaluator>& evaluator =
      get_process_context().row_evaluator.get_state().evaluator;
  auto program = get_or_throw(decode_row_program(encoded_program));
  if (!evaluator || &evaluator->get_program() != program.get())
    evaluator.emplace(std::move(program));
  return *evaluator;
}

/// `failure` is that of an increment, which a tablet finds after the program's assignments.
RowOutcome run_program(const Schema& schema, const WriteBatch& batch, size_t batch_row,
                       const Row& row, std::optional<RowOutcome> failure, RowChanges& changes,
                       std::optional<Error>* cause) {
  RowEvaluator& evaluator = get_evaluator(batch.spec.program);
  const DecodedProgram& program = evaluator.get_program();
  std::vector<ValueView> values;
  for (const Column& column : std::span(batch.rows.columns).last(batch.spec.get_value_count())) {
    values.push_back(column.get_value(batch_row));
  }
  const auto read_stored = [&](size_t index) {
    return view_value(row[get_column_index(schema, program.stored_columns[index])]);
  };
  std::vector<ValueView> results(program.assignments.size());
  RowOutcome outcome = evaluator.compute_row({values.data(), read_stored}, results.data());
  for (size_t index = 0; index < results.size() && outcome == RowOutcome::kUpdated; ++index) {
    const size_t column_index = get_column_index(schema, program.assignments[index].column);
    if (is_null(results[index]) && !schema.columns[column_index].is_nullable)
      return RowOutcome::kNullViolation;
    changes.emplace_back(column_index, copy_value(results[index]));
  }
  if (outcome == RowOutcome::kUpdated) {
    if (!failure && lowers_version(schema, row, changes)) failure = RowOutcome::kSkipped;
    outcome = failure ? *failure : evaluator.check_row({values.data(), read_stored});
  }
  if (cause != nullptr) *cause = evaluator.take_error();
  return outcome;
}

RowOutcome update_row(const Schema& schema, const WriteBatch& batch, size_t batch_row, Row& row,
                      std::optional<Error>* cause) {
  RowChanges changes;
  std::optional<RowOutcome> failure;
  auto column = batch.rows.columns.begin() + schema.key_columns.size();
  for (const Assignment& assignment : batch.spec.assignments) {
    const size_t index = get_column_index(schema, assignment.column);
    const ValueView value = column++->get_value(batch_row);
    if (assignment.guard == VersionGuard::kUnchanged) {
      if (!is_identical_value(value, view_value(row[index]))) return RowOutcome::kConflict;
    } else if (!passes_guard(assignment.guard, value, row[index])) {
      return RowOutcome::kSkipped;
    }
    if (assignment.update_action == UpdateAction::kSet) {
      changes.emplace_back(index, copy_value(value));
    } else if (assignment.update_action == UpdateAction::kIncrement) {
      std::optional<Value> sum = add_values(schema.columns[index].type, row[index], value);
      if (!sum) failure = RowOutcome::kOverflow;
      changes.emplace_back(index, std::move(sum).value_or(Value{}));
    }
  }
  if (!failure && lowers_version(schema, row, changes)) failure = RowOutcome::kSkipped;
  const RowOutcome outcome = batch.spec.program.empty() ? failure.value_or(RowOutcome::kUpdated)
                                                        : run_program(schema, batch, batch_row, row,
                                                                      failure, changes, cause);
  if (outcome != RowOutcome::kUpdated) return outcome;
  for (auto& [index, value] : changes) row[index] = std::move(value);
  return RowOutcome::kUpdated;
}

ScanResult collect_stored_rows(const TableHandle& table, ScanPlan plan,
                               const std::optional<Snapshot>& snapshot) {
  Result<ScanResult> result =
      get_backend_client().collect_rows(table, std::move(plan), {.snapshot = snapshot});
  if (!result && snapshot)
    throw_error(explain_replaced_table(table, snapshot->timestamp, result.error()));
  if (result) check_read_catalog(result->timestamp);
  return get_or_throw(std::move(result));
}

/// Returns a stored row whose first key column is between those of the least and the greatest key.
ScanResult probe_key_interval(const TableHandle& table, const RowRequest& request) {
  const ColumnSchema& column = *table->schema.find_column(table->schema.key_columns.front());
  const auto make_bound = [&](ExpressionKind comparison, std::string_view key) {
    const PhysicalType type = get_physical_type(column.type);
    std::string scratch;
    return make_comparison(
        comparison, make_column_reference(column),
        copy_value(decode_key_column(split_key_column(key, type), type, scratch)));
  };
  ScanPlan plan{
      .filter = make_predicate(ExpressionKind::kAnd,
                               {make_bound(ExpressionKind::kGreaterOrEqual, request.keys.front()),
                                make_bound(ExpressionKind::kLessOrEqual, request.keys.back())}),
      .limit = 1};
  return collect_stored_rows(table, std::move(plan), request.snapshot);
}

/// Adds the stored rows to `rows`, and returns their timestamp, or zero if no tablet was read.
Timestamp read_stored_rows(const TableHandle& table, const Schema& schema, RowRequest request,
                           PendingRows& rows) {
  // A load of ascending keys, or into an empty table, then costs one seek per tablet.
  if (request.expects_absence && request.keys.size() >= kMinKeysPerTablet * table->tablets.size()) {
    const ScanResult probe = probe_key_interval(table, request);
    if (probe.batches.empty()) return probe.timestamp;
  }
  ScanPlan plan{.keys = std::move(request.keys)};
  for (const ColumnId id : schema.key_columns) {
    plan.projections.push_back(make_column_reference(*schema.find_column(id)));
  }
  for (const ColumnId id : request.columns) {
    // A column that this transaction added has its default.
    if (!schema.is_key_column(id) && table->schema.find_column(id) != nullptr) {
      plan.projections.push_back(make_column_reference(*schema.find_column(id)));
    }
  }
  std::vector<size_t> column_indexes;
  for (const Expression& projection : plan.projections) {
    column_indexes.push_back(get_column_index(schema, projection.column));
  }
  const ScanResult result = collect_stored_rows(table, std::move(plan), request.snapshot);
  if (request.announced_key_bits != nullptr)
    *request.announced_key_bits = result.announced_key_bits;
  const Row default_row = make_default_row(schema);
  size_t row_count = 0;
  for (const ColumnBatch& batch : result.batches) row_count += batch.row_count;
  rows.reserve(row_count);
  for (const ColumnBatch& batch : result.batches) {
    for (size_t batch_row = 0; batch_row < batch.row_count; ++batch_row) {
      std::string key;
      append_row_key(key, batch, schema.key_columns.size(), batch_row);
      PendingRow& pending = rows[std::move(key)];
      pending.row = default_row;
      for (size_t index = 0; index < column_indexes.size(); ++index) {
        (*pending.row)[column_indexes[index]] =
            copy_value(batch.columns[index].get_value(batch_row));
      }
    }
  }
  return result.timestamp;
}

/// Adds the tombstones of those `keys` that are not in `rows`.
void read_tombstones(const TableHandle& table, std::vector<std::string> keys, Timestamp timestamp,
                     PendingRows& rows) {
  std::erase_if(keys, [&](const std::string& key) { return rows.contains(key); });
  if (keys.empty() || !timestamp) return;
  const Schema& schema = table->schema;
  ScanPlan plan = get_or_throw(make_projection_plan(schema, list_tombstone_columns(schema)));
  plan.keys = std::move(keys);
  const Result<ScanResult> result = get_backend_client().collect_rows(
      table, std::move(plan), {.snapshot = Snapshot{timestamp}, .changes = kAllTombstones});
  if (!result) throw_error(explain_replaced_table(table, timestamp, result.error()));
  const size_t key_column_count = schema.key_columns.size();
  for (const ColumnBatch& batch : result->batches) {
    for (size_t row = 0; row < batch.row_count; ++row) {
      std::string key;
      append_row_key(key, batch, key_column_count, row);
      rows[key].tombstone_version = batch.columns[key_column_count].get_int64(row);
    }
  }
}

/// The buffered operations on one row that remain to be applied.
struct RowHistory {
  std::string key;
  /// Newest first.
  std::vector<OperationIndex> operations;
  /// The newest operation that is not listed, and its image if the search stopped at one.
  std::optional<OperationIndex> previous_operation;
  const RowImage* image = nullptr;
  /// Set if the result gets an image.
  std::optional<RowImage> new_image;
};

/// Columns can be added after an image, and a rollback can remove them again.
bool has_columns(const RowImage& image, const Schema& schema) {
  return image.schema.get() == &schema;
}

/// Lists earlier operations, until one has an image that `is_usable` accepts.
void extend_history(RowHistory& history, absl::FunctionRef<bool(const RowImage&)> is_usable) {
  WriteBuffer& buffer = get_transaction().get_writes();
  for (std::optional<OperationIndex>& operation = history.previous_operation; operation;
       operation = buffer.find_previous_operation(*operation)) {
    history.image = buffer.get_row_images().find_image(*operation);
    if (history.image != nullptr && is_usable(*history.image)) return;
    history.operations.push_back(*operation);
  }
  history.image = nullptr;
}

/// Returns the histories of the requested keys that have operations, and removes from `request` the
/// keys whose stored row is not needed.
std::vector<RowHistory> list_histories(Oid relation_id, const Schema& schema, RowRequest& request) {
  WriteBuffer& buffer = get_transaction().get_writes();
  std::vector<RowHistory> histories;
  if (!buffer.has_operations(relation_id, request.operation_limit)) return histories;
  std::erase_if(request.keys, [&](const std::string& key) {
    const auto operation = buffer.find_last_operation(relation_id, key, request.operation_limit);
    if (!operation) return false;
    RowHistory& history = histories.emplace_back(key, std::vector<OperationIndex>(), operation);
    extend_history(history, [&](const RowImage& image) { return has_columns(image, schema); });
    return history.image != nullptr && request.accepts_stale_rows;
  });
  return histories;
}

void apply_buffered_operation(const Schema& schema, OperationIndex operation, PendingRow& pending) {
  WriteBuffer& buffer = get_transaction().get_writes();
  const WriteChunk& chunk = buffer.find_chunk(operation);
  if (chunk.options.is_lock_only) return;
  // Without nyala.atomic_commit, the commit does not require the predicted outcome.
  const bool is_required = !chunk.options.allowed_outcomes.has_outcome(RowOutcome::kSkipped);
  const bool is_insert = chunk.kind == OperationKind::kInsert;
  const bool is_required_delete = is_required && chunk.kind == OperationKind::kDelete;
  // If another client's write keeps these from applying, the commit fails. Until then they do
  // apply.
  if (is_required_delete) delete_row(schema, pending);
  if (is_insert) {
    pending.row.reset();
    // An insert without a prediction has not been compared with the tombstone yet.
    if (chunk.options.is_predicted) pending.tombstone_version.reset();
  }
  const RowOutcome outcome = is_required_delete
                                 ? RowOutcome::kDeleted
                                 : apply_operation(schema, *buffer.load_batch(chunk),
                                                   operation - chunk.first_operation, pending);
  if (is_applied(outcome)) pending.last_operation = operation;
  pending.has_conflict |= is_required && !is_applied(outcome);
  pending.is_determined |= is_required && (is_insert || is_required_delete);
}

/// Turns the stored rows in `rows` into the rows that the transaction sees. Returns the least of
/// `read_timestamp`, which is that of `rows`, and those of the stale images that it used.
Timestamp apply_histories(const std::shared_ptr<const Schema>& shared_schema,
                          std::span<RowHistory> histories, bool accepts_stale_rows,
                          Timestamp read_timestamp, PendingRows& rows) {
  const Schema& schema = *shared_schema;
  Timestamp least_timestamp = read_timestamp;
  std::vector<std::pair<OperationIndex, const std::string*>> operations;
  for (RowHistory& history : histories) {
    PendingRow& pending = rows[history.key];
    extend_history(history, [&](const RowImage& image) {
      return has_columns(image, schema) &&
             (accepts_stale_rows || (is_same_row(image.stored_row, pending.row) &&
                                     image.stored_tombstone_version == pending.tombstone_version));
    });
    const bool is_stale = accepts_stale_rows && history.image != nullptr;
    const Timestamp row_timestamp = is_stale ? history.image->read_timestamp : read_timestamp;
    least_timestamp = std::min(least_timestamp, row_timestamp);
    if (history.operations.size() >= kOperationsPerImage) {
      history.new_image.emplace(
          is_stale ? history.image->stored_row : pending.row,
          is_stale ? history.image->stored_tombstone_version : pending.tombstone_version,
          row_timestamp, shared_schema);
    }
    if (history.image != nullptr) pending = history.image->result;
    for (const OperationIndex index : history.operations)
      operations.emplace_back(index, &history.key);
  }
  // In buffer order, each spilled chunk is read once.
  std::ranges::sort(operations);
  for (const auto& [index, key] : operations) apply_buffered_operation(schema, index, rows[*key]);
  for (RowHistory& history : histories) {
    if (!history.new_image) continue;
    history.new_image->result = rows[history.key];
    get_transaction().get_writes().get_row_images().add_image(history.operations.front(),
                                                              *std::move(history.new_image));
  }
  return least_timestamp;
}

/// The marks of a blind update only reject deletions and order it among updates that read values.
/// Both are announced, so it marks its keys only if the read reports one of them.
PendingRows read_rows_for_blind_update(Relation relation, const TableHandle& table,
                                       RowRequest request, Timestamp& read_timestamp) {
  StatementMarks& marks = get_transaction().get_marks();
  const Oid relation_id = RelationGetRelid(relation);
  uint64_t announced_key_bits = 0;
  request.announced_key_bits = &announced_key_bits;
  const auto is_announced = [&](const std::string& key) {
    return (announced_key_bits & get_key_bit(key)) != 0;
  };
  for (bool needs_marks = marks.expects_intents(relation_id);; needs_marks = true) {
    if (needs_marks)
      marks.mark_keys(relation_id, table, request.keys, MarkAction::kMarkExistence,
                      MarkIntent::kNone);
    PendingRows rows = read_pending_rows(relation, request, &read_timestamp);
    const bool has_intents =
        announced_key_bits != 0 && std::ranges::any_of(request.keys, is_announced);
    marks.record_intents(relation_id, has_intents);
    if (has_intents && !needs_marks) continue;
    if (read_timestamp != kMaxTimestamp) marks.record_snapshot(read_timestamp);
    return rows;
  }
}

}  // namespace

RowOutcome apply_operation(const Schema& schema, const WriteBatch& batch, size_t batch_row,
                           PendingRow& pending, std::optional<Error>* cause) {
  std::optional<Row>& row = pending.row;
  const OperationKind kind = batch.spec.kind;
  if (!row) {
    if (kind == OperationKind::kDelete && schema.version_column &&
        std::ranges::equal(batch.spec.assignments, std::array{Assignment{schema.version_column}})) {
      // Only copy_tombstones buffers such a deletion, as the first operation of its key.
      pending.tombstone_version = batch.rows.columns.back().get_int64(batch_row);
      return RowOutcome::kDeleted;
    }
    if (kind == OperationKind::kUpdate || kind == OperationKind::kDelete)
      return RowOutcome::kNotFound;
    Row inserted_row = make_inserted_row(schema, batch, batch_row);
    if (is_outdated_version(schema, pending, get_version(schema, inserted_row)))
      return RowOutcome::kSkipped;
    row = std::move(inserted_row);
    return RowOutcome::kInserted;
  }
  if (kind == OperationKind::kInsert) return RowOutcome::kDuplicateKey;
  const RowOutcome outcome = update_row(schema, batch, batch_row, *row, cause);
  if (kind != OperationKind::kDelete || outcome != RowOutcome::kUpdated) return outcome;
  delete_row(schema, pending);
  return RowOutcome::kDeleted;
}

bool is_outdated_version(const Schema& schema, const PendingRow& pending,
                         const ValueView& version) {
  if (is_null(version)) return false;
  return pending.row ? version < get_version(schema, *pending.row)
                     : std::get<int64_t>(version) <= pending.tombstone_version;
}

std::vector<ColumnId> list_input_columns(const WriteSpec& spec) {
  std::vector<ColumnId> columns;
  for (const Assignment& assignment : spec.assignments) {
    if (assignment.guard != VersionGuard::kNone ||
        assignment.update_action == UpdateAction::kIncrement) {
      columns.push_back(assignment.column);
    }
  }
  if (!spec.program.empty()) {
    columns.append_range(get_or_throw(decode_row_program(spec.program))->stored_columns);
  }
  return columns;
}

PendingRows read_pending_rows(Relation relation, RowRequest request, Timestamp* read_timestamp) {
  const std::shared_ptr<const RelationTable> local = get_relation_table(relation);
  const Schema& schema = local->schema;
  std::vector<std::string>& keys = request.keys;
  if (!std::ranges::is_sorted(keys)) std::ranges::sort(keys);
  keys.erase(std::ranges::unique(keys).begin(), keys.end());

  const size_t key_count = keys.size();
  std::vector<RowHistory> histories = list_histories(RelationGetRelid(relation), schema, request);
  if (!histories.empty()) {
    request.columns.clear();
    for (const ColumnSchema& column : schema.columns) request.columns.push_back(column.id);
  }

  PendingRows rows;
  const bool is_latest = !request.snapshot;
  const bool accepts_stale_rows = request.accepts_stale_rows;
  // The outcomes of a row's earlier operations already show whether it exists.
  const bool is_informative = request.reveals_values || histories.size() < key_count;
  const SubTransactionId check_subtransaction_id = request.check_subtransaction_id;
  Timestamp timestamp;
  if (const TableHandle table = open_table_for_scan(relation); table != nullptr && !keys.empty()) {
    const MarkAction action = request.deferred_mark;
    const bool reveals_values = request.reveals_values;
    auto marked_keys = action != MarkAction::kNone ? keys : std::vector<std::string>();
    auto versioned_keys = schema.version_column ? keys : std::vector<std::string>();
    if (schema.version_column && !std::ranges::contains(request.columns, schema.version_column))
      request.columns.push_back(schema.version_column);
    timestamp = read_stored_rows(table, schema, std::move(request), rows);
    const auto absent_keys = std::ranges::stable_partition(
        marked_keys, [&](const std::string& key) { return rows.contains(key); });
    StatementMarks& marks = get_transaction().get_marks();
    marks.defer_marks(RelationGetRelid(relation), table, {marked_keys.begin(), absent_keys.begin()},
                      action, RowOutcome::kSkipped, reveals_values ? timestamp : Timestamp());
    marks.defer_marks(RelationGetRelid(relation), table, absent_keys, action, RowOutcome::kNotFound,
                      {});
    read_tombstones(table, std::move(versioned_keys), timestamp, rows);
  }
  timestamp = apply_histories({local, &schema}, histories, accepts_stale_rows,
                              timestamp ? timestamp : kMaxTimestamp, rows);
  for (const RowHistory& history : histories) {
    if (is_latest && rows[history.key].has_conflict && get_transaction().is_retriable()) {
      get_transaction().require_retry(relation, history.key);
    }
  }
  if (is_informative && timestamp != kMaxTimestamp) {
    get_transaction().get_row_locks().record_checked_read(check_subtransaction_id, timestamp);
  }
  if (read_timestamp != nullptr) *read_timestamp = timestamp;
  return rows;
}

PendingRows read_rows_for_write(Relation relation, RowRequest request, Timestamp& read_timestamp) {
  GatewayTransaction& transaction = get_transaction();
  const bool reveals_values = request.reveals_values;
  const TableHandle table = open_table_for_scan(relation);
  const bool uses_marks = table != nullptr && is_atomic_commit_enabled();
  const bool is_blind_update = uses_marks && !transaction.is_retriable() && !reveals_values &&
                               request.intent == MarkIntent::kUpdate;
  if (uses_marks && !is_blind_update) {
    // Any write of an absent key changes the outcome of an insert.
    const MarkAction action = request.skips_existing_rows ? MarkAction::kMarkAbsence
                              : reveals_values || request.expects_absence
                                  ? MarkAction::kMarkValues
                                  : MarkAction::kMarkExistence;
    if (transaction.is_retriable()) {
      request.deferred_mark = action;
    } else {
      if (reveals_values) transaction.get_marks().record_read();
      transaction.get_marks().mark_keys(RelationGetRelid(relation), table, request.keys, action,
                                        request.intent);
    }
  }
  PendingRows rows =
      is_blind_update
          ? read_rows_for_blind_update(relation, table, std::move(request), read_timestamp)
          : read_pending_rows(relation, std::move(request), &read_timestamp);
  transaction.report_write_read(read_timestamp, reveals_values);
  return rows;
}

}  // namespace nyala
