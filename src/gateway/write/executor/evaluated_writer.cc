#include "gateway/write/executor/evaluated_writer.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "gateway/postgres/column_types.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/transaction/write_errors.h"

extern "C" {
#include <optimizer/optimizer.h>
}

namespace nyala {
namespace {

constexpr size_t kMaxQueuedRows = 4096;
constexpr size_t kMaxQueuedBytes = 8 << 20;

/// Compares as IS NOT DISTINCT FROM does.
bool is_same_value(const ValueView& left, const ValueView& right) {
  const auto is_nan = [](const ValueView& value) {
    return std::holds_alternative<double>(value) && std::isnan(std::get<double>(value));
  };
  return left == right || (is_nan(left) && is_nan(right));
}

std::vector<ColumnId> list_column_ids(const Bitmapset* attributes) {
  std::vector<ColumnId> ids;
  for (int attribute = -1; (attribute = bms_next_member(attributes, attribute)) >= 0;) {
    ids.push_back(get_column_id(attribute));
  }
  return ids;
}

}  // namespace

EvaluatedWriter::EvaluatedWriter(const WritePlan& plan, StatementWrites& writes, SourceRow& source,
                                 ReturningRows& returning, EState* executor,
                                 TupleDesc source_descriptor)
    : plan_(plan),
      writes_(writes),
      schema_(writes.get_schema()),
      source_(source),
      returning_(returning),
      executor_(executor),
      checks_later_writes_(plan.has_unchecked_reads && writes.allows_later_writes()),
      locked_rows_(schema_, {.kind = OperationKind::kUpdate}, {}) {
  pg_call([&] {
    initialize_expressions();
    source_slot_ = ExecInitExtraTupleSlot(executor, source_descriptor, &TTSOpsMinimalTuple);
    queue_memory_ = AllocSetContextCreateInternal(executor->es_query_cxt, "Nyala source rows",
                                                  ALLOCSET_DEFAULT_SIZES);
  });
}

void EvaluatedWriter::initialize_expressions() {
  const Relation relation = writes_.get_relation();
  context_ = GetPerTupleExprContext(executor_);
  condition_ = ExecInitQual(plan_.conditions, nullptr);
  foreach_node(TargetEntry, entry, plan_.assignments) {
    assignment_states_ = lappend(assignment_states_, ExecInitExpr(entry->expr, nullptr));
  }
  constraints_ = RowConstraints::create_for_update(relation, executor_, plan_.assignments);
  old_row_ = create_row_slot(relation, executor_);
  new_row_ = create_row_slot(relation, executor_);

  const auto find_attributes = [&](List* expressions) {
    return find_used_attributes(reinterpret_cast<Node*>(expressions), kTargetVarno, relation);
  };
  // Constraints and RETURNING see the new row, so the old values of assigned columns do not matter.
  Bitmapset* attributes = bms_join(find_checked_attributes(relation, plan_.assignments),
                                   find_attributes(plan_.returning));
  if (!contain_vars_returning_old_or_new(reinterpret_cast<Node*>(plan_.returning))) {
    foreach_node(TargetEntry, entry, plan_.assignments) {
      attributes = bms_del_member(attributes, entry->resno);
    }
  }
  attributes = bms_join(attributes, find_attributes(plan_.assignments));
  // A value that stems from an unchecked read must not overwrite a later write.
  const bool checks_replaced_values = plan_.has_unchecked_reads && are_row_locks_checked();
  for (const List* entries :
       {plan_.assumed_values, checks_replaced_values ? plan_.assignments : NIL}) {
    foreach_node(TargetEntry, entry, entries) attributes = bms_add_member(attributes, entry->resno);
  }
  const Bitmapset* condition_attributes = find_attributes(plan_.conditions);
  condition_columns_ = list_column_ids(condition_attributes);
  read_columns_ = list_column_ids(bms_add_members(attributes, condition_attributes));
}

void EvaluatedWriter::add_row(TupleTableSlot* slot) {
  const MinimalTuple tuple = pg_call([&] {
    const MemoryContext caller_memory = MemoryContextSwitchTo(queue_memory_);
    const MinimalTuple copy = ExecCopySlotMinimalTuple(slot);
    MemoryContextSwitchTo(caller_memory);
    return copy;
  });
  queue_.push_back({tuple, source_.encode_key()});
  queue_bytes_ += tuple->t_len;
}

bool EvaluatedWriter::is_full() const {
  return queue_.size() >= kMaxQueuedRows || queue_bytes_ >= kMaxQueuedBytes;
}

void EvaluatedWriter::load_old_row(const Row& row) {
  for (size_t position = 0; position < row.size(); ++position) {
    const ColumnSchema& column = schema_.columns[position];
    if (is_hidden_column(column.id)) continue;
    const int index = get_attribute_number(column.id) - 1;
    old_row_->tts_isnull[index] = is_null(row[position]);
    if (is_null(row[position])) continue;
    const FormData_pg_attribute& attribute = *TupleDescAttr(old_row_->tts_tupleDescriptor, index);
    old_row_->tts_values[index] = make_column_datum(attribute, view_value(row[position]));
  }
}

bool EvaluatedWriter::has_assumed_values() const {
  foreach_node(TargetEntry, entry, plan_.assumed_values) {
    const ColumnSchema* column = schema_.find_column(get_column_id(entry->resno));
    const int index = castNode(Var, entry->expr)->varattno - 1;
    const ValueView assumed =
        source_slot_->tts_isnull[index]
            ? ValueView{}
            : convert_column_datum(*column, castNode(Var, entry->expr)->vartype,
                                   source_slot_->tts_values[index]);
    if (!is_same_value(assumed, get_slot_value(old_row_, *column))) return false;
  }
  return true;
}

void EvaluatedWriter::compute_new_row() {
  const int attribute_count = old_row_->tts_tupleDescriptor->natts;
  std::copy_n(old_row_->tts_values, attribute_count, new_row_->tts_values);
  std::copy_n(old_row_->tts_isnull, attribute_count, new_row_->tts_isnull);
  foreach_node(TargetEntry, entry, plan_.assignments) {
    auto* state =
        static_cast<ExprState*>(list_nth(assignment_states_, foreach_current_index(entry)));
    const int index = entry->resno - 1;
    new_row_->tts_values[index] = ExecEvalExpr(state, context_, &new_row_->tts_isnull[index]);
  }
  constraints_->enforce_constraints(new_row_);
  for (const ColumnId id : schema_.key_columns) {
    if (is_hidden_column(id)) continue;
    const ColumnSchema& column = *schema_.find_column(id);
    if (is_same_value(get_slot_value(old_row_, column), get_slot_value(new_row_, column))) continue;
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("cannot change %s column \"%s\" of a Nyala table",
                   has_hidden_key(schema_) ? "range" : "primary key", column.name.c_str()),
            errhint("Insert a new row and delete the old one."));
  }
}

