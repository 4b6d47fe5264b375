
#include "gateway/write/executor/dump_tombstones.h"

#include <absl/strings/str_replace.h>

#include "client/tombstones.h"
#include "gateway/backend_client.h"
#include "gateway/catalog/partition_dump.h"
#include "gateway/catalog/version_column.h"
#include "gateway/context/settings.h"
#include "gateway/postgres/column_types.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/transaction/commit_settings.h"
#include "gateway/transaction/snapshot.h"
#include "gateway/write/executor/source_row.h"
#include "gateway/write/executor/statement_writes.h"

extern "C" {
#include <catalog/dependency.h>
#include <catalog/namespace.h>
#include <catalog/pg_authid_d.h>
#include <commands/copyfrom_internal.h>
#include <libpq/pqformat.h>
#include <libpq/protocol.h>
#include <mb/pg_wchar.h>
#include <parser/parser.h>
#include <utils/acl.h>
#include <utils/rls.h>
}

namespace nyala {
namespace {

constexpr std::string_view kTombstoneLabel = "tombstone";

void send_line(void* data, int size) {
  StringInfoData message;
  pq_beginmessage(&message, PqMsg_CopyData);
  pq_sendbytes(&message, data, size);
  pq_sendbyte(&message, '\n');
  pq_endmessage(&message);
}

void send_copy_start(int column_count) {
  StringInfoData message;
  pq_beginmessage(&message, PqMsg_CopyOutResponse);
  pq_sendbyte(&message, 0);
  pq_sendint16(&message, column_count);
  for (int index = 0; index < column_count; ++index) pq_sendint16(&message, 0);
  pq_endmessage(&message);
}

Oid get_primary_key_constraint(Relation relation) {
  return get_index_constraint(RelationGetPrimaryKeyIndex(relation, false));
}

char* format_primary_key(Relation relation) {
  const Oid constraint_id = get_primary_key_constraint(relation);
  return psprintf("CONSTRAINT %s %s", quote_identifier(get_constraint_name(constraint_id)),
                  TextDatumGetCString(
                      DirectFunctionCall1(pg_get_constraintdef, ObjectIdGetDatum(constraint_id))));
}

/// False also if the dump has only the rows that policies allow.
bool needs_tombstones(Relation relation) {
  return get_settings().dumps_tombstones && is_nyala_relation(relation) &&
         has_version_column(relation) &&
         check_enable_rls(RelationGetRelid(relation), InvalidOid, true) != RLS_ENABLED;
}

/// A tombstone reveals a key whose row may have been deleted before a grant.
bool can_read_tombstones(Oid relation_id) {
  return object_ownercheck(RelationRelationId, relation_id, GetUserId()) ||
         has_privs_of_role(GetUserId(), ROLE_PG_READ_ALL_DATA);
}

/// pg_dump does not print warnings.
[[noreturn]] void reject_dump(Relation relation, int sqlstate, const char* remedy) {
  ereport(ERROR, errcode(sqlstate),
          errmsg("the dump would lack the versions of the deleted rows of table \"%s\"",
                 RelationGetRelationName(relation)),
          errhint("Dump it %s, or set PGOPTIONS='-c nyala.dump_tombstones=off'.", remedy));
}

/// Returns the constraint if `statement` only adds a named primary key, and otherwise nullptr.
const Constraint* find_added_key(const Node* statement) {
  if (!IsA(statement, AlterTableStmt)) return nullptr;
  const List* commands = reinterpret_cast<const AlterTableStmt*>(statement)->cmds;
  if (list_length(commands) != 1) return nullptr;
  const AlterTableCmd* command = linitial_node(AlterTableCmd, commands);
  if (command->subtype != AT_AddConstraint) return nullptr;
  const Constraint* constraint = castNode(Constraint, command->def);
  return constraint->contype == CONSTR_PRIMARY && constraint->conname != nullptr ? constraint
                                                                                 : nullptr;
}

[[noreturn]] void reject_line(const char* message) {
  ereport(ERROR, errcode(ERRCODE_BAD_COPY_FILE_FORMAT), errmsg("%s", message));
}

/// Omits the constraints of a domain, which the key and version of a tombstone need not satisfy.
Datum parse_base_value(const FormData_pg_attribute& attribute, char* text) {
  int32 modifier = attribute.atttypmod;
  Oid function_id = InvalidOid;
  Oid io_parameter = InvalidOid;
  getTypeInputInfo(getBaseTypeAndTypmod(attribute.atttypid, &modifier), &function_id,
                   &io_parameter);
  return OidInputFunctionCall(function_id, text, io_parameter, modifier);
}

// The remaining functions of this namespace require C++ mode.

/// Returns a scan of the tombstones at the transaction's snapshot, or nullptr if there is no table.
std::unique_ptr<Scanner> open_tombstone_scan(Relation relation) {
  const TableHandle table = open_table_for_scan(relation);
  if (!table) return nullptr;
  return get_backend_client().open_scanner(
      table,
      get_or_throw(make_projection_plan(table->schema, list_tombstone_columns(table->schema))),
      {.snapshot = get_transaction_snapshot(), .changes = kAllTombstones});
}

bool has_tombstones(Relation relation) {
  const std::unique_ptr<Scanner> scanner = open_tombstone_scan(relation);
  return scanner && get_or_throw(get_backend_client().read_batch(*scanner));
}

/// `fields` has an element for each attribute and the last field. Null stands for NULL.
void send_fields(TupleDesc descriptor, std::span<const char* const> fields) {
  std::string line;
  for (int index = 0; index < std::ssize(fields); ++index) {
    if (index < descriptor->natts && TupleDescAttr(descriptor, index)->attisdropped) continue;
    line += fields[index] == nullptr
                ? "\\N"
                : absl::StrReplaceAll(
                      fields[index], {{"\\", "\\\\"}, {"\t", "\\t"}, {"\n", "\\n"}, {"\r", "\\r"}});
    line += '\t';
  }
  line.pop_back();
  pg_call([&] {
    char* text = pg_server_to_client(line.c_str(), static_cast<int>(line.size()));
    send_line(text, static_cast<int>(strlen(text)));
  });
}

void send_tombstones(Relation relation) {
  const std::unique_ptr<Scanner> scanner = open_tombstone_scan(relation);
  const TupleDesc descriptor =
      pg_call([&] { return CreateTupleDescCopy(RelationGetDescr(relation)); });
  const std::vector<ColumnId> columns =
      list_tombstone_columns(get_relation_table(relation)->schema);
  ExprContext* const context = pg_call([] { return CreateStandaloneExprContext(); });
  std::vector<const char*> fields(descriptor->natts + 1);
  while (scanner) {
    const std::optional<ColumnBatch> rows = get_or_throw(get_backend_client().read_batch(*scanner));
    if (!rows) break;
    if (fields.back() == nullptr) {
      fields.back() = pg_call([&] { return format_primary_key(relation); });
      send_fields(descriptor, fields);
      fields.back() = kTombstoneLabel.data();
    }
    for (size_t row = 0; row < rows->row_count; ++row) {
      const RowMemoryScope memory(context);
      for (size_t index = 0; index < columns.size(); ++index) {
        const int attribute_index = get_attribute_number(columns[index]) - 1;
        const FormData_pg_attribute& attribute = *TupleDescAttr(descriptor, attribute_index);
        fields[attribute_index] = pg_call([&] {
          CHECK_FOR_INTERRUPTS();
          return format_datum(attribute.atttypid,
                              make_column_datum(attribute, rows->columns[index].get_value(row)));
        });
      }
      send_fields(descriptor, fields);
    }
  }
}

}  // namespace

bool is_tombstone_dump(const CopyStmt* statement, Relation relation, const char* query_string) {
  return std::string_view(query_string).ends_with(" TO stdout;") && statement->options == NIL &&
         namespace_search_path[0] == '\0' && XactReadOnly && IsolationUsesXactSnapshot() &&
         whereToSendOutput == DestRemote && statement->filename == nullptr &&
         needs_tombstones(relation) &&
         equal(CopyGetAttnums(RelationGetDescr(relation), relation, statement->attlist),
               CopyGetAttnums(RelationGetDescr(relation), relation, NIL));
}

uint64_t send_dump_data(Relation relation, Node* query, const char* query_string) {
  ParseState* parse_state = make_parsestate(nullptr);
  parse_state->p_sourcetext = query_string;
  RawStmt* raw_query = makeNode(RawStmt);
  raw_query->stmt = query;
  const CopyToState state =
      BeginCopyTo(parse_state, nullptr, raw_query, InvalidOid, nullptr, false, send_line, NIL, NIL);
  const bool is_permitted = can_read_tombstones(RelationGetRelid(relation));
  if (!is_permitted && cpp_call([&] { return has_tombstones(relation); }))
    reject_dump(relation, ERRCODE_INSUFFICIENT_PRIVILEGE, "as its owner or with pg_read_all_data");
  send_copy_start(list_length(CopyGetAttnums(RelationGetDescr(relation), relation, NIL)));
  const uint64_t row_count = DoCopyTo(state);
  EndCopyTo(state);
  if (is_permitted) cpp_call([&] { send_tombstones(relation); });
  pq_putemptymessage(PqMsg_CopyDone);
  return row_count;
}

void check_dump_cursor(const UtilityCall& call) {
  if (!IsA(call.get_statement(), DeclareCursorStmt) || !is_dump_cursor(call.query_string)) return;
  const Query* query = castNode(Query, castNode(DeclareCursorStmt, call.get_statement())->query);
  if (query->rtable == NIL) return;
  const Oid relation_id = linitial_node(RangeTblEntry, query->rtable)->relid;
  if (!OidIsValid(relation_id) || !is_nyala_relation(relation_id) ||
      pg_class_aclcheck(relation_id, GetUserId(), ACL_SELECT) != ACLCHECK_OK) {
    return;
  }
  const Relation relation = table_open(relation_id, AccessShareLock);
  if (needs_tombstones(relation) && cpp_call([&] { return has_tombstones(relation); }))
    reject_dump(relation, ERRCODE_FEATURE_NOT_SUPPORTED, "without --inserts");
  table_close(relation, NoLock);
}

bool DumpDataReader::is_needed(const CopyStmt* statement, Relation relation) {
  return is_restoring_dump() && statement->options == NIL &&
         find_version_column_name(RelationGetRelid(relation)) != nullptr;
}

DumpDataReader::DumpDataReader(Relation relation)
    : relation_id_(RelationGetRelid(relation)),
      descriptor_(CreateTupleDescCopy(RelationGetDescr(relation))),
      tombstones_(tuplestore_begin_heap(false, false, maintenance_work_mem)) {}

bool DumpDataReader::read_row(CopyFromState state, ExprContext* context, TupleTableSlot* row) {
  const int column_count = list_length(state->attnumlist);
  char** fields = nullptr;
  for (int field_count = 0; NextCopyFromRawFields(state, &fields, &field_count);) {
    const bool is_row = field_count == column_count;
    if (field_count < column_count) reject_line("missing data for a column");
    const char* label = is_row ? nullptr : fields[column_count];
    if (!is_row &&
        (field_count > column_count + 1 || label == nullptr ||
         (key_definition_ == nullptr ? !std::string_view(label).starts_with("CONSTRAINT ")
                                     : label != kTombstoneLabel))) {
      reject_line("extra data after last expected column");
    }
    if (!is_row && key_definition_ == nullptr) {
      key_definition_ = MemoryContextStrdup(memory_, label);
      continue;
    }
    std::fill_n(row->tts_isnull, descriptor_->natts, true);
    foreach_int(attribute, state->attnumlist) {
      const int index = attribute - 1;
      char* text = fields[foreach_current_index(attribute)];
      if (text == nullptr && !is_row) continue;
      state->cur_attname = NameStr(TupleDescAttr(descriptor_, index)->attname);
      state->cur_attval = text;
      row->tts_values[index] =
          is_row ? InputFunctionCall(&state->in_functions[index], text, state->typioparams[index],
                                     TupleDescAttr(descriptor_, index)->atttypmod)
                 : parse_base_value(*TupleDescAttr(descriptor_, index), text);
      row->tts_isnull[index] = text == nullptr;
      state->cur_attname = state->cur_attval = nullptr;
    }
    if (is_row) {
      for (const int index : std::span(state->defmap, state->num_defaults)) {
        row->tts_values[index] =
            ExecEvalExpr(state->defexprs[index], context, &row->tts_isnull[index]);
      }
      return true;
    }
    tuplestore_putvalues(tombstones_, descriptor_, row->tts_values, row->tts_isnull);
    CHECK_FOR_INTERRUPTS();
    ResetExprContext(context);
  }
  return false;
}

void DumpDataReader::restore_tombstones() {
  if (key_definition_ != nullptr) {
    if (const AclResult result = pg_class_aclcheck(relation_id_, GetUserId(), ACL_DELETE))
      aclcheck_error(result, OBJECT_TABLE, get_rel_name(relation_id_));
    const Relation relation = table_open(relation_id_, NoLock);
    const bool has_key = has_version_column(relation);
    table_close(relation, NoLock);
    if (!has_key) add_primary_key();
    cpp_call([&] { buffer_deletions(); });
    CommandCounterIncrement();
  }
  tuplestore_end(tombstones_);
}

void DumpDataReader::add_primary_key() const {
  cpp_call([&] {
    const std::string sql =
        fmt::format("ALTER TABLE {} ADD {}", get_relation_sql(relation_id_), key_definition_);
    pg_call([&] {
      const List* statements = raw_parser(sql.c_str(), RAW_PARSE_DEFAULT);
      if (list_length(statements) != 1 ||
          find_added_key(linitial_node(RawStmt, statements)->stmt) == nullptr) {
        reject_line("the first line of the tombstones does not define a primary key");
      }
    });
    execute_sql(sql);
  });
  CommandCounterIncrement();
}

void DumpDataReader::buffer_deletions() const {
  const OpenRelation table(relation_id_, NoLock);
  StatementWrites writes(table.get_relation(), /*is_immediate=*/false);
  const Schema& schema = writes.get_schema();
  const std::vector<ColumnId> columns = list_tombstone_columns(schema);
  const auto create_builder = [&] {
    return BatchBuilder(schema, {OperationKind::kDelete, {{.column = schema.version_column}}}, {});
  };
  BatchBuilder deletions = create_builder();
  TupleTableSlot* const row =
      pg_call([&] { return MakeSingleTupleTableSlot(descriptor_, &TTSOpsMinimalTuple); });
  ExprContext* const context = pg_call([] { return CreateStandaloneExprContext(); });
  std::vector<ValueView> values(columns.size());
  while (pg_call([&] { return tuplestore_gettupleslot(tombstones_, true, false, row); })) {
    const RowMemoryScope memory(context);
    pg_call([&] {
      CHECK_FOR_INTERRUPTS();
      slot_getallattrs(row);
      for (size_t index = 0; index < columns.size(); ++index) {
        values[index] = get_slot_value(row, *schema.find_column(columns[index]));
        if (is_null(values[index])) reject_line("a tombstone lacks the table's key or version");
      }
    });
    deletions.append_row(values);
    if (deletions.is_full())
      writes.buffer_validated_rows(std::exchange(deletions, create_builder()), false);
  }
  if (deletions.batch.rows.row_count > 0) writes.buffer_validated_rows(std::move(deletions), false);
  pg_call([&] { ExecDropSingleTupleTableSlot(row); });
}

void skip_restored_primary_key(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  const Constraint* key = find_added_key(call.get_statement());
  if (key == nullptr || !is_restoring_dump()) return run_next(call);
  const Oid relation_id =
      RangeVarGetRelid(castNode(AlterTableStmt, call.get_statement())->relation, NoLock, true);
  if (!OidIsValid(relation_id) || find_version_column_name(relation_id) == nullptr)
    return run_next(call);
  const Relation relation = table_open(relation_id, AccessShareLock);
  const bool is_restored =
      has_version_column(relation) &&
      strcmp(get_constraint_name(get_primary_key_constraint(relation)), key->conname) == 0 &&
      cpp_call([&] {
        const auto table = get_relation_table(relation);
        const Schema& schema = table->schema;
        return std::ranges::equal(
            schema.key_columns, std::views::iota(0, list_length(key->keys)), {},
            [&](ColumnId id) { return std::string_view(schema.find_column(id)->name); },
            [&](int index) { return std::string_view(strVal(list_nth(key->keys, index))); });
      });
  // A lock that the statement then raises could deadlock.
  table_close(relation, AccessShareLock);
  if (!is_restored) run_next(call);
}

}  // namespace nyala
