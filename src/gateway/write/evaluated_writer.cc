#include "gateway/write/evaluated_writer.h"

#include <algorithm>
#include <cmath>

#include "gateway/datum_conversion.h"
#include "gateway/read/snapshot.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/write_errors.h"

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

}  // namespace

EvaluatedWriter::EvaluatedWriter(const WritePlan& plan, StatementWrites& writes, SourceRow& source,
                                 ReturningRows& returning, KeyIndex& written_keys, EState* executor,
                                 TupleDesc source_descriptor)
    : plan_(plan),
      writes_(writes),
      schema_(writes.get_schema()),
      source_(source),
      returning_(returning),
      written_keys_(written_keys),
      executor_(executor) {
  pg_call([&] {
    initialize_expressions();
    source_slot_ = ExecInitExtraTupleSlot(executor, source_descriptor, &TTSOpsMinimalTuple);
    queue_memory_ = AllocSetContextCreateInternal(executor->es_query_cxt, "Nyala source rows",
                                                  ALLOCSET_DEFAULT_SIZES);
    if (writes.is_immediate()) attempted_rows_ = tuplestore_begin_heap(false, false, work_mem);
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

  Bitmapset* attributes = find_checked_attributes(relation, plan_.assignments);
  for (List* expressions : {plan_.assignments, plan_.conditions, plan_.returning}) {
    attributes = bms_join(attributes, find_used_attributes(reinterpret_cast<Node*>(expressions),
                                                           kTargetVarno, relation));
  }
  foreach_node(TargetEntry, entry, plan_.assumed_values) {
    attributes = bms_add_member(attributes, entry->resno);
  }
  for (int attribute = -1; (attribute = bms_next_member(attributes, attribute)) >= 0;) {
    read_columns_.push_back(get_column_id(attribute));
  }
}

void EvaluatedWriter::add_row(TupleTableSlot* slot, RowNumber row_number) {
  const MinimalTuple tuple = pg_call([&] {
    if (attempted_rows_ != nullptr) tuplestore_puttupleslot(attempted_rows_, slot);
    const MemoryContext caller_memory = MemoryContextSwitchTo(queue_memory_);
    const MinimalTuple copy = ExecCopySlotMinimalTuple(slot);
    MemoryContextSwitchTo(caller_memory);
    return copy;
  });
  if (attempted_rows_ != nullptr) attempted_row_numbers_.push_back(row_number);
  queue_.push_back({tuple, row_number, source_.encode_key()});
  queue_bytes_ += tuple->t_len;
}

bool EvaluatedWriter::is_full() const {
  return queue_.size() >= kMaxQueuedRows || queue_bytes_ >= kMaxQueuedBytes;
}

void EvaluatedWriter::load_old_row(const Row& row) {
  for (size_t position = 0; position < row.size(); ++position) {
    const ColumnSchema& column = schema_.columns[position];
    const int index = get_attribute_number(column.id) - 1;
    old_row_->tts_isnull[index] = is_null(row[position]);
    if (is_null(row[position])) continue;
    const FormData_pg_attribute& attribute = *TupleDescAttr(old_row_->tts_tupleDescriptor, index);
    old_row_->tts_values[index] =
        is_stored_as_text(attribute.atttypid)
            ? parse_stored_text(attribute, std::get<std::string>(row[position]))
            : make_datum(column.type, view_value(row[position]));
  }
}

void EvaluatedWriter::check_assumed_values() const {
  foreach_node(TargetEntry, entry, plan_.assumed_values) {
    const ColumnSchema* column = schema_.find_column(get_column_id(entry->resno));
    const int index = castNode(Var, entry->expr)->varattno - 1;
    const ValueView assumed =
        source_slot_->tts_isnull[index]
            ? ValueView{}
            : convert_column_datum(*column, castNode(Var, entry->expr)->vartype,
                                   source_slot_->tts_values[index]);
    if (!is_same_value(assumed, get_slot_value(old_row_, *column))) throw make_conflict_error();
  }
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
    const ColumnSchema& column = *schema_.find_column(id);
    if (is_same_value(get_slot_value(old_row_, column), get_slot_value(new_row_, column))) continue;
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("cannot change primary key column \"%s\" of a Nyala table", column.name.c_str()),
            errhint("Insert a new row and delete the old one."));
  }
}

bool EvaluatedWriter::evaluate_row(const QueuedRow& queued, const PendingRow& pending) {
  if (written_keys_.find_key(queued.key) ||
      (pending.last_operation && *pending.last_operation >= writes_.get_first_operation())) {
    if (plan_.command != WriteCommand::kUpsert) return false;
    ereport(ERROR, errcode(ERRCODE_CARDINALITY_VIOLATION),
            errmsg("ON CONFLICT DO UPDATE command cannot affect row a second time"));
  }
  if (pending.row ? plan_.command == WriteCommand::kInsertOrSkip : !is_insertion(plan_.command)) {
    return false;
  }
  source_.load_row(ExecStoreMinimalTuple(queued.tuple, source_slot_, false));
  if (!pending.row) {
    returning_.add_row(queued.row_number, nullptr, source_.get_proposed_row());
    return true;
  }
  load_old_row(*pending.row);
  context_->ecxt_scantuple = old_row_;
  if (!ExecQual(condition_, context_)) return false;
  check_assumed_values();
  const bool is_deletion = plan_.command == WriteCommand::kDelete;
  if (!is_deletion) compute_new_row();
  returning_.add_row(queued.row_number, old_row_, is_deletion ? nullptr : new_row_);
  return true;
}

