#include "gateway/write/executor/evaluated_writer.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "common/data/key_encoding.h"
#include "gateway/postgres/column_types.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/transaction/write_errors.h"
#include "gateway/write/planner/expression_forms.h"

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

/// Raises an error if `command` must not find a row that the statement has written.
void reject_second_write(SqlWriteCommand command) {
  if (command == SqlWriteCommand::kUpsert) {
    ereport(ERROR, errcode(ERRCODE_CARDINALITY_VIOLATION),
            errmsg("ON CONFLICT DO UPDATE command cannot affect row a second time"),
            errhint("Ensure that no rows proposed for insertion within the same command have "
                    "duplicate constrained values."));
  }
  if (command == SqlWriteCommand::kMerge) {
    ereport(ERROR, errcode(ERRCODE_CARDINALITY_VIOLATION),
            errmsg("MERGE command cannot affect row a second time"),
            errhint("Ensure that not more than one source row matches any one target row."));
  }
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
  for (const WriteClause& clause : list_clauses(plan)) clauses_.push_back({clause});
  pg_call([&] {
    initialize_expressions();
    source_slot_ = ExecInitExtraTupleSlot(executor, source_descriptor, &TTSOpsMinimalTuple);
    queue_memory_ = AllocSetContextCreateInternal(executor->es_query_cxt, "Nyala source rows",
                                                  ALLOCSET_DEFAULT_SIZES);
  });
  const auto is_key_update = [&](const WriteClause& clause) {
    return pg_call([&] { return can_change_key(clause); });
  };
  if (std::ranges::any_of(clauses_, is_key_update))
    moved_columns_.assign_range(schema_.columns | std::views::transform(&ColumnSchema::id));
  if (!moved_columns_.empty() || plan.command == SqlWriteCommand::kMerge)
    deferred_inserts_.emplace(writes, executor);
}

void EvaluatedWriter::initialize_expressions() {
  const Relation relation = writes_.get_relation();
  context_ = GetPerTupleExprContext(executor_);
  const int view_count = list_length(plan_.condition_views);
  foreach_ptr(Node, condition, list_copy_head(plan_.conditions, view_count)) view_conditions_ =
      lappend(view_conditions_, ExecInitQual(lappend(NIL, condition), nullptr));
  condition_ = ExecInitQual(list_copy_tail(plan_.conditions, view_count), nullptr);
  old_row_ = create_row_slot(relation, executor_);
  new_row_ = create_row_slot(relation, executor_);

  Bitmapset* attributes = get_assigned_attributes(plan_.assumed_values);
  const Bitmapset* condition_attributes =
      plan_.command == SqlWriteCommand::kMerge
          ? bms_copy(attributes)
          : find_used_attributes(reinterpret_cast<Node*>(plan_.conditions), kTargetVarno, relation);
  for (ClauseState& clause : clauses_) {
    foreach_node(TargetEntry, entry, clause.assignments) {
      clause.assignment_states =
          lappend(clause.assignment_states, ExecInitExpr(entry->expr, nullptr));
    }
    clause.constraints =
        RowConstraints::create_for_update(plan_, relation, executor_, clause.assignments);
    if (clause.command != SqlWriteCommand::kInsert)
      attributes = bms_join(attributes, find_read_attributes(clause));
  }
  condition_columns_ = list_column_ids(condition_attributes);
  read_columns_ = list_column_ids(bms_add_members(attributes, condition_attributes));
}

Bitmapset* EvaluatedWriter::find_read_attributes(const WriteClause& clause) const {
  const Relation relation = writes_.get_relation();
  const auto find_attributes = [&](List* expressions) {
    return find_used_attributes(reinterpret_cast<Node*>(expressions), kTargetVarno, relation);
  };
  const Bitmapset* assigned_attributes = get_assigned_attributes(clause.assignments);
  // Constraints and RETURNING see the new row, so the old values of assigned columns do not matter.
  Bitmapset* attributes = bms_join(find_checked_attributes(relation, clause.assignments),
                                   find_attributes(plan_.returning));
  if (!contain_vars_returning_old_or_new(reinterpret_cast<Node*>(plan_.returning)))
    attributes = bms_del_members(attributes, assigned_attributes);
  // A value that stems from an unchecked read must not overwrite a later write.
  if (plan_.has_unchecked_reads && are_row_locks_checked())
    attributes = bms_add_members(attributes, assigned_attributes);
  return bms_join(attributes, find_attributes(clause.assignments));
}

bool EvaluatedWriter::can_change_key(const WriteClause& clause) const {
  if (clause.command == SqlWriteCommand::kInsert) return false;
  foreach_node(TargetEntry, entry, clause.assignments) {
    if (schema_.is_key_column(get_column_id(entry->resno)) &&
        get_column_attribute(reinterpret_cast<Node*>(entry->expr), kTargetVarno) != entry->resno) {
      return true;
    }
  }
  return false;
}

