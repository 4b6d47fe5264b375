#include "protocol/catalog_change.pb.h"

#include "gateway/ddl/statement/materialized_views.h"

#include <utility>

#include "gateway/catalog/relation_table.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/statement_context.h"
#include "gateway/ddl/ddl_transaction.h"
#include "gateway/ddl/replay/catalog_worker.h"
#include "gateway/ddl/statement/sql_rules.h"
#include "gateway/ddl/statement/statement_policy.h"
#include "gateway/ddl/statement/statement_text.h"
#include "gateway/ddl/table/saved_rows.h"
#include "gateway/ddl/table/table_query.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/table_reads.h"

extern "C" {
#include <catalog/namespace.h>
#include <catalog/pg_authid_d.h>
#include <commands/matview.h>
#include <commands/tablecmds.h>
#include <parser/analyze.h>
#include <utils/ruleutils.h>
}

namespace nyala {
namespace {

/// Returns copies of FormData_pg_index. Requires PostgreSQL mode.
List* list_unique_indexes(Relation view) {
  List* indexes = NIL;
  foreach_oid(index_id, RelationGetIndexList(view)) {
    auto* index = static_cast<Form_pg_index>(
        GETSTRUCT(SearchSysCacheCopy1(INDEXRELID, ObjectIdGetDatum(index_id))));
    if (index->indisunique) indexes = lappend(indexes, index);
  }
  return indexes;
}

/// Throws 23505 if the rows of `source_sql` violate a unique index of `view`.
void check_unique_keys(Relation view, const std::string& source_sql,
                       QueryEnvironment* environment) {
  List* indexes = pg_call([&] { return list_unique_indexes(view); });
  foreach_ptr(FormData_pg_index, index, indexes) {
    const std::string sql = fmt::format(
        "SELECT FROM {0} WHERE {1} OR ROW({2}) IS NOT NULL "
        "GROUP BY {2} HAVING count(*) > 1 LIMIT 1",
        source_sql, index->indnullsnotdistinct,
        pg_call([&] { return pg_get_indexdef_columns(index->indexrelid, false); }));
    if (run_table_query(RelationGetRelid(view), sql, None_Receiver, environment) == 0) continue;
    throw SqlError{
        .sqlstate = ERRCODE_UNIQUE_VIOLATION,
        .message = fmt::format("materialized view \"{}\" has duplicate keys of unique index \"{}\"",
                               RelationGetRelationName(view),
                               pg_call([&] { return get_rel_name(index->indexrelid); }))};
  }
}

/// A scan of the view would instead also see the rows of an overlapping refresh.
void check_saved_keys(Relation view, const SavedRows& rows) {
  char name[] = "new_rows";
  EphemeralNamedRelationData source{
      .md = {.name = name,
             .reliddesc = RelationGetRelid(view),
             .enrtype = ENR_NAMED_TUPLESTORE,
             .enrtuples = static_cast<double>(tuplestore_tuple_count(rows.store))},
      .reldata = rows.store};
  QueryEnvironment* environment = pg_call([] { return create_queryEnv(); });
  pg_call([&] { register_ENR(environment, &source); });
  check_unique_keys(view, name, environment);
  pg_call([&] { tuplestore_select_read_pointer(rows.store, 0); });
}

/// Writes the catalog only for a change, so that a repeated REFRESH adds no statement to the log.
void set_populated_state(Relation view, bool is_populated) {
  if (RelationIsPopulated(view) == is_populated) return;
  pg_call([&] { SetMatViewPopulatedState(view, is_populated); });
  const Oid view_id = RelationGetRelid(view);
  if (is_catalog_worker() || !can_record_unpopulated_views()) return;
  pb::TableChange change;
  *change.mutable_set_sql_rules() = read_relation_rules(view);
  record_table_change(view_id, get_table_name(view_id), std::move(change));
}

void check_concurrent_refresh(Relation view, const RefreshMatViewStmt* statement) {
  if (!RelationIsPopulated(view))
    throw_unsupported("CONCURRENTLY requires a populated materialized view");
  if (statement->skipData) {
    throw SqlError{.sqlstate = ERRCODE_SYNTAX_ERROR,
                   .message = "CONCURRENTLY conflicts with WITH NO DATA"};
  }
  if (pg_call([&] { return list_unique_indexes(view); }) != NIL) return;
  throw SqlError{
      .sqlstate = ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
      .message = fmt::format("CONCURRENTLY requires a unique index on materialized view \"{}\"",
                             RelationGetRelationName(view))};
}

/// Unlike a truncation, this keeps the rows for earlier snapshots.
void delete_all_rows(Oid view_id) {
  get_transaction_context().requires_atomic_commit = true;
  uint64_t row_count = 0;
  // The snapshot of a REPEATABLE READ transaction can lack the rows of an earlier refresh.
  run_ddl_scan(view_id, &TableReadTimes::locked_time, [&] {
    run_with_local_settings([&] {
      set_setting("nyala.snapshot_timestamp", "0");
      row_count = execute_sql_as(BOOTSTRAP_SUPERUSERID, "DELETE FROM " + get_relation_sql(view_id));
    });
  });
  // Of two overlapping refreshes, only one can commit the deletion of a row.
  if (row_count > 0) return;
  // Only a commit with DDL checks require_unchanged_table.
  record_change_without_effect(view_id);
}

/// Inserts the result of the view's query, and returns its row count. The query's functions see the
/// view as it was after `operation_count` operations, and before the truncation of a refresh.
uint64_t insert_view_rows(Oid view_id, const UtilityCall& call, OperationIndex operation_count) {
  const OpenRelation open_view(view_id, NoLock);
  const Relation view = open_view.get_relation();
  Oid caller_id = InvalidOid;
  int caller_context = 0;
  GetUserIdAndSecContext(&caller_id, &caller_context);
  // After an error, the abort restores the user.
  SetUserIdAndSecContext(view->rd_rel->relowner, caller_context | SECURITY_RESTRICTED_OPERATION);
  const SavedRows rows = save_rows([&](DestReceiver* destination) {
    get_transaction().get_writes().run_with_operation_limit(view_id, operation_count, [&] {
      run_with_local_settings([&] {
        pg_call([&] {
          RestrictSearchPath();
          run_analyzed_query(linitial_node(Query, view->rd_rules->rules[0]->actions),
                             {.query_string = call.query_string}, destination);
        });
      });
    });
  });
  check_saved_keys(view, rows);
  uint64_t row_count = 0;
  if (is_concurrent_refresh(call.get_statement())) {
    row_count = load_rows(view, rows);
  } else {
    // PostgreSQL freezes these rows, so earlier commands see them too.
    get_transaction().get_writes().run_rewrite(view_id, [&] {
      if (IsA(call.get_statement(), RefreshMatViewStmt)) record_truncated_table(view_id);
      row_count = load_rows(view, rows);
    });
  }
  SetUserIdAndSecContext(caller_id, caller_context);
  return row_count;
}

/// Returns the view if it needs rows, and otherwise InvalidOid.
Oid run_view_creation(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  const IntoClause* target = castNode(CreateTableAsStmt, call.get_statement())->into;
  // PostgreSQL has analyzed the query without the DDL lock. Its names must instead resolve as they
  // will in a replay.
  PlannedStmt unanalyzed = *call.planned;
  unanalyzed.utilityStmt = parse_single_statement(
      get_statement_text(call.planned, call.query_string), get_lexer_settings());
  if (unanalyzed.utilityStmt == nullptr)
    throw_unsupported("other gateways would parse this statement differently");
  const Oid view_id = create_missing_relation(
      target->rel, [&] { pg_call([&] { run_next(call.replace_statement(&unanalyzed)); }); });
  return target->skipData ? InvalidOid : view_id;
}

}  // namespace

void fill_materialized_view(const UtilityCall& call, NextStep<UtilityCall> run_next) {
  Node* statement = call.get_statement();
  const bool is_creation = IsA(statement, CreateTableAsStmt) &&
                           castNode(CreateTableAsStmt, statement)->objtype == OBJECT_MATVIEW;
  if (!(is_creation || IsA(statement, RefreshMatViewStmt)) || is_catalog_worker() ||
      cpp_call([&] { return classify_statement(statement); }) == StatementScope::kSession) {
    return run_next(call);
  }
  const OperationIndex operation_count = get_transaction().get_writes().get_operation_count();
  Oid view_id = InvalidOid;
  if (is_creation) {
    view_id = cpp_call([&] { return run_view_creation(call, run_next); });
  } else {
    run_next(call);
    const RefreshMatViewStmt* refresh = castNode(RefreshMatViewStmt, statement);
    if (!refresh->skipData) view_id = RangeVarGetRelid(refresh->relation, NoLock, false);
  }
  if (!OidIsValid(view_id)) return;
  const uint64_t row_count =
      cpp_call([&] { return insert_view_rows(view_id, call, operation_count); });
  if (is_creation && call.completion != nullptr)
    SetQueryCompletion(call.completion, CMDTAG_SELECT, row_count);
  CommandCounterIncrement();
}

void check_populated_views(const ExecutorStartCall& call) {
  if ((call.flags & (EXEC_FLAG_EXPLAIN_ONLY | EXEC_FLAG_WITH_NO_DATA)) != 0) return;
  foreach_node(RangeTblEntry, entry, call.query->plannedstmt->rtable) {
    if (entry->relkind != RELKIND_MATVIEW) continue;
    const Relation view = table_open(entry->relid, NoLock);
    if (!RelationIsPopulated(view)) {
      ereport(
          ERROR, errcode(ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE),
          errmsg("materialized view \"%s\" has not been populated", RelationGetRelationName(view)),
          errhint("Run REFRESH MATERIALIZED VIEW."));
    }
    table_close(view, NoLock);
  }
}

void check_writable_relation(Relation relation) {
  if (relation->rd_rel->relkind != RELKIND_MATVIEW) return;
  const Node* statement = get_statement_context().ddl.cluster_statement;
  if (statement != nullptr && IsA(statement, RefreshMatViewStmt)) return;
  ereport(ERROR, errcode(ERRCODE_WRONG_OBJECT_TYPE),
          errmsg("cannot change materialized view \"%s\"", RelationGetRelationName(relation)));
}

void create_materialized_view(CreateTableAsStmt* statement, const RunStatement& run_statement) {
  if (!IsA(statement->query, Query)) {
    pg_call([&] {
      RawStmt* unanalyzed = makeNode(RawStmt);
      unanalyzed->stmt = reinterpret_cast<Node*>(statement);
      // It changes `statement` in place.
      parse_analyze_fixedparams(unanalyzed, "", nullptr, 0, nullptr);
    });
  }
  IntoClause* target = statement->into;
  const bool is_populated = !std::exchange(target->skipData, true);
  CreateStmt creation{.type = T_CreateStmt,
                      .relation = target->rel,
                      .options = target->options,
                      .tablespacename = target->tableSpaceName,
                      .accessMethod = target->accessMethod};
  const Oid view_id = create_missing_relation(target->rel, [&] {
    create_table(&creation, [&] {
      target->options = creation.options;
      target->accessMethod = creation.accessMethod;
      run_statement();
    });
  });
  if (OidIsValid(view_id))
    set_populated_state(OpenRelation(view_id, NoLock).get_relation(), is_populated);
}

void clear_materialized_view(const RefreshMatViewStmt* statement) {
  const Oid view_id = pg_call([&] {
    return RangeVarGetRelidExtended(statement->relation,
                                    statement->concurrent ? ExclusiveLock : AccessExclusiveLock, 0,
                                    RangeVarCallbackMaintainsTable, nullptr);
  });
  const OpenRelation open_view(view_id, NoLock);
  const Relation view = open_view.get_relation();
  if (view->rd_rel->relkind != RELKIND_MATVIEW) {
    throw_unsupported(
        fmt::format("\"{}\" is not a materialized view", RelationGetRelationName(view)));
  }
  pg_call([&] { CheckTableNotInUse(view, "REFRESH MATERIALIZED VIEW"); });
  // Otherwise this result could replace a newer one of another gateway, or be added to it.
  if (const TableHandle table = is_catalog_worker() ? nullptr : open_table_for_scan(view))
    require_unchanged_table(view_id, table);
  if (statement->concurrent) {
    check_concurrent_refresh(view, statement);
    return delete_all_rows(view_id);
  }
  set_populated_state(view, !statement->skipData);
  if (statement->skipData || is_catalog_worker()) return record_truncated_table(view_id);
  // This acquisition outlasts the statement's own, for the truncation in insert_view_rows.
  acquire_ddl_lock();
}

void check_unique_indexes(Oid view_id) {
  const OpenRelation open_view(view_id, NoLock);
  const Relation view = open_view.get_relation();
  // A table may have taken the name since classify_statement.
  if (view->rd_rel->relkind != RELKIND_MATVIEW) reject_unique_constraint();
  if (!RelationIsPopulated(view)) return;
  run_ddl_scan(view_id, &TableReadTimes::locked_time,
               [&] { check_unique_keys(view, get_relation_sql(view_id), nullptr); });
}

}  // namespace nyala
