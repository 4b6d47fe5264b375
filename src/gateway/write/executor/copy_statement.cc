#include "gateway/write/executor/copy_statement.h"

#include "gateway/catalog/partition_access.h"
#include "gateway/catalog/partition_views.h"
#include "gateway/catalog/version_column.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/statement/materialized_views.h"
#include "gateway/sequence/sequence_functions.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/write/executor/dump_tombstones.h"
#include "gateway/write/executor/text_input.h"
#include "gateway/write/executor/write_executor.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_authid_d.h>
#include <commands/copyfrom_internal.h>
#include <optimizer/optimizer.h>
#include <parser/parse_coerce.h>
#include <parser/parse_collate.h>
#include <parser/parse_expr.h>
#include <parser/parse_relation.h>
#include <utils/acl.h>
#include <utils/rls.h>
}

namespace nyala {
namespace {

void convert_to_query(CopyStmt* statement, Relation relation) {
  SelectStmt* query = makeNode(SelectStmt);
  const TupleDesc descriptor = RelationGetDescr(relation);
  foreach_int(attribute, CopyGetAttnums(descriptor, relation, statement->attlist)) {
    ColumnRef* column = makeNode(ColumnRef);
    column->fields = lappend(
        NIL, makeString(pstrdup(NameStr(TupleDescAttr(descriptor, attribute - 1)->attname))));
    column->location = -1;
    ResTarget* target = makeNode(ResTarget);
    target->val = reinterpret_cast<Node*>(column);
    target->location = -1;
    query->targetList = lappend(query->targetList, target);
  }
  query->fromClause = lappend(NIL, statement->relation);
  statement->query = reinterpret_cast<Node*>(query);
  statement->relation = nullptr;
  statement->attlist = NIL;
}

ParseNamespaceItem* add_copy_target(const CopyStmt* statement, Relation relation,
                                    ParseState* parse_state) {
  ParseNamespaceItem* item =
      addRangeTableEntryForRelation(parse_state, relation, RowExclusiveLock,
                                    makeAlias(statement->relation->relname, NIL), false, false);
  // With an alias, a column could not be qualified with the schema.
  item->p_rte->alias = nullptr;
  RTEPermissionInfo* permissions = item->p_perminfo;
  permissions->requiredPerms = ACL_INSERT;
  foreach_int(attribute, CopyGetAttnums(RelationGetDescr(relation), relation, statement->attlist)) {
    permissions->insertedCols =
        bms_add_member(permissions->insertedCols, attribute - FirstLowInvalidHeapAttributeNumber);
  }
  return item;
}

/// Applies the checks of PostgreSQL's DoCopy to `relation`, which is `table` or its partition. Adds
/// `table` to `parse_state`, with the name of `relation`.
void check_copy_privileges(const CopyStmt* statement, Relation table, Relation relation,
                           ParseState* parse_state) {
  PreventCommandIfReadOnly("COPY FROM");
  const Oid required_role =
      statement->is_program ? ROLE_PG_EXECUTE_SERVER_PROGRAM : ROLE_PG_READ_SERVER_FILES;
  if (statement->filename != nullptr && !has_privs_of_role(GetUserId(), required_role)) {
    ereport(ERROR, errcode(ERRCODE_INSUFFICIENT_PRIVILEGE),
            errmsg("permission denied to COPY from a file or program"),
            errhint("Anyone can COPY from stdin, as psql's \\copy command does."));
  }
  ParseNamespaceItem* item = add_copy_target(statement, table, parse_state);
  addNSItemToQuery(parse_state, item, false, true, true);
  const Oid table_id = RelationGetRelid(table);
  if (relation != table) {
    item->p_perminfo->checkAsUser = get_partition_writer(table_id, GetUserId());
    add_copy_target(statement, relation, parse_state);
  }
  check_replacing_insert(table, parse_state->p_rteperminfos);
  ExecCheckPermissions(parse_state->p_rtable, parse_state->p_rteperminfos, true);
  if (relation != table ? has_partition_row_security(table_id, InvalidOid)
                        : check_enable_rls(table_id, InvalidOid, false) == RLS_ENABLED) {
    ereport(ERROR, errcode(ERRCODE_FEATURE_NOT_SUPPORTED),
            errmsg("COPY FROM is not supported with row-level security"));
  }
}

/// Reads the rows of COPY FROM that pass its WHERE clause. Requires PostgreSQL mode.
class CopyReader {
 public:
  CopyReader(const CopyStmt* statement, Relation relation, ParseState* parse_state,
             EState* executor, DumpDataReader* dump_reader)
      : context_(GetPerTupleExprContext(executor)),
        row_(create_row_slot(relation, executor)),
        dump_reader_(dump_reader) {
    if (statement->whereClause != nullptr) {
      Node* condition = coerce_to_boolean(
          parse_state, transformExpr(parse_state, statement->whereClause, EXPR_KIND_COPY_WHERE),
          "WHERE");
      assign_expr_collations(parse_state, condition);
      find_used_attributes(condition, kTargetVarno, relation);  // Rejects system columns.
      condition_ = ExecPrepareQual(lappend(NIL, condition), executor);
    }
    state_ = BeginCopyFrom(parse_state, relation, nullptr, statement->filename,
                           statement->is_program, nullptr, statement->attlist, statement->options);
    foreach_int(attribute, state_->attnumlist)
        accelerate_input_function(state_->in_functions[attribute - 1]);
    for (int index = 0; index < RelationGetNumberOfAttributes(relation); ++index) {
      // The element of a dropped column is uninitialized.
      if (TupleDescAttr(RelationGetDescr(relation), index)->attisdropped) continue;
      ExprState*& column_default = state_->defexprs[index];
      if (column_default == nullptr || !IsA(column_default->expr, NextValueExpr)) continue;
      column_default = ExecInitExpr(reinterpret_cast<Expr*>(replace_identity_defaults(
                                        reinterpret_cast<Node*>(column_default->expr))),
                                    nullptr);
    }
  }