EvaluatedWriter::RowAction EvaluatedWriter::evaluate_row(const QueuedRow& queued,
                                                         const PendingRow& pending,
                                                         bool is_written) {
  if (is_written) {
    if (plan_.command != WriteCommand::kUpsert) return RowAction::kIgnore;
    ereport(ERROR, errcode(ERRCODE_CARDINALITY_VIOLATION),
            errmsg("ON CONFLICT DO UPDATE command cannot affect row a second time"),
            errhint("Ensure that no rows proposed for insertion within the same command have "
                    "duplicate constrained values."));
  }
  if (pending.row ? plan_.command == WriteCommand::kInsertOrSkip : !is_insertion(plan_.command)) {
    return RowAction::kSkip;
  }
  source_.load_row(ExecStoreMinimalTuple(queued.tuple, source_slot_, false));
  if (!pending.row) return RowAction::kWrite;
  load_old_row(*pending.row);
  context_->ecxt_scantuple = old_row_;
  if (!ExecQual(condition_, context_)) return RowAction::kSkip;
  if (!has_assumed_values()) return RowAction::kConflict;
  if (plan_.command != WriteCommand::kDelete) compute_new_row();
  return RowAction::kWrite;
}

BatchBuilder& EvaluatedWriter::get_builder(OperationKind kind) {
  for (BatchBuilder& builder : builders_) {
    if (builder.batch.spec.kind == kind) return builder;
  }
  WriteSpec spec{.kind = kind};
  if (kind == OperationKind::kUpdate) {
    foreach_node(TargetEntry, entry, plan_.assignments) {
      const ColumnId id = get_column_id(entry->resno);
      if (!schema_.is_key_column(id)) {
        spec.assignments.push_back({.column = id});
      } else if (has_signed_zeros(writes_.get_relation(), entry->resno)) {
        spec.assignments.push_back({.column = id, .sets_on_insert = false});
      }
    }
  } else if (kind == OperationKind::kInsert) {
    spec = make_insert_spec(schema_);
  }
  return builders_.emplace_back(schema_, std::move(spec), ChunkOptions{});
}

