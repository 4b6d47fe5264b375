#include "client/master_call.h"

#include "gateway/ddl/statement/table_rewrite.h"

#include <fmt/ranges.h>

#include <algorithm>

#include "common/data/hidden_key.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/range_column.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/catalog/user_types.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/range_partitions.h"
#include "gateway/ddl/statement/table_options.h"
#include "gateway/ddl/statement/table_query.h"
#include "gateway/ddl/statement/table_statements.h"
#include "gateway/ddl/statement/type_statements.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/sequence/sequence_functions.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/table_reads.h"
#include "gateway/write/executor/source_row.h"
#include "gateway/write/executor/statement_writes.h"

extern "C" {
#include <executor/tstoreReceiver.h>
#include <rewrite/rewriteHandler.h>
}

namespace nyala {
namespace {

bool has_constraint(const ColumnDef* column, ConstrType type) {
  foreach_node(Constraint, constraint, column->constraints) {
    if (constraint->contype == type) return true;
  }
  return false;
}

bool is_serial_type(const TypeName* type) {
  constexpr std::array<std::string_view, 6> kNames = {"smallserial", "serial",  "bigserial",
                                                      "serial2",     "serial4", "serial8"};
  return list_length(type->names) == 1 &&
         std::ranges::contains(kNames, std::string_view(strVal(linitial(type->names))));
}

/// Requires PostgreSQL mode.
bool is_rewriting_command(Relation relation, const Schema& schema, const AlterTableCmd* command) {
  const Oid relation_id = RelationGetRelid(relation);
  // PostgreSQL rejects a second primary key, unless another command drops the first.
  const bool can_add_key = has_hidden_key(schema);
  switch (command->subtype) {
    case AT_AddConstraint:
      return can_add_key && castNode(Constraint, command->def)->contype == CONSTR_PRIMARY;
    case AT_DropConstraint:
      // A constraint has the name of its index.
      return !can_add_key &&
             strcmp(command->name, get_rel_name(RelationGetPrimaryKeyIndex(relation, false))) == 0;
    case AT_DropColumn:
      return std::ranges::contains(get_primary_key(schema), get_attnum(relation_id, command->name),
                                   get_attribute_number);
    case AT_AddColumn: {
      const ColumnDef* column = castNode(ColumnDef, command->def);
      return get_attnum(relation_id, column->colname) == InvalidAttrNumber &&
             (is_serial_type(column->typeName) || has_constraint(column, CONSTR_IDENTITY) ||
              has_rewriting_domain(column) ||
              (can_add_key && has_constraint(column, CONSTR_PRIMARY)));
    }
    default:
      return false;
  }
}

/// Rows that PostgreSQL keeps in a temporary file beyond maintenance_work_mem.
struct SavedRows {
  Tuplestorestate* store = nullptr;
  /// Column N of a row belongs to attribute N of the table.
  TupleDesc descriptor = nullptr;
};

SavedRows save_table_rows(Oid relation_id) {
  SavedRows rows;
  DestReceiver* destination = nullptr;
  const OpenRelation table(relation_id, NoLock);
  pg_call([&] {
    rows = {tuplestore_begin_heap(false, false, maintenance_work_mem),
            CreateTupleDescCopy(RelationGetDescr(table.get_relation()))};
    destination = CreateDestReceiver(DestTuplestore);
    SetTuplestoreDestReceiverParams(destination, rows.store, CurrentMemoryContext, false, nullptr,
                                    nullptr);
  });
  std::vector<std::string> outputs;
  for (int index = 0; index < rows.descriptor->natts; ++index) {
    const FormData_pg_attribute& attribute = *TupleDescAttr(rows.descriptor, index);
    outputs.push_back(attribute.attisdropped ? "NULL"
                                             : quote_sql_identifier(NameStr(attribute.attname)));
  }
  const std::string sql = fmt::format("SELECT {} FROM ONLY {}", fmt::join(outputs, ", "),
                                      get_relation_sql(relation_id));
  if (const TableHandle stored = open_table_for_scan(table.get_relation()))
    get_transaction().reserve_table(stored);
  run_ddl_scan(relation_id, &TableReadTimes::locked_time,
               [&] { run_table_query(relation_id, sql, destination); });
  return rows;
}

/// Writes saved rows to a table that the transaction has created. Unlike INSERT, it evaluates no
/// CHECK constraint: one that is NOT VALID need not hold for them.
class RowLoader {
 public:
  RowLoader(Relation relation, const SavedRows& rows)
      : relation_(relation),
        rows_(rows),
        writes_(relation, /*is_immediate=*/false),
        builder_(writes_.get_schema(), make_insert_spec(writes_.get_schema()),
                 {.is_plain_insert = true}) {
    const Schema& schema = writes_.get_schema();
    for (const ColumnId id : schema.key_columns) columns_.push_back(schema.find_column(id));
    for (const Assignment& assignment : builder_.batch.spec.assignments) {
      columns_.push_back(schema.find_column(assignment.column));
    }
    if (has_hidden_key(schema)) key_generator_ = create_key_generator();
    pg_call([&] { initialize_executor(); });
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
    if (!pg_call([&] { return tuplestore_gettupleslot(rows_.store, true, false, saved_row_); }))
      return false;
    const RowMemoryScope memory(context_);
    values_.clear();
    if (key_generator_) values_.append_range(key_generator_->generate_key());
    if (pg_call([&] { return compute_values(); })) builder_.append_row(values_);
    if (builder_.is_full()) writes_.buffer_blind_rows(builder_);
    return true;
  }

