#include "gateway/ddl/table/saved_rows.h"

#include <algorithm>

#include "common/bytes.h"
#include "common/data/hidden_key.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/user_types.h"
#include "gateway/sequence/sequence_functions.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/write/executor/source_row.h"
#include "gateway/write/executor/statement_writes.h"

extern "C" {
#include <access/heaptoast.h>
#include <optimizer/optimizer.h>
#include <rewrite/rewriteHandler.h>
}

namespace nyala {
namespace {

/// Its callbacks require PostgreSQL mode.
struct RowReceiver : DestReceiver {
  MemoryContext memory = CurrentMemoryContext;
  TupleTableSlot* stored_row = nullptr;
  const bool has_size_limit = has_transaction_size_limit();
  SavedRows rows;
};

void start_receiver(DestReceiver* destination, int /*operation*/, TupleDesc descriptor) {
  auto& receiver = *static_cast<RowReceiver*>(destination);
  const MemoryContext query_memory = MemoryContextSwitchTo(receiver.memory);
  receiver.rows.descriptor = CreateTupleDescCopy(descriptor);
  receiver.stored_row = MakeSingleTupleTableSlot(receiver.rows.descriptor, &TTSOpsMinimalTuple);
  MemoryContextSwitchTo(query_memory);
}

uint64_t extend_checksum(uint64_t checksum, const MinimalTupleData* tuple) {
  const std::string_view bytes(reinterpret_cast<const char*>(tuple), tuple->t_len);
  return hash_bytes(bytes.substr(MINIMAL_TUPLE_DATA_OFFSET), checksum);
}

/// Returns `row` without references to other storage. Requires PostgreSQL mode.
MinimalTuple flatten_row(TupleTableSlot* row) {
  slot_getallattrs(row);
  HeapTuple tuple = heap_form_tuple(row->tts_tupleDescriptor, row->tts_values, row->tts_isnull);
  if (HeapTupleHasExternal(tuple))
    heap_freetuple(std::exchange(tuple, toast_flatten_tuple(tuple, row->tts_tupleDescriptor)));
  const MinimalTuple result = minimal_tuple_from_heap_tuple(tuple, 0);
  heap_freetuple(tuple);
  return result;
}

/// Returns false at the end of `rows`. `checksum` is that of the rows so far. Requires PostgreSQL
/// mode.
bool read_saved_row(const SavedRows& rows, TupleTableSlot* row, uint64_t& checksum) {
  if (tuplestore_gettupleslot(rows.store, true, false, row)) {
    bool is_copy = false;
    checksum = extend_checksum(checksum, ExecFetchSlotMinimalTuple(row, &is_copy));
    return true;
  }
  if (checksum != rows.checksum) {
    ereport(ERROR, errcode(ERRCODE_DATA_CORRUPTED),
            errmsg("the temporary file for copied rows is corrupt"));
  }
  return false;
}

bool receive_row(TupleTableSlot* row, DestReceiver* destination) {
  auto& receiver = *static_cast<RowReceiver*>(destination);
  if (receiver.has_size_limit && std::cmp_greater_equal(tuplestore_tuple_count(receiver.rows.store),
                                                        get_max_transaction_rows())) {
    ereport(ERROR, errcode(ERRCODE_PROGRAM_LIMIT_EXCEEDED),
            errmsg("the statement copies more rows than nyala.max_transaction_rows (%" PRIu64 ")",
                   get_max_transaction_rows()),
            errhint("Create a new table, and insert the rows in several transactions."));
  }
  const MinimalTuple tuple = flatten_row(row);
  receiver.rows.checksum = extend_checksum(receiver.rows.checksum, tuple);
  tuplestore_puttupleslot(receiver.rows.store,
                          ExecStoreMinimalTuple(tuple, receiver.stored_row, /*shouldFree=*/true));
  ExecClearTuple(receiver.stored_row);
  return true;
}

/// Requires PostgreSQL mode.
void send_converted_rows(Oid relation_id, const SavedRows& rows, List* conversions,
                         DestReceiver* destination) {
  List* targets = NIL;
  for (int index = 0; index < rows.descriptor->natts; ++index) {
    const FormData_pg_attribute& attribute = *TupleDescAttr(rows.descriptor, index);
    Var* column = makeVar(1, attribute.attnum, attribute.atttypid, attribute.atttypmod,
                          attribute.attcollation, 0);
    targets = lappend(targets, makeTargetEntry(&column->xpr, attribute.attnum, nullptr, false));
  }
  foreach_node(TargetEntry, conversion, conversions) {
    lfirst(list_nth_cell(targets, conversion->resno - 1)) = expression_planner(&conversion->xpr);
  }
  EState* executor = CreateExecutorState();
  ExprContext* context = GetPerTupleExprContext(executor);
  context->ecxt_scantuple = ExecInitExtraTupleSlot(executor, rows.descriptor, &TTSOpsMinimalTuple);
  const TupleDesc descriptor = ExecTypeFromTL(targets);
  ProjectionInfo* projection = ExecBuildProjectionInfo(
      targets, context, ExecInitExtraTupleSlot(executor, descriptor, &TTSOpsVirtual), nullptr,
      nullptr);
  destination->rStartup(destination, CMD_SELECT, descriptor);
  uint64_t checksum = 0;
  while (read_saved_row(rows, context->ecxt_scantuple, checksum)) {
    CHECK_FOR_INTERRUPTS();
    context->ecxt_scantuple->tts_tableOid = relation_id;
    destination->receiveSlot(ExecProject(projection), destination);
    ResetExprContext(context);
  }
  ExecResetTupleTable(executor->es_tupleTable, false);
  FreeExecutorState(executor);
  tuplestore_end(rows.store);
}

class RowLoader {
 public:
  RowLoader(Relation relation, const SavedRows& rows, List* conversions)
      : relation_(relation),
        rows_(rows),
        writes_(relation, /*is_immediate=*/false),
        builder_(writes_.get_schema(), make_insert_spec(writes_.get_schema()),
                 {.is_plain_insert = true}),
        expressions_(RelationGetNumberOfAttributes(relation)) {
    const Schema& schema = writes_.get_schema();
    for (const ColumnId id : schema.key_columns) columns_.push_back(schema.find_column(id));
    for (const Assignment& assignment : builder_.batch.spec.assignments) {
      columns_.push_back(schema.find_column(assignment.column));
    }
    if (has_hidden_key(schema)) key_generator_ = create_key_generator();
    pg_call([&] { initialize_executor(conversions); });
  }