void EvaluatedWriter::append_operation(const std::string& key, const PendingRow& pending) {
  written_keys_.insert_key(key, 0);
  const OperationKind kind = plan_.command == WriteCommand::kDelete ? OperationKind::kDelete
                             : pending.row                          ? OperationKind::kUpdate
                                                                    : OperationKind::kInsert;
  BatchBuilder& builder = get_builder(kind);

  values_.assign(source_.get_key_values().begin(), source_.get_key_values().end());
  const TupleTableSlot* row = pending.row ? new_row_ : source_.get_proposed_row();
  pg_call([&] {
    for (const Assignment& assignment : builder.batch.spec.assignments) {
      values_.push_back(get_slot_value(row, *schema_.find_column(assignment.column)));
    }
  });
  builder.append_row(values_);
  if (builder.is_full()) buffer_evaluated_rows();
}

bool EvaluatedWriter::refresh_row(const std::string& key, PendingRow& pending) {
  const bool is_own_key = written_keys_.find_key(key).has_value();
  if (writes_.has_nested_operations()) {
    if (is_own_key) buffer_evaluated_rows();
    WriteBuffer& buffer = get_transaction().get_writes();
    const Relation relation = writes_.get_relation();
    const auto operation =
        buffer.find_last_operation(RelationGetRelid(relation), key, buffer.get_operation_count());
    if (operation && *operation >= checks_->operation_count) {
      pending = read_pending_rows(relation, make_row_request({key}))[key];
    }
  } else if (is_own_key) {
    return true;
  }
  return pending.row && pending.last_operation &&
         *pending.last_operation >= writes_.get_first_operation();
}

void EvaluatedWriter::reject_nested_write(const std::string& key,
                                          OperationIndex first_operation) const {
  if (!writes_.is_written_by_function(key, first_operation)) return;
  throw SqlError{
      .sqlstate = ERRCODE_TRIGGERED_DATA_CHANGE_VIOLATION,
      .message = fmt::format(
          "tuple to be {} was already modified by an operation triggered by the current command",
          plan_.command == WriteCommand::kDelete ? "deleted" : "updated")};
}

void EvaluatedWriter::skip_row(const std::string& key, const PendingRow& pending) {
  if (pending.is_determined) return;
  checks_->skipped.check_values(key, pending.row);
  if (plan_.command == WriteCommand::kUpsert) locked_rows_.append_row(source_.get_key_values());
}

void EvaluatedWriter::check_written_row(const std::string& key, const PendingRow& pending) {
  // The outcome of the operation shows whether the row exists.
  if (pending.is_determined || !pending.row) return;
  RowChecks& checks = checks_->written;
  if (checks_->snapshot) {
    if (!pending.last_operation) checks.check_version(key, checks_->snapshot->timestamp);
    return;
  }
  if (checks.has_columns()) checks.check_values(key, pending.row);
  if (!writes_.has_nested_read()) {
    if (checks_later_writes_ && plan_.command == WriteCommand::kDelete) {
      checks.check_version(key, checks_->read_timestamp);
    }
    return;
  }
  // After any concurrent write of the row, PostgreSQL would call the functions again.
  const bool uses_source_snapshot = plan_.has_volatile_source && !is_insertion(plan_.command);
  checks.check_version(
      key, std::min(checks_->read_timestamp,
                    uses_source_snapshot ? writes_.get_source_timestamp() : kMaxTimestamp));
}