  CopyFromState get_state() const { return state_; }

  /// Returns a row in per-tuple memory, or nullptr at the end.
  TupleTableSlot* read_row() {
    const MemoryContext caller_memory = MemoryContextSwitchTo(context_->ecxt_per_tuple_memory);
    bool has_row = false;
    while ((has_row = parse_row()) && !accept_row()) {
      CHECK_FOR_INTERRUPTS();
      ResetExprContext(context_);
    }
    MemoryContextSwitchTo(caller_memory);
    return has_row ? row_ : nullptr;
  }

  void close_reader() {
    if (state_->num_errors > 0 && state_->opts.log_verbosity >= COPY_LOG_VERBOSITY_DEFAULT) {
      ereport(NOTICE, errmsg(UINT64_FORMAT " rows were skipped due to data type incompatibility",
                             state_->num_errors));
    }
    EndCopyFrom(state_);
  }

 private:
  bool parse_row() {
    return dump_reader_ != nullptr
               ? dump_reader_->read_row(state_, context_, row_)
               : NextCopyFrom(state_, context_, row_->tts_values, row_->tts_isnull);
  }

  bool accept_row() {
    if (state_->escontext != nullptr && state_->escontext->error_occurred) {
      state_->escontext->error_occurred = false;
      // A later error would show what has replaced the value in memory (CVE-2026-116310).
      state_->cur_attname = nullptr;
      state_->cur_attval = nullptr;
      const int64 limit = state_->opts.reject_limit;
      if (limit == 0 || state_->num_errors <= static_cast<uint64>(limit)) return false;
      ereport(ERROR, errcode(ERRCODE_INVALID_TEXT_REPRESENTATION),
              errmsg("skipped more than REJECT_LIMIT (" INT64_FORMAT
                     ") rows due to data type incompatibility",
                     limit));
    }
    context_->ecxt_scantuple = row_;
    return ExecQual(condition_, context_);
  }

