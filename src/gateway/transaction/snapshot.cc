#include "gateway/transaction/snapshot.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <memory>
#include <vector>

#include "gateway/backend_client.h"
#include "gateway/catalog/catalog_use.h"
#include "gateway/catalog/history/change_log.h"
#include "gateway/catalog/history/historical_reads.h"
#include "gateway/catalog/relation_table.h"
#include "gateway/changes/policy_snapshots.h"
#include "gateway/context/backend_context.h"
#include "gateway/context/query_context.h"
#include "gateway/context/settings.h"
#include "gateway/context/statement_context.h"
#include "gateway/read/planner/plan_tree.h"
#include "gateway/transaction/borrowed_snapshots.h"
#include "gateway/transaction/caller_settings.h"
#include "gateway/transaction/gateway_transaction.h"
#include "gateway/transaction/pending_access.h"

extern "C" {
#include <access/parallel.h>
#include <catalog/catalog.h>
#include <catalog/pg_language.h>
#include <catalog/pg_proc.h>
#include <storage/lmgr.h>
#include <storage/sinval.h>
#include <tcop/pquery.h>
#include <utils/plancache.h>
#include <utils/snapmgr.h>
}

namespace nyala {

/// The snapshot of a transaction, or of a statement and the statements nested in it.
struct SharedSnapshot {
  std::optional<Snapshot> snapshot;
  /// The client has chosen or imported the timestamp.
  bool is_historical = false;
  /// The role that has chosen the timestamp, unless that is the operator or an open transaction of
  /// this gateway has taken it as the latest.
  Oid chooser_id = InvalidOid;
  /// The snapshot was chosen by a scan, which confirmed only the tablets that it read.
  bool is_adopted = false;
  absl::flat_hash_set<TableId> leased_tables;
  std::vector<std::unique_ptr<SnapshotLease>> leases;
};

struct QuerySnapshot {
  std::shared_ptr<SharedSnapshot> shared;
  std::vector<TableHandle> tables;
  /// Those that it scans at a historical timestamp.
  std::vector<TableId> historical_table_ids;
  /// One scan, which reads the same tablets whenever it is repeated.
  bool has_single_scan = false;
  /// The statement that calls this one chose `shared`.
  bool is_nested = false;
  /// The tables that will be read at this snapshot are not all known in advance.
  bool needs_all_tables = false;
  bool covers_updated_rows = false;
  /// Every one of `tables` is leased.
  bool is_leased = false;
  /// Set only for a historical read.
  CatalogDependency catalog_dependency = CatalogDependency::kNone;
};

struct SnapshotHistory {
  /// Of the last snapshot that covered all tables.
  std::vector<TableId> omitted_tables;
  bool borrows_spi_snapshots = false;
  /// Of the historical reads in the client's statement that began at `statement_time`.
  CatalogDependency catalog_dependency = CatalogDependency::kNone;
  TimestampTz statement_time = 0;
  /// The statements that have read a written table at a chosen snapshot, and the last such table.
  uint64_t written_read_count = 0;
  Oid written_table_id = InvalidOid;
  /// SharedInvalidMessageCounter, and when a query with nyala.max_staleness first saw that value.
  std::optional<uint64_t> invalidation_count;
  std::chrono::steady_clock::time_point invalidation_time;
};

namespace {

/// Identifies the mark of mark_nested_statements among the dependencies of a plan.
constexpr int kNestedStatementsCacheId = -2;
/// How long a snapshot waits for a table that no statement has named yet. The second applies if the
/// previous snapshot omitted the table.
constexpr Duration kUnnamedTableTimeout = std::chrono::seconds(5);
constexpr Duration kOmittedTableTimeout = std::chrono::milliseconds(250);

SnapshotHistory& get_history() { return get_session_context().snapshots.get_state(); }

TransactionSnapshots& get_snapshots() { return get_transaction().get_snapshots(); }

Timestamp get_requested_timestamp() {
  const Timestamp timestamp = get_statement_context().policy_read_timestamp;
  return timestamp ? timestamp : get_settings().snapshot_timestamp;
}

Oid find_requesting_role() {
  // register_table checks each table of a policy.
  if (get_statement_context().policy_read_timestamp) return InvalidOid;
  return pg_call([] { return find_setting_role(kSnapshotTimestampSetting); });
}

/// A snapshot of no table can be 0, but nyala.snapshot_timestamp takes 0 as the latest.
void set_last_timestamp(Timestamp timestamp) {
  if (get_statement_context().policy_read_timestamp) return;
  get_session_context().last_snapshot_timestamp = std::max(timestamp, Timestamp{1});
}

QuerySnapshot* find_statement(const EState* executor_state) {
  const QueryContext* query = find_query_context(executor_state);
  return query != nullptr ? query->snapshot.find_state() : nullptr;
}

/// Returns the outermost scope of `postgres_snapshot`, or nullptr.
const SnapshotScope* find_scope(const SnapshotData* postgres_snapshot) {
  if (postgres_snapshot == nullptr) return nullptr;
  for (const StatementContext& context : list_statement_contexts()) {
    if (context.snapshot_scope.postgres_snapshot == postgres_snapshot)
      return &context.snapshot_scope;
  }
  return nullptr;
}

const std::shared_ptr<SharedSnapshot>& get_shared_transaction_snapshot() {
  if (!get_snapshots().current) get_snapshots().current = std::make_shared<SharedSnapshot>();
  return get_snapshots().current;
}

/// True if writing a relation of PostgreSQL's own can call functions that the plan does not have.
bool has_write_functions(Oid relation_id) {
  const OpenRelation open_relation(relation_id, NoLock);
  const Relation relation = open_relation.get_relation();
  const TupleConstr* constraints = RelationGetDescr(relation)->constr;
  return relation->rd_rel->relkind != RELKIND_RELATION || relation->trigdesc != nullptr ||
         (constraints != nullptr &&
          (constraints->num_check > 0 || constraints->has_generated_stored));
}

/// A plan depends on an object other than a relation if it calls a user-defined function. Its
/// result relations are PostgreSQL's own tables, whose constraints and triggers it does not list.
bool can_run_nested_statements(const EState* executor_state) {
  const PlannedStmt* planned = executor_state->es_plannedstmt;
  foreach_int(index, planned->resultRelations) {
    if (has_write_functions(list_nth_node(RangeTblEntry, planned->rtable, index - 1)->relid))
      return true;
  }
  return planned->invalItems != NIL;
}

bool can_repeat_scan(const PlannedStmt* planned) {
  return planned->subplans != NIL || contains_node(planned->planTree, [](Plan* plan) {
           return IsA(plan, NestLoop) || IsA(plan, RecursiveUnion);
         });
}

std::shared_ptr<SharedSnapshot> borrow_snapshot(SnapshotData* postgres_snapshot) {
  if (auto shared = find_borrowed_snapshot(postgres_snapshot)) return shared;
  auto shared = std::make_shared<SharedSnapshot>();
  add_borrowed_snapshot(postgres_snapshot, shared);
  return shared;
}

QuerySnapshot& get_statement(EState* executor_state) {
  if (QuerySnapshot* existing = find_statement(executor_state)) return *existing;
  QuerySnapshot& statement = get_query_context(executor_state).snapshot.get_state();
  statement.needs_all_tables = can_run_nested_statements(executor_state);
  const SnapshotScope* scope = find_scope(executor_state->es_snapshot);
  if (has_requested_timestamp()) {
    statement.shared =
        std::make_shared<SharedSnapshot>(Snapshot{get_requested_timestamp()},
                                         /*is_historical=*/true, find_requesting_role());
  } else if (IsolationUsesXactSnapshot()) {
    statement.shared = get_shared_transaction_snapshot();
    statement.needs_all_tables = true;
  } else if (scope != nullptr && scope->query != executor_state) {
    statement.shared = scope->query != nullptr ? get_statement(scope->query).shared : scope->shared;
    if (!statement.shared) statement.shared = borrow_snapshot(executor_state->es_snapshot);
    statement.is_nested = statement.needs_all_tables = true;
  } else if (auto borrowed = find_borrowed_snapshot(executor_state->es_snapshot)) {
    statement.shared = std::move(borrowed);
    statement.is_nested = statement.needs_all_tables = true;
  } else {
    statement.shared = std::make_shared<SharedSnapshot>();
  }
  if (const Oid chooser_id = statement.shared->chooser_id)
    pg_call([&] { check_chosen_snapshot(chooser_id, executor_state->es_plannedstmt); });
  return statement;
}

Snapshot take_latest_snapshot(std::span<const SnapshotTarget> targets) {
  const Timestamp catalog_timestamp = get_catalog_timestamp();
  Snapshot snapshot = get_or_throw(get_backend_client().get_latest_snapshot(targets));
  // Nothing is fetched without a target, but a historical read must find the catalog.
  if (targets.empty()) snapshot.timestamp = catalog_timestamp;
  return snapshot;
}

void confirm_snapshot(SharedSnapshot& shared, const std::vector<TableHandle>& tables,
                      bool covers_updated_rows = false) {
  std::vector<SnapshotTarget> targets;
  if (covers_updated_rows) targets = get_transaction().get_writes().list_updated_targets();
  for (const TableHandle& table : tables) targets.push_back({table});
  shared.snapshot = take_latest_snapshot(targets);
}

/// Covers all tables, but omits those outside `named_tables` that are unavailable.
void confirm_available_tables(SharedSnapshot& shared,
                              const std::vector<TableHandle>& named_tables) {
  std::vector<SnapshotTarget> targets;
  for (const TableHandle& table : open_all_tables()) {
    SnapshotTarget& target = targets.emplace_back(table);
    const auto get_id = [](const TableHandle& named) { return named->id; };
    if (std::ranges::contains(named_tables, table->id, get_id)) continue;
    target.omission_timeout = std::ranges::contains(get_history().omitted_tables, table->id)
                                  ? kOmittedTableTimeout
                                  : kUnnamedTableTimeout;
  }
  shared.snapshot = take_latest_snapshot(targets);
  get_history().omitted_tables = shared.snapshot->omitted_tables;
}

/// Requires a snapshot.
void lease_tables(SharedSnapshot& shared, std::vector<TableHandle> tables) {
  std::erase_if(tables, [&](const TableHandle& table) {
    return !shared.leased_tables.insert(table->id).second;
  });
  if (tables.empty()) return;
  shared.leases.push_back(
      get_backend_client().schedule_lease(std::move(tables), shared.snapshot->timestamp));
}

/// Call it when `shared` has become the latest snapshot. PostgreSQL takes one before it checks a
/// statement's privileges, so that no role reads a row from after the loss of its access.
void check_snapshot_access(const SharedSnapshot& shared) {
  for (const StatementContext& context : list_statement_contexts()) {
    const QuerySnapshot* statement = find_statement(context.running_query);
    if (statement != nullptr && statement->shared.get() == &shared)
      find_query_context(context.running_query)->catalog_use->check_access();
  }
}

/// True if nothing that the transaction writes or locks can depend on the rows of `statement`.
bool may_read_stale_rows(const EState* statement) {
  const PlannedStmt* planned = statement->es_plannedstmt;
  return planned->commandType == CMD_SELECT && !planned->hasModifyingCTE &&
         planned->rowMarks == NIL && (XactReadOnly || !IsTransactionBlock()) &&
         ActivePortal != nullptr && ActivePortal->commandTag == CMDTAG_SELECT &&
         std::ranges::count_if(list_statement_contexts(), &StatementContext::running_query) <= 1;
}

/// Returns zero unless the running `statement` may read a stale snapshot. One from before a change
/// of the catalog could show a role rows that it never could read.
Duration choose_max_staleness(const EState* statement) {
  if (get_settings().max_staleness_ms == 0 || !may_read_stale_rows(statement)) return {};
  SnapshotHistory& history = get_history();
  const auto now = std::chrono::steady_clock::now();
  if (std::exchange(history.invalidation_count, SharedInvalidMessageCounter) !=
      SharedInvalidMessageCounter) {
    history.invalidation_time = now;
  }
  return std::min<Duration>(std::chrono::milliseconds(get_settings().max_staleness_ms),
                            now - history.invalidation_time);
}

void take_statement_snapshot(QuerySnapshot& statement, Duration max_staleness = {}) {
  if (statement.is_leased) return;
  SharedSnapshot& shared = *statement.shared;
  const bool is_new = !shared.snapshot;
  if (!shared.snapshot && statement.needs_all_tables) {
    confirm_available_tables(shared, statement.tables);
    if (statement.shared == get_snapshots().current) lease_locked_tables();
  }
  if (!shared.snapshot && max_staleness != Duration() && !statement.covers_updated_rows) {
    shared.snapshot = get_backend_client().get_async_client().find_stale_snapshot(
        statement.tables, max_staleness, get_session_context().last_commit_timestamp);
  }
  if (!shared.snapshot) confirm_snapshot(shared, statement.tables, statement.covers_updated_rows);
  if (is_new) check_snapshot_access(shared);
  lease_tables(shared, statement.tables);
  statement.is_leased = true;
  set_last_timestamp(shared.snapshot->timestamp);
}

/// Leases the transaction's snapshot for those of `relation_ids` that it has locked.
void lease_relations(const List* relation_ids) {
  std::vector<TableHandle> tables;
  foreach_oid(relation_id, relation_ids) {
    if (!pg_call([&] {
          return CheckRelationOidLockedByMe(relation_id, AccessShareLock, true) &&
                 is_nyala_relation(relation_id);
        })) {
      continue;
    }
    if (TableHandle table = open_stored_table(relation_id)) tables.push_back(std::move(table));
  }
  lease_tables(*get_snapshots().current, std::move(tables));
}

void register_table(EState* statement, const TableHandle& table, bool is_parameterized) {
  if (IsParallelWorker()) {
    throw_unsupported("a parallel worker cannot read a Nyala table",
                      "Declare the function that reads the table PARALLEL RESTRICTED.");
  }
  if (const StatementContext& context = get_statement_context(); context.policy_read_timestamp) {
    const Oid chooser_id =
        context.policy_snapshots->find_chooser(table, context.policy_read_timestamp);
    pg_call([&] { check_chosen_snapshot(chooser_id, statement->es_plannedstmt); });
  }
  QuerySnapshot& state = get_statement(statement);
  state.has_single_scan = state.tables.empty() && !is_parameterized;
  if (std::ranges::contains(state.tables, table)) return;
  state.tables.push_back(table);
  state.is_leased = false;
}

/// These two return 0 unless the read is historical. Their arguments may be null.
Timestamp get_historical_timestamp(const std::shared_ptr<SharedSnapshot>& shared) {
  return shared != nullptr && shared->is_historical ? shared->snapshot->timestamp : Timestamp();
}

Timestamp find_historical_timestamp(const EState* query) {
  if (!AmRegularBackendProcess()) return {};
  if (const QuerySnapshot* statement = find_statement(query))
    return get_historical_timestamp(statement->shared);
  return has_requested_timestamp() ? get_requested_timestamp()
                                   : get_historical_timestamp(get_snapshots().current);
}

Timestamp find_running_timestamp() {
  // A cursor keeps its timestamp after the setting has changed.
  return find_historical_timestamp(
      has_requested_timestamp() ? nullptr : get_statement_context().running_query);
}

CatalogDependency get_catalog_dependency() {
  return get_history().statement_time == GetCurrentStatementStartTimestamp()
             ? get_history().catalog_dependency
             : CatalogDependency::kNone;
}

void add_catalog_dependency(Timestamp timestamp, CatalogDependency dependency) {
  if (dependency == CatalogDependency::kNone) return;
  check_historical_dependency(timestamp, dependency);
  get_history().catalog_dependency = std::max(get_catalog_dependency(), dependency);
  get_history().statement_time = GetCurrentStatementStartTimestamp();
  // No hook would see the next use of a cached plan's types or of a PL/pgSQL simple expression.
  pg_call([] { ResetPlanCache(); });
}

/// True for a table that the statement writes without scanning it.
bool is_written_by_key(Oid relation_id, const QueryDesc* query) {
  AclMode privileges = 0;
  foreach_node(RTEPermissionInfo, permission, query->plannedstmt->permInfos) {
    if (permission->relid == relation_id) privileges |= permission->requiredPerms;
  }
  const QuerySnapshot* statement = find_statement(query->estate);
  return (privileges & ~ACL_SELECT) != 0 &&
         pg_call([&] { return is_nyala_relation(relation_id); }) &&
         (statement == nullptr ||
          !std::ranges::contains(statement->historical_table_ids, get_table_id(relation_id)));
}

/// A function that decides which rows its caller returns must read the state of those rows.
void check_calling_queries(const EState* query) {
  const QuerySnapshot* statement = find_statement(query);
  if (statement == nullptr || get_statement_context().policy_read_timestamp) return;
  const Timestamp timestamp = get_historical_timestamp(statement->shared);
  const Oid chooser_id = statement->shared->chooser_id;
  const Oid written_table_id =
      OidIsValid(chooser_id) ? find_written_table(query->es_plannedstmt) : InvalidOid;
  if (OidIsValid(written_table_id)) {
    ++get_history().written_read_count;
    get_history().written_table_id = written_table_id;
  }
  for (const StatementContext& context : list_statement_contexts()) {
    const EState* caller_query = context.snapshot_scope.query;
    const QuerySnapshot* caller = find_statement(caller_query);
    if (caller == nullptr) continue;
    const Timestamp caller_timestamp = get_historical_timestamp(caller->shared);
    const Oid role_id =
        OidIsValid(caller->shared->chooser_id) ? caller->shared->chooser_id : chooser_id;
    if (!OidIsValid(role_id) || (timestamp == caller_timestamp && !OidIsValid(written_table_id)) ||
        !has_access_function(caller_query->es_plannedstmt, role_id)) {
      continue;
    }
    if (timestamp == caller_timestamp) reject_written_table(written_table_id);
    throw SqlError{
        .sqlstate = get_sqlstate(ErrorCode::kSnapshotTooOld),
        .message =
            "a function that may decide what the role sees would read another snapshot "
            "than its calling query",
        .hint = "Keep nyala.snapshot_timestamp unchanged until the query or cursor ends."};
  }
}

void check_historical_query(const QueryDesc* query) {
  check_calling_queries(query->estate);
  if (const Timestamp policy_snapshot = get_statement_context().policy_snapshot) {
    check_pending_policy_access(query->plannedstmt);
    foreach_node(RTEPermissionInfo, permission, query->plannedstmt->permInfos)
        check_historical_relation(policy_snapshot, *permission, query->sourceText);
  }
  const Timestamp scan_timestamp = find_historical_timestamp(query->estate);
  if (!scan_timestamp) return;
  foreach_node(RTEPermissionInfo, permission, query->plannedstmt->permInfos) {
    // An imported snapshot applies to writes by key, but nyala.snapshot_timestamp does not.
    const Timestamp timestamp = is_written_by_key(permission->relid, query)
                                    ? get_historical_timestamp(get_snapshots().current)
                                    : scan_timestamp;
    if (timestamp) check_historical_relation(timestamp, *permission, query->sourceText);
  }
  const QuerySnapshot* statement = find_statement(query->estate);
  if (statement != nullptr && OidIsValid(statement->shared->chooser_id))
    check_pending_access(query->plannedstmt, statement->shared->chooser_id);
}

/// True while a cursor's portal starts. Time may pass before its first fetch.
bool is_opening_cursor() {
  return ActivePortal != nullptr && ActivePortal->status == PORTAL_DEFINED &&
         ActivePortal->visible && ActivePortal->name[0] != '\0';
}

}  // namespace

void prepare_query_snapshot(const ExecutorStartCall& call, NextStep<ExecutorStartCall> run_next) {
  const QueryDesc* query = call.query;
  // The function hook would prevent inlining, so it is unknown whether a SQL function is STABLE.
  const CommandDest destination = query->dest != nullptr ? query->dest->mydest : DestNone;
  if ((destination == DestSQLFunction ||
       (destination == DestSPI && get_history().borrows_spi_snapshots)) &&
      !IsolationUsesXactSnapshot() && find_scope(query->snapshot) == nullptr) {
    cpp_call([&] { borrow_snapshot(query->snapshot); });
  }
  run_next(call);
  if ((call.flags & EXEC_FLAG_EXPLAIN_ONLY) == 0) cpp_call([&] { check_historical_query(query); });
  if (IsolationUsesXactSnapshot() && IsTransactionBlock() && !has_requested_timestamp()) {
    cpp_call([&] {
      if (QuerySnapshot* statement = find_statement(query->estate)) {
        take_statement_snapshot(*statement);
      }
      get_transaction_snapshot();
      lease_relations(query->plannedstmt->relationOids);
    });
  }
  if (get_catalog_dependency() != CatalogDependency::kNone &&
      find_historical_timestamp(query->estate)) {
    cpp_call([&] { get_statement(query->estate).catalog_dependency = get_catalog_dependency(); });
  }
  if (!is_opening_cursor()) return;
  if (find_statement(query->estate) != nullptr || can_run_nested_statements(query->estate)) {
    cpp_call([&] { take_statement_snapshot(get_statement(query->estate)); });
  }
}

void recheck_catalog_dependency(const ExecutorRunCall& call, NextStep<ExecutorRunCall> run_next) {
  const QuerySnapshot* statement = find_statement(call.query->estate);
  if (statement == nullptr || statement->catalog_dependency == CatalogDependency::kNone)
    return run_next(call);
  const auto check_dependency = [&] {
    check_historical_dependency(statement->shared->snapshot->timestamp,
                                statement->catalog_dependency);
  };
  cpp_call(check_dependency);
  run_next(call);
  cpp_call(check_dependency);
}

PlannedStmt* check_planning_reads(const PlannerCall& call, NextPlanner plan_next) {
  const uint64_t read_count = get_history().written_read_count;
  PlannedStmt* planned = plan_next(call);
  if (get_history().written_read_count == read_count) return planned;
  cpp_call([&] {
    if (has_access_function(planned, GetOuterUserId()))
      reject_written_table(get_history().written_table_id);
  });
  return planned;
}

void set_query_scope(EState* query, bool is_incremental) {
  get_mutable_statement_context().snapshot_scope = {
      .postgres_snapshot = query->es_snapshot, .query = query, .is_incremental = is_incremental};
}

bool needs_function_scope(Oid function_id) {
  const HeapTuple tuple = SearchSysCache1(PROCOID, ObjectIdGetDatum(function_id));
  if (!HeapTupleIsValid(tuple)) return false;
  const auto* function = reinterpret_cast<Form_pg_proc>(GETSTRUCT(tuple));
  const bool is_stable_procedural =
      function->provolatile == PROVOLATILE_STABLE && function->prolang >= FirstGenbkiObjectId;
  ReleaseSysCache(tuple);
  return is_stable_procedural;
}

// The hook also runs for volatile functions with SECURITY DEFINER or SET, which match no scope.
void set_function_scope() {
  const SnapshotData* snapshot = ActiveSnapshotSet() ? GetActiveSnapshot() : nullptr;
  get_mutable_statement_context().snapshot_scope = {.postgres_snapshot = snapshot};
}

void check_snapshot_function(Oid function_id) {
  if (!IsNormalProcessingMode() || !IsTransactionState()) return;
  if (const Timestamp policy_snapshot = get_statement_context().policy_snapshot) {
    cpp_call([&] { check_policy_function(policy_snapshot, function_id); });
  }
  const Timestamp timestamp = find_running_timestamp();
  if (!timestamp) return;
  cpp_call([&] {
    check_historical_function(timestamp, function_id);
    add_catalog_dependency(timestamp, get_function_dependency(function_id));
  });
}

void check_snapshot_types(Query* query) {
  const Timestamp timestamp = find_running_timestamp();
  if (!timestamp) return;
  cpp_call([&] {
    check_historical_types(timestamp, query);
    add_catalog_dependency(timestamp, get_type_dependency(reinterpret_cast<Node*>(query)));
  });
}

void check_snapshot_catalogs(const List* permissions) {
  foreach_node(RTEPermissionInfo, permission, permissions) {
    if (!IsCatalogRelationOid(permission->relid)) continue;
    const Timestamp policy_snapshot = get_statement_context().policy_snapshot;
    const Timestamp timestamp = policy_snapshot ? policy_snapshot : find_running_timestamp();
    if (!timestamp) return;
    cpp_call([&] { check_historical_catalog(timestamp, permission->relid, GetActiveSnapshot()); });
  }
}

bool has_requested_timestamp() { return static_cast<bool>(get_requested_timestamp()); }

// A PlannedStmt has no field for extensions. No invalidation matches this dependency.
void mark_nested_statements(PlannedStmt* planned) {
  PlanInvalItem* mark = makeNode(PlanInvalItem);
  mark->cacheId = kNestedStatementsCacheId;
  planned->invalItems = lcons(mark, planned->invalItems);
}

void enable_spi_snapshot_borrowing() { get_history().borrows_spi_snapshots = true; }

void set_utility_scope() {
  if (IsTransactionBlock() && !has_requested_timestamp() && get_transaction_snapshot()) {
    lease_locked_tables();
  }
  get_mutable_statement_context().snapshot_scope = {.postgres_snapshot = GetActiveSnapshot(),
                                                    .shared = std::make_shared<SharedSnapshot>()};
}

void register_scan(EState* statement, const TableHandle& table, bool is_parameterized) {
  register_table(statement, table, is_parameterized);
  QuerySnapshot& state = get_statement(statement);
  if (state.shared->is_historical) state.historical_table_ids.push_back(table->id);
}

void register_written_table(EState* statement, const TableHandle& table) {
  register_table(statement, table, /*is_parameterized=*/true);
}

void register_updated_rows(EState* statement) {
  QuerySnapshot& state = get_statement(statement);
  state.has_single_scan = false;
  state.covers_updated_rows = true;
}

std::optional<Snapshot> get_scan_snapshot(EState* statement) {
  QuerySnapshot& state = get_statement(statement);
  SharedSnapshot& shared = *state.shared;
  if (!state.has_single_scan || state.needs_all_tables || shared.is_adopted) {
    take_statement_snapshot(state, choose_max_staleness(statement));
  }
  if (!shared.snapshot) return std::nullopt;
  set_last_timestamp(shared.snapshot->timestamp);
  if (state.is_nested && shared.is_adopted) {
    return Snapshot{shared.snapshot->timestamp, std::make_shared<const std::vector<TabletId>>()};
  }
  return shared.snapshot;
}

Snapshot get_leased_snapshot(EState* statement) {
  take_statement_snapshot(get_statement(statement), choose_max_staleness(statement));
  return *get_scan_snapshot(statement);
}

void adopt_scan_timestamp(EState* statement, Timestamp timestamp) {
  QuerySnapshot& state = get_statement(statement);
  if (!timestamp) return take_statement_snapshot(state);
  state.shared->snapshot = Snapshot{timestamp};
  state.shared->is_adopted = true;
  check_snapshot_access(*state.shared);
  get_session_context().last_snapshot_timestamp = timestamp;
  if (can_repeat_scan(statement->es_plannedstmt)) take_statement_snapshot(state);
}

Timestamp find_statement_timestamp(EState* statement) {
  const QuerySnapshot* state = find_statement(statement);
  return state != nullptr && state->shared->snapshot ? state->shared->snapshot->timestamp
                                                     : Timestamp();
}

void set_snapshot_options(EState* statement, ScanOptions& options) {
  options.is_snapshot_leased = get_statement(statement).is_leased;
  options.is_incremental = get_statement_context().snapshot_scope.is_incremental;
  if (options.snapshot) return;
  options.max_staleness = choose_max_staleness(statement);
  options.min_timestamp = get_session_context().last_commit_timestamp;
}

std::string explain_expired_snapshot(EState* statement) {
  const QuerySnapshot& state = get_statement(statement);
  for (const auto& lease : state.shared->leases) {
    if (const std::optional<Error> error = lease->find_limit_error()) return error->message;
  }
  if (state.shared != get_snapshots().current) return {};
  return "a transaction retains its snapshot beyond history_window only for the tables that it has "
         "used by then; run LOCK TABLE ... IN ACCESS SHARE MODE at its start for the others";
}

void lease_locked_tables() {
  if (!get_snapshots().current || !get_snapshots().current->snapshot) return;
  lease_relations(pg_call([] { return list_nyala_relations(InvalidOid); }));
}

Timestamp export_snapshot() {
  std::shared_ptr<SharedSnapshot> shared = std::make_shared<SharedSnapshot>();
  if (has_requested_timestamp()) {
    shared->snapshot = Snapshot{get_requested_timestamp()};
  } else if (get_transaction_snapshot()) {
    shared = get_snapshots().current;
  } else {
    confirm_snapshot(*shared, open_all_tables());
  }
  if (shared->snapshot->has_unconfirmed_table) {
    throw_error({ErrorCode::kSnapshotNotConfirmed,
                 "cannot export the snapshot: the masters have not confirmed the ranges of an "
                 "empty table"});
  }
  lease_tables(*shared, open_all_tables());
  get_snapshots().exported.push_back(shared);
  return shared->snapshot->timestamp;
}

bool has_chosen_snapshot() {
  return has_requested_timestamp() ||
         (get_snapshots().current && OidIsValid(get_snapshots().current->chooser_id));
}

void import_snapshot(Timestamp timestamp, Oid chooser_id) {
  get_snapshots().current =
      std::make_shared<SharedSnapshot>(Snapshot{timestamp}, /*is_historical=*/true, chooser_id);
  pg_call([] { ResetPlanCache(); });
  lease_locked_tables();
}

std::optional<Snapshot> get_transaction_snapshot() {
  if (!IsolationUsesXactSnapshot()) return std::nullopt;
  SharedSnapshot& shared = *get_shared_transaction_snapshot();
  if (!shared.snapshot) {
    confirm_available_tables(shared, {});
    lease_locked_tables();
  }
  return shared.snapshot;
}

}  // namespace nyala