  // The next three require PostgreSQL mode.

  void initialize_executor() {
    executor_ = CreateExecutorState();
    context_ = GetPerTupleExprContext(executor_);
    saved_row_ = ExecInitExtraTupleSlot(executor_, rows_.descriptor, &TTSOpsMinimalTuple);
    new_row_ = create_row_slot(relation_, executor_);
    for (int index = rows_.descriptor->natts; index < RelationGetNumberOfAttributes(relation_);
         ++index) {
      Node* expression = replace_identity_defaults(build_column_default(relation_, index + 1));
      if (expression == nullptr)
        expression = make_domain_null(*TupleDescAttr(RelationGetDescr(relation_), index));
      added_defaults_ =
          lappend(added_defaults_, ExecPrepareExpr(reinterpret_cast<Expr*>(expression), executor_));
    }
  }

  /// Completes values_ from saved_row_. Returns false if a NOT NULL column would be NULL.
  bool compute_values() {
    CHECK_FOR_INTERRUPTS();
    slot_getallattrs(saved_row_);
    const int saved_count = rows_.descriptor->natts;
    std::copy_n(saved_row_->tts_values, saved_count, new_row_->tts_values);
    std::copy_n(saved_row_->tts_isnull, saved_count, new_row_->tts_isnull);
    foreach_ptr(ExprState, state, added_defaults_) {
      const int index = saved_count + foreach_current_index(state);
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
  /// For each attribute that the saved rows lack: the ExprState of its default, or null.
  List* added_defaults_ = NIL;
};

/// Returns the options of the relation, with the values that the masters chose for the defaults.
TableOptions fetch_table_options(Oid relation_id) {
  TableOptions options = read_table_options(relation_id);
  const PendingDefinition pending = get_pending_definition(relation_id);
  options.tablet_count = pending.tablet_count;
  options.replication_factor = pending.replication_factor;
  if (pending.is_created) return options;
  pb::GetTableRequest request;
  request.set_table_id(get_table_id(relation_id).value);
  const pb::GetTableResponse response = get_or_throw(
      call_master(get_backend_client(), kGetTableMethod, request, get_commit_timeout()));
  options.tablet_count = response.table().partition_schema().bucket_count();
  options.replication_factor = response.table().replication_factor();
  return options;
}

/// From here on, the relation counts as one that the transaction has created.
void replace_cluster_table(Relation relation, TableOptions options,
                           std::span<const KeyRange> ranges) {
  const Oid relation_id = RelationGetRelid(relation);
  record_dropped_table(relation_id);
  set_table_id(relation_id, {});
  // PostgreSQL's own rewrite sets a relfrozenxid, which no VACUUM would advance.
  pg_call([&] { RelationSetNewRelfilenumber(relation, RELPERSISTENCE_PERMANENT); });
  options.hash_column_count = std::min<size_t>(
      options.hash_column_count, get_relation_table(relation)->schema.key_columns.size());
  record_created_table(relation, options, ranges);
}

}  // namespace

bool needs_table_rewrite(Oid relation_id, List* commands) {
  const OpenRelation table(relation_id, NoLock);
  const auto local = get_relation_table(table.get_relation());
  foreach_node(AlterTableCmd, command, commands) {
    if (pg_call([&] { return is_rewriting_command(table.get_relation(), local->schema, command); }))
      return true;
  }
  return false;
}

void rewrite_table(Oid relation_id, const std::function<void()>& change_definition) {
  TableOptions options;
  std::vector<KeyRange> ranges;
  std::optional<SavedRows> rows;
  if (!is_catalog_worker()) {
    options = fetch_table_options(relation_id);
    if (get_range_attribute(relation_id) != InvalidAttrNumber) ranges = fetch_ranges(relation_id);
    rows = save_table_rows(relation_id);
  }
  change_definition();
  pg_call([] { CommandCounterIncrement(); });
  const OpenRelation table(relation_id, NoLock);
  check_table_definition(table.get_relation());
  replace_cluster_table(table.get_relation(), std::move(options), ranges);
  if (rows) RowLoader(table.get_relation(), *rows).load_rows();
}

}  // namespace nyala