bool EvaluatedWriter::is_deletion(const QueuedRow& queued) const {
  return clauses_[queued.clause_index].command == SqlWriteCommand::kDelete;
}

void EvaluatedWriter::add_row(TupleTableSlot* slot) {
  const MinimalTuple tuple = pg_call([&] {
    const MemoryContext caller_memory = MemoryContextSwitchTo(queue_memory_);
    const MinimalTuple copy = ExecCopySlotMinimalTuple(slot);
    MemoryContextSwitchTo(caller_memory);
    return copy;
  });
  queue_.push_back({tuple, source_.encode_key(), source_.get_clause_index()});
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

void EvaluatedWriter::compute_new_row(const ClauseState& clause) {
  const int attribute_count = old_row_->tts_tupleDescriptor->natts;
  std::copy_n(old_row_->tts_values, attribute_count, new_row_->tts_values);
  std::copy_n(old_row_->tts_isnull, attribute_count, new_row_->tts_isnull);
  foreach_node(TargetEntry, entry, clause.assignments) {
    auto* state =
        static_cast<ExprState*>(list_nth(clause.assignment_states, foreach_current_index(entry)));
    const int index = entry->resno - 1;
    new_row_->tts_values[index] = ExecEvalExpr(state, context_, &new_row_->tts_isnull[index]);
  }
  clause.constraints->enforce_constraints(new_row_);
}

bool EvaluatedWriter::has_changed_key() const {
  if (moved_columns_.empty()) return false;
  for (const ColumnId id : schema_.key_columns) {
    if (is_hidden_column(id)) continue;
    const ColumnSchema& column = *schema_.find_column(id);
    if (!is_same_value(get_slot_value(old_row_, column), get_slot_value(new_row_, column)))
      return true;
  }
  return false;
}

void EvaluatedWriter::check_old_row_visibility() const {
  foreach_ptr(ExprState, condition, view_conditions_) {
    if (ExecQual(condition, context_)) continue;
    ereport(ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
            errmsg("conflicting row is not visible through view \"%s\"",
                   strVal(list_nth(plan_.condition_views, foreach_current_index(condition)))));
  }
}

EvaluatedWriter::RowAction EvaluatedWriter::evaluate_row(const QueuedRow& queued,
                                                         const PendingRow& pending,
                                                         bool is_written) {
  if (is_written) {
    reject_second_write(plan_.command);
    return RowAction::kIgnore;
  }
  // A row that is absent after the scan found it may have another key now, or need another clause.
  if (!pending.row && (plan_.command == SqlWriteCommand::kMerge || writes_.requires_scanned_rows()))
    return RowAction::kConflict;
  if (pending.row ? plan_.command == SqlWriteCommand::kInsertOrSkip
                  : !is_insertion(plan_.command)) {
    return RowAction::kSkip;
  }
  source_.load_row(ExecStoreMinimalTuple(queued.tuple, source_slot_, false));
  const auto is_outdated = [&](const TupleTableSlot* row) {
    return schema_.version_column &&
           is_outdated_version(schema_, pending,
                               get_slot_value(row, *schema_.find_column(schema_.version_column)));
  };
  // The version of a key never decreases, so a tombstone needs no check.
  if (!pending.row)
    return is_outdated(source_.get_proposed_row()) ? RowAction::kIgnore : RowAction::kWrite;
  load_old_row(*pending.row);
  context_->ecxt_scantuple = old_row_;
  check_old_row_visibility();
  if (!ExecQual(condition_, context_)) return RowAction::kSkip;
  if (!has_assumed_values()) return RowAction::kConflict;
  if (is_deletion(queued)) return RowAction::kWrite;
  compute_new_row(clauses_[queued.clause_index]);
  if (has_changed_key()) return RowAction::kMove;
  return is_outdated(new_row_) ? RowAction::kSkip : RowAction::kWrite;
}

BatchBuilder& EvaluatedWriter::get_builder(ClauseState& clause, OperationKind kind) {
  std::optional<BatchBuilder>& builder = kind == OperationKind::kUpdate   ? clause.updates
                                         : kind == OperationKind::kInsert ? inserts_
                                                                          : deletes_;
  if (builder) return *builder;
  WriteSpec spec{.kind = kind};
  if (kind == OperationKind::kUpdate) {
    foreach_node(TargetEntry, entry, clause.assignments) {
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
  return builder.emplace(schema_, std::move(spec), ChunkOptions{});
}

void EvaluatedWriter::append_operation(const QueuedRow& queued, OperationKind kind,
                                       PendingRow& pending) {
  written_keys_.insert_key(queued.key, 0);
  BatchBuilder& builder = get_builder(clauses_[queued.clause_index], kind);
  values_.assign(source_.get_key_values().begin(), source_.get_key_values().end());
  const TupleTableSlot* row =
      kind != OperationKind::kInsert ? new_row_ : source_.get_proposed_row();
  pg_call([&] {
    for (const Assignment& assignment : builder.batch.spec.assignments) {
      values_.push_back(get_slot_value(row, *schema_.find_column(assignment.column)));
    }
  });
  builder.append_row(values_);
  if (plan_.allows_repeated_keys) {
    apply_operation(schema_, builder.batch, builder.batch.rows.row_count - 1, pending);
    // The commit requires this operation to apply, and it sets every column.
    pending.is_determined = true;
  }
  if (builder.is_full()) buffer_operations();
}

void EvaluatedWriter::move_row(const QueuedRow& queued, PendingRow& pending) {
  // A tombstone of the new key would discard the row.
  if (schema_.version_column) {
    throw_unsupported("the key of a table with a version column cannot be updated",
                      "Delete the row, and insert another.");
  }
  append_operation(queued, OperationKind::kDelete, pending);
  deferred_inserts_->add_row(new_row_);
  ++moved_row_count_;
  if (!is_insertion(plan_.command)) return;
  // A later proposed row can have the new key.
  std::string new_key;
  for (const ColumnId id : schema_.key_columns) {
    append_key_column(new_key,
                      pg_call([&] { return get_slot_value(new_row_, *schema_.find_column(id)); }));
  }
  written_keys_.insert_key(new_key, 0);
}

void EvaluatedWriter::insert_unmatched_row(const QueuedRow& queued) {
  if (schema_.version_column && plan_.returning != NIL) {
    throw_unsupported("MERGE with RETURNING cannot insert into a table with a version column",
                      "Use INSERT ... ON CONFLICT.");
  }
  pg_call([&] {
    source_.load_row(ExecStoreMinimalTuple(queued.tuple, source_slot_, false));
    compute_new_row(clauses_[queued.clause_index]);
  });
  deferred_inserts_->add_row(new_row_);
  pg_call([&] { returning_.add_row(nullptr, new_row_); });
}

bool EvaluatedWriter::refresh_row(const std::string& key, PendingRow& pending) {
  const bool is_own_key = written_keys_.find_key(key).has_value();
  const bool can_insert = is_insertion(plan_.command);
  if (is_own_key) {
    // Only an insertion can use the key again, after its row was deleted or moved.
    if (!can_insert || (!writes_.has_nested_operations() && moved_row_count_ == 0)) return true;
    buffer_evaluated_rows();
  }
  if (writes_.has_nested_operations() ||
      (deferred_inserts_ && deferred_inserts_->has_buffered_rows())) {
    WriteBuffer& buffer = get_transaction().get_writes();
    const Relation relation = writes_.get_relation();
    const auto operation =
        buffer.find_last_operation(RelationGetRelid(relation), key, buffer.get_operation_count());
    if (operation && *operation >= checks_->operation_count) {
      pending = read_pending_rows(relation, make_row_request({key}))[key];
    }
  }
  return (pending.row || !can_insert) && pending.last_operation &&
         *pending.last_operation >= writes_.get_first_operation();
}

void EvaluatedWriter::reject_nested_write(const QueuedRow& queued,
                                          OperationIndex first_operation) const {
  if (!writes_.is_written_by_function(queued.key, first_operation)) return;
  throw SqlError{
      .sqlstate = ERRCODE_TRIGGERED_DATA_CHANGE_VIOLATION,
      .message = fmt::format(
          "tuple to be {} was already modified by an operation triggered by the current command",
          is_deletion(queued) ? "deleted" : "updated")};
}

void EvaluatedWriter::skip_row(const std::string& key, const PendingRow& pending) {
  if (pending.is_determined) return;
  checks_->skipped.check_values(key, pending.row);
  if (plan_.command == SqlWriteCommand::kUpsert) locked_rows_.append_row(source_.get_key_values());
}

void EvaluatedWriter::check_written_row(const QueuedRow& queued, const PendingRow& pending,
                                        RowChecks& checks) {
  // The outcome of the operation shows whether the row exists.
  if (pending.is_determined || !pending.row) return;
  const std::string& key = queued.key;
  if (checks_->snapshot) {
    if (!pending.last_operation) checks.check_version(key, checks_->snapshot->timestamp);
    return;
  }
  if (checks.has_columns()) checks.check_values(key, pending.row);
  if (!writes_.has_nested_read()) {
    if (checks_later_writes_ && is_deletion(queued)) {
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

bool EvaluatedWriter::replaces_unseen_value(const QueuedRow& queued, const PendingRow& pending) {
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
  const std::optional<Row>& seen_row = (*checks_->snapshot_rows)[queued.key].row;
  if (!seen_row) return true;
  foreach_node(TargetEntry, entry, clauses_[queued.clause_index].assignments) {
    const size_t index = schema_.find_column(get_column_id(entry->resno)) - schema_.columns.data();
    if (!is_identical_value(view_value((*seen_row)[index]), view_value((*pending.row)[index])))
      return true;
  }
  return false;
}

void EvaluatedWriter::write_row(const QueuedRow& queued, PendingRow& pending) {
  if (!is_insertion(plan_.command)) reject_nested_write(queued, writes_.get_first_operation());
  const bool is_written = refresh_row(queued.key, pending) && !plan_.allows_repeated_keys;
  const OperationIndex next_operation = get_transaction().get_writes().get_operation_count();
  const RowAction action = pg_call([&] { return evaluate_row(queued, pending, is_written); });
  if (action == RowAction::kIgnore) return;
  if (action == RowAction::kConflict ||
      (action != RowAction::kSkip && replaces_unseen_value(queued, pending))) {
    if (!get_transaction().is_retriable()) throw make_conflict_error();
    return get_transaction().require_retry(writes_.get_relation(), queued.key);
  }
  if (action == RowAction::kSkip) {
    if (!writes_.is_written_by_function(queued.key, next_operation))
      return skip_row(queued.key, pending);
    // A check of values would follow the function's write.
    return checks_->skipped.check_version(queued.key, checks_->read_timestamp);
  }
  reject_nested_write(queued, next_operation);
  const bool has_old_row = pending.row.has_value();
  if (action == RowAction::kMove) {
    check_written_row(queued, pending, checks_->moved);
    move_row(queued, pending);
  } else {
    check_written_row(queued, pending, checks_->written);
    append_operation(queued,
                     is_deletion(queued) ? OperationKind::kDelete
                     : has_old_row       ? OperationKind::kUpdate
                                         : OperationKind::kInsert,
                     pending);
  }
  pg_call([&] {
    if (!has_old_row) return returning_.add_row(nullptr, source_.get_proposed_row());
    returning_.add_row(old_row_, is_deletion(queued) ? nullptr : new_row_);
  });
}

void EvaluatedWriter::buffer_evaluated_rows() {
  buffer_operations();
  if (deferred_inserts_) deferred_inserts_->flush_rows();
}

void EvaluatedWriter::buffer_operations() {
  if (!checks_) return;
  checks_->written.flush_checks();
  checks_->moved.flush_checks();
  checks_->skipped.flush_checks();
  writes_.buffer_locked_rows(locked_rows_);
  const auto buffer_rows = [&](std::optional<BatchBuilder>& builder) {
    if (builder) writes_.buffer_evaluated_rows(*builder, checks_->read_timestamp);
  };
  buffer_rows(deletes_);
  buffer_rows(inserts_);
  for (ClauseState& clause : clauses_) buffer_rows(clause.updates);
}

std::vector<std::string> EvaluatedWriter::list_queued_keys() const {
  return {std::from_range,
          queue_ | std::views::transform(&QueuedRow::key) |
              std::views::filter([](const std::string& key) { return !key.empty(); })};
}

RowRequest EvaluatedWriter::make_row_request(std::vector<std::string> keys) const {
  const bool may_delete =
      !moved_columns_.empty() || std::ranges::any_of(clauses_, [](const auto& clause) {
        return clause.command == SqlWriteCommand::kDelete;
      });
  return {.keys = std::move(keys),
          .columns = moved_columns_.empty() ? read_columns_ : moved_columns_,
          .operation_limit = get_transaction().get_writes().get_operation_count(),
          .snapshot = checks_->snapshot,
          .check_subtransaction_id = writes_.get_subtransaction_id(),
          .intent = may_delete ? MarkIntent::kDelete : MarkIntent::kUpdate};
}

void EvaluatedWriter::flush_rows() {
  if (queue_.empty()) return;
  checks_.emplace(writes_.create_checks(read_columns_), writes_.create_checks(moved_columns_),
                  writes_.create_checks(condition_columns_), get_transaction_snapshot());
  if (plan_.command == SqlWriteCommand::kUpsert) checks_->skipped.enable_row_locks();
  checks_->operation_count = get_transaction().get_writes().get_operation_count();
  auto pending_rows = read_rows_for_write(
      writes_.get_relation(), make_row_request(list_queued_keys()), checks_->read_timestamp);
  for (const QueuedRow& queued : queue_) {
    const RowMemoryScope memory(context_);
    queued.key.empty() ? insert_unmatched_row(queued) : write_row(queued, pending_rows[queued.key]);
  }
  buffer_operations();
  checks_.reset();
  queue_.clear();
  queue_bytes_ = 0;
  pg_call([&] {
    ExecClearTuple(source_slot_);
    MemoryContextReset(queue_memory_);
  });
}

}  // namespace nyala