  ExprContext* context_;
  TupleTableSlot* row_;
  /// Null unless the data may have tombstones.
  DumpDataReader* dump_reader_;
  ExprState* condition_ = nullptr;
  CopyFromState state_ = nullptr;
};

uint64_t write_rows(CopyReader& reader, const WritePlan& plan, Relation relation, EState* executor,
                    bool is_immediate) {
  const NestedContext context;
  set_utility_scope();
  WriteExecutor writer(plan, relation, executor, is_immediate);
  // PostgreSQL's errors name the current line. An exception concerns a batch of rows, and does not.
  const ErrorContextScope line_context(CopyFromErrorCallback, reader.get_state());
  while (TupleTableSlot* row = pg_call([&] { return reader.read_row(); })) writer.write_row(row);
  return writer.finish_statement();
}

/// `partition` is the partition of `relation` that the statement names, or nullptr.
uint64_t copy_into_table(const CopyStmt* statement, Relation relation, Relation partition,
                         const char* query_string, DumpDataReader* dump_reader) {
  ParseState* parse_state = make_parsestate(nullptr);
  parse_state->p_sourcetext = query_string;
  check_copy_privileges(statement, relation, partition != nullptr ? partition : relation,
                        parse_state);

  EState* executor = CreateExecutorState();
  const MemoryContext caller_memory = MemoryContextSwitchTo(executor->es_query_cxt);
  WritePlan plan{.relation_id = RelationGetRelid(relation), .is_blind = true};
  if (partition != nullptr) plan.partition_checks = list_partition_checks(partition);
  for (int attribute = 1; attribute <= RelationGetNumberOfAttributes(relation); ++attribute) {
    plan.source_attributes = lappend_int(plan.source_attributes, attribute);
  }
  CopyReader reader(statement, relation, parse_state, executor, dump_reader);
  // A simple query sends its command tag after the commit, which finds the duplicate keys.
  // That commit does not correct the tag for the rows with an outdated version.
  const bool is_immediate =
      query_string == debug_query_string && !IsTransactionBlock() && !has_version_column(relation);
  const uint64_t row_count =
      cpp_call([&] { return write_rows(reader, plan, relation, executor, is_immediate); });
  reader.close_reader();
  MemoryContextSwitchTo(caller_memory);
  ExecResetTupleTable(executor->es_tupleTable, false);
  FreeExecutorState(executor);
  return row_count;
}

}  // namespace

void run_copy_statement(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  if (!IsA(call.get_statement(), CopyStmt)) return run_next(call);
  const UtilityCall copy =
      call.replace_statement(castNode(PlannedStmt, copyObjectImpl(call.planned)));
  CopyStmt* const statement = castNode(CopyStmt, copy.get_statement());
  if (statement->relation == nullptr) return run_next(copy);
  const Relation relation =
      table_openrv(statement->relation, statement->is_from ? RowExclusiveLock : AccessShareLock);
  const Oid parent_id = find_partition_parent(RelationGetRelid(relation));
  const bool is_nyala_table = is_nyala_relation(relation) || OidIsValid(parent_id);
  if (!is_nyala_table) {
    table_close(relation, NoLock);
    return run_next(copy);
  }
  uint64_t row_count = 0;
  if (statement->is_from) {
    const Relation partition = OidIsValid(parent_id) ? relation : nullptr;
    const Relation table =
        table_open(partition != nullptr ? parent_id : RelationGetRelid(relation), RowExclusiveLock);
    check_writable_relation(table);
    std::optional<DumpDataReader> dump_reader;
    if (DumpDataReader::is_needed(statement, relation)) dump_reader.emplace(relation);
    row_count = copy_into_table(statement, table, partition, call.query_string,
                                dump_reader ? &*dump_reader : nullptr);
    table_close(table, NoLock);
    table_close(relation, NoLock);
    CommandCounterIncrement();
    if (dump_reader) dump_reader->restore_tombstones();
  } else {
    const bool has_tombstones = is_tombstone_dump(statement, relation, call.query_string);
    convert_to_query(statement, relation);
    if (has_tombstones) row_count = send_dump_data(relation, statement->query, call.query_string);
    table_close(relation, NoLock);
    if (!has_tombstones) return run_next(copy);
  }
  if (call.completion != nullptr) SetQueryCompletion(call.completion, CMDTAG_COPY, row_count);
}

}  // namespace nyala