  void load_rows() {
    try {
      while (load_next_row()) continue;
      writes_.buffer_blind_rows(builder_);
    } catch (SqlError& error) {
      if (error.sqlstate == ERRCODE_UNIQUE_VIOLATION) describe_duplicate_key(error);
      throw;
    }
    pg_call([&] {
      // PostgreSQL too reports a duplicate key before any NULL.
      if (null_column_ != nullptr) raise_null_violation();
      ExecResetTupleTable(executor_->es_tupleTable, false);
      FreeExecutorState(executor_);
      tuplestore_end(rows_.store);
    });
  }

 private:
  /// Turns the error of an INSERT into that of an index build.
  static void describe_duplicate_key(SqlError& error) {
    error.message = fmt::format("could not create unique index \"{}\"", error.constraint_name);
    const size_t key_size = error.detail.rfind(" already exists.");
    error.detail = key_size == std::string::npos
                       ? "Duplicate keys exist."
                       : error.detail.substr(0, key_size) + " is duplicated.";
  }

  /// Returns false at the end of the rows.
  bool load_next_row() {
    if (!pg_call([&] { return read_saved_row(rows_, saved_row_, checksum_); })) return false;
    const RowMemoryScope memory(context_);
    values_.clear();
    if (key_generator_) values_.append_range(key_generator_->generate_key());
    if (pg_call([&] { return compute_values(); })) builder_.append_row(values_);
    if (builder_.is_full()) writes_.buffer_blind_rows(builder_);
    return true;
  }

  // The next three require PostgreSQL mode.