bool EvaluatedWriter::replaces_unseen_value(const std::string& key, const PendingRow& pending) {
  if (!writes_.has_self_read() || !pending.row ||
      pending.last_operation >= checks_->operation_count) {
    return false;
  }
  if (!checks_->snapshot_rows) {
    RowRequest request = make_row_request(list_queued_keys());
    request.operation_limit = checks_->operation_count;
    request.snapshot = Snapshot{writes_.get_source_timestamp()};
    checks_->snapshot_rows = read_pending_rows(writes_.get_relation(), std::move(request));
  }
  const std::optional<Row>& seen_row = (*checks_->snapshot_rows)[key].row;
  if (!seen_row) return true;
  foreach_node(TargetEntry, entry, plan_.assignments) {
    const size_t index = schema_.find_column(get_column_id(entry->resno)) - schema_.columns.data();
    if (!is_identical_value(view_value((*seen_row)[index]), view_value((*pending.row)[index])))
      return true;
  }
  return false;
}

void EvaluatedWriter::write_row(const QueuedRow& queued, PendingRow& pending) {
  if (!is_insertion(plan_.command)) reject_nested_write(queued.key, writes_.get_first_operation());
  const bool is_written = refresh_row(queued.key, pending);
  const OperationIndex next_operation = get_transaction().get_writes().get_operation_count();
  const RowAction action = pg_call([&] { return evaluate_row(queued, pending, is_written); });
  if (action == RowAction::kIgnore) return;
  if (action == RowAction::kConflict ||
      (action == RowAction::kWrite && replaces_unseen_value(queued.key, pending))) {
    if (!get_transaction().is_retriable()) throw make_conflict_error();
    return get_transaction().require_retry(writes_.get_relation(), queued.key);
  }
  if (action == RowAction::kSkip) {
    if (!writes_.is_written_by_function(queued.key, next_operation))
      return skip_row(queued.key, pending);
    // A check of values would follow the function's write.
    return checks_->skipped.check_version(queued.key, checks_->read_timestamp);
  }
  reject_nested_write(queued.key, next_operation);
  check_written_row(queued.key, pending);
  append_operation(queued.key, pending);
  pg_call([&] {
    if (!pending.row) return returning_.add_row(nullptr, source_.get_proposed_row());
    returning_.add_row(old_row_, plan_.command == WriteCommand::kDelete ? nullptr : new_row_);
  });
}

void EvaluatedWriter::buffer_evaluated_rows() {
  if (!checks_) return;
  checks_->written.flush_checks();
  checks_->skipped.flush_checks();
  writes_.buffer_locked_rows(locked_rows_);
  for (BatchBuilder& builder : builders_)
    writes_.buffer_evaluated_rows(builder, checks_->read_timestamp);
}

std::vector<std::string> EvaluatedWriter::list_queued_keys() const {
  return {std::from_range, queue_ | std::views::transform(&QueuedRow::key)};
}

RowRequest EvaluatedWriter::make_row_request(std::vector<std::string> keys) const {
  return {.keys = std::move(keys),
          .columns = read_columns_,
          .operation_limit = get_transaction().get_writes().get_operation_count(),
          .snapshot = checks_->snapshot,
          .check_subtransaction_id = writes_.get_subtransaction_id()};
}

void EvaluatedWriter::flush_rows() {
  if (queue_.empty()) return;
  checks_.emplace(writes_.create_checks(read_columns_), writes_.create_checks(condition_columns_),
                  get_transaction_snapshot());
  if (plan_.command == WriteCommand::kUpsert) checks_->skipped.enable_row_locks();
  checks_->operation_count = get_transaction().get_writes().get_operation_count();
  auto pending_rows = read_rows_for_write(
      writes_.get_relation(), make_row_request(list_queued_keys()), checks_->read_timestamp);
  for (const QueuedRow& queued : queue_) {
    const RowMemoryScope memory(context_);
    write_row(queued, pending_rows[queued.key]);
  }
  buffer_evaluated_rows();
  checks_.reset();
  queue_.clear();
  queue_bytes_ = 0;
  pg_call([&] {
    ExecClearTuple(source_slot_);
    MemoryContextReset(queue_memory_);
  });
}

}  // namespace nyala