BatchBuilder& EvaluatedWriter::get_builder(OperationKind kind, ChunkOptions options,
                                           Timestamp unchanged_since) {
  for (BatchBuilder& builder : builders_) {
    const WriteSpec& spec = builder.batch.spec;
    if (spec.kind == kind && builder.options == options &&
        spec.unchanged_since == unchanged_since) {
      return builder;
    }
  }
  WriteSpec spec{.kind = kind, .unchanged_since = unchanged_since};
  if (kind == OperationKind::kUpdate && !options.replaces_earlier) {
    foreach_node(TargetEntry, entry, plan_.assignments) {
      const ColumnId id = get_column_id(entry->resno);
      if (!schema_.is_key_column(id)) spec.assignments.push_back({.column = id});
    }
  } else if (kind != OperationKind::kDelete) {
    for (const ColumnSchema& column : schema_.columns) {
      if (!schema_.is_key_column(column.id)) spec.assignments.push_back({.column = column.id});
    }
  }
  return builders_.emplace_back(schema_, std::move(spec), options);
}

// A second compare-and-set of one row would conflict with the first, so an operation on a row that
// the transaction has already written carries the whole row and replaces the earlier operations.
void EvaluatedWriter::append_operation(const QueuedRow& queued, const PendingRow& pending) {
  const bool is_deletion = plan_.command == WriteCommand::kDelete;
  const OperationKind kind = is_deletion         ? OperationKind::kDelete
                             : pending.is_stored ? OperationKind::kUpdate
                                                 : OperationKind::kInsert;
  const ChunkOptions options{.replaces_earlier = pending.last_operation.has_value(),
                             .is_local = is_deletion && !pending.is_stored};
  BatchBuilder& builder =
      get_builder(kind, options, pending.is_stored ? pending.unchanged_since : Timestamp{});
  values_.assign(source_.get_key_values().begin(), source_.get_key_values().end());
  const TupleTableSlot* row = pending.row ? new_row_ : source_.get_proposed_row();
  pg_call([&] {
    for (const Assignment& assignment : builder.batch.spec.assignments) {
      values_.push_back(get_slot_value(row, *schema_.find_column(assignment.column)));
    }
  });
  builder.append_row(values_, queued.row_number);
  written_keys_.insert_key(queued.key, queued.row_number);
  if (builder.is_full()) writes_.buffer_evaluated_rows(builder);
}

void EvaluatedWriter::flush_rows() {
  if (queue_.empty()) return;
  RowRequest request{.columns = read_columns_,
                     .operation_limit = get_transaction().get_writes().get_operation_count(),
                     .snapshot = get_transaction_snapshot()};
  for (const QueuedRow& queued : queue_) request.keys.push_back(queued.key);
  auto pending_rows = read_pending_rows(writes_.get_relation(), std::move(request));
  for (const QueuedRow& queued : queue_) {
    const RowMemoryScope memory(context_);
    const PendingRow& pending = pending_rows[queued.key];
    if (pg_call([&] { return evaluate_row(queued, pending); })) append_operation(queued, pending);
  }
  for (BatchBuilder& builder : builders_) writes_.buffer_evaluated_rows(builder);
  builders_.clear();
  queue_.clear();
  queue_bytes_ = 0;
  pg_call([&] {
    ExecClearTuple(source_slot_);
    MemoryContextReset(queue_memory_);
  });
}

void EvaluatedWriter::retry_rows(std::span<const RowNumber> rows) {
  written_keys_.clear_keys();
  const std::vector<RowNumber> row_numbers = std::exchange(attempted_row_numbers_, {});
  Tuplestorestate* previous_rows = std::exchange(
      attempted_rows_, pg_call([] { return tuplestore_begin_heap(false, false, work_mem); }));
  for (const RowNumber row_number : row_numbers) {
    pg_call([&] { tuplestore_gettupleslot(previous_rows, true, false, source_slot_); });
    if (!std::ranges::binary_search(rows, row_number)) continue;
    {
      const RowMemoryScope memory(context_);
      pg_call([&] { source_.load_row(source_slot_); });
      add_row(source_slot_, row_number);
    }
    if (is_full()) flush_rows();
  }
  pg_call([&] {
    ExecClearTuple(source_slot_);
    tuplestore_end(previous_rows);
  });
  flush_rows();
}

void EvaluatedWriter::close_writer() {
  if (attempted_rows_ != nullptr) pg_call([&] { tuplestore_end(attempted_rows_); });
  attempted_rows_ = nullptr;
}

}  // namespace nyala