  void initialize_executor(List* conversions) {
    executor_ = CreateExecutorState();
    context_ = GetPerTupleExprContext(executor_);
    saved_row_ = ExecInitExtraTupleSlot(executor_, rows_.descriptor, &TTSOpsMinimalTuple);
    context_->ecxt_scantuple = saved_row_;
    new_row_ = create_row_slot(relation_, executor_);
    foreach_node(TargetEntry, conversion, conversions) {
      expressions_[conversion->resno - 1] = ExecPrepareExpr(conversion->expr, executor_);
    }
    for (int index = rows_.descriptor->natts; index < RelationGetNumberOfAttributes(relation_);
         ++index) {
      Node* expression = replace_identity_defaults(build_column_default(relation_, index + 1));
      if (expression == nullptr)
        expression = make_domain_null(*TupleDescAttr(RelationGetDescr(relation_), index));
      expressions_[index] = ExecPrepareExpr(reinterpret_cast<Expr*>(expression), executor_);
    }
  }

  /// Completes values_ from saved_row_. Returns false if a NOT NULL column would be NULL.
  bool compute_values() {
    CHECK_FOR_INTERRUPTS();
    slot_getallattrs(saved_row_);
    const int saved_count = rows_.descriptor->natts;
    std::copy_n(saved_row_->tts_values, saved_count, new_row_->tts_values);
    std::copy_n(saved_row_->tts_isnull, saved_count, new_row_->tts_isnull);
    saved_row_->tts_tableOid = RelationGetRelid(relation_);
    for (size_t index = 0; index < expressions_.size(); ++index) {
      ExprState* state = expressions_[index];
      if (state == nullptr) continue;
      new_row_->tts_values[index] = ExecEvalExpr(state, context_, &new_row_->tts_isnull[index]);
    }
    for (const ColumnSchema* column : std::span(columns_).subspan(values_.size())) {
      values_.push_back(get_slot_value(new_row_, *column));
      if (column->is_nullable || !is_null(values_.back())) continue;
      if (null_column_ == nullptr) null_column_ = column;
      return false;
    }
    return true;
  }

  [[noreturn]] void raise_null_violation() const {
    ereport(ERROR, errcode(ERRCODE_NOT_NULL_VIOLATION),
            errmsg("column \"%s\" of relation \"%s\" contains null values",
                   null_column_->name.c_str(), RelationGetRelationName(relation_)),
            errtablecol(relation_, get_attribute_number(null_column_->id)));
  }

  Relation relation_;
  const SavedRows rows_;
  uint64_t checksum_ = 0;
  StatementWrites writes_;
  BatchBuilder builder_;
  /// In the order of a batch.
  std::vector<const ColumnSchema*> columns_;
  std::vector<ValueView> values_;
  std::optional<HiddenKeyGenerator> key_generator_;
  const ColumnSchema* null_column_ = nullptr;
  EState* executor_ = nullptr;
  ExprContext* context_ = nullptr;
  TupleTableSlot* saved_row_ = nullptr;
  TupleTableSlot* new_row_ = nullptr;
  /// For each attribute: its conversion, its default if the saved rows lack it, or null.
  std::vector<ExprState*> expressions_;
};

}  // namespace

SavedRows save_rows(const std::function<void(DestReceiver*)>& run_query) {
  RowReceiver receiver{{.receiveSlot = receive_row,
                        .rStartup = start_receiver,
                        .rShutdown = [](DestReceiver*) {},
                        .rDestroy = [](DestReceiver*) {},
                        .mydest = DestTransientRel}};
  receiver.rows.store =
      pg_call([] { return tuplestore_begin_heap(false, false, maintenance_work_mem); });
  run_query(&receiver);
  return receiver.rows;
}

SavedRows convert_rows(Oid relation_id, const SavedRows& rows, List* conversions) {
  return save_rows([&](DestReceiver* destination) {
    pg_call([&] { send_converted_rows(relation_id, rows, conversions, destination); });
  });
}

uint64_t load_rows(Relation relation, const SavedRows& rows, List* conversions) {
  const uint64_t row_count = tuplestore_tuple_count(rows.store);
  RowLoader(relation, rows, conversions).load_rows();
  return row_count;
}

}  // namespace nyala
