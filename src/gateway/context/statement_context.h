// The state of the statement that the backend is planning or executing.
//
// Contexts form a stack. The dispatchers of the planner, the executor and utility statements enter
// one for each call, and so for each attempt of a retried statement. A context begins as a copy of
// the enclosing one: a value applies to all nested statements, and ends with the context that set
// it, after an error too. So no module restores a field. See docs/internals/gateway.md.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <list>
#include <memory>

#include "common/ids.h"
#include "gateway/context/module_state.h"
#include "gateway/postgres.h"

struct BufFile;

namespace nyala {

class PolicySnapshots;
struct LoggedStatement;
struct SavedSequenceValues;
struct SavedSessionLocks;
struct SavedSessionObjects;
struct SharedSnapshot;
struct TableSample;

struct ScanPlanningOptions {
  bool is_pushdown_enabled = true;
  /// The statement's nested loops will get NyalaReadAhead nodes. This affects only costs.
  bool can_read_ahead = false;
  /// The plan is for distributed queries, so it neither looks up rows nor pushes joins.
  bool is_distributed = false;
};

/// A query, function call or utility statement under whose PostgreSQL snapshot nested statements
/// can run. See transaction/snapshot.h.
struct SnapshotScope {
  const SnapshotData* postgres_snapshot = nullptr;
  /// Set only for a query.
  EState* query = nullptr;
  /// The query was asked for a limited number of rows.
  bool is_incremental = false;
  /// Set only for a utility statement.
  std::shared_ptr<SharedSnapshot> shared;
};

struct DdlContext {
  /// The innermost statement that has cluster scope, if any.
  Node* cluster_statement = nullptr;
  /// The LoggedStatement::statement_id of the statement that is being logged or replayed.
  uint64_t statement_id = 0;
  const LoggedStatement* replayed_statement = nullptr;
  /// What the running statement will add to the DDL log. Null in the catalog worker.
  LoggedStatement* captured_statement = nullptr;
  /// The pb::DdlEntry::precedes_recovery of the replayed entry. Its sequences return no value.
  bool precedes_recovery = false;
  /// The catalog worker runs a statement that may drop more than its author has allowed.
  bool has_implicit_cascade = false;
  /// The catalog worker creates the extension's own objects, which are not in the DDL log.
  bool is_bootstrap = false;
  /// PostgreSQL's own scans of Nyala tables return no rows instead of an error.
  bool allows_empty_scans = false;
  /// Set by record_dependent_rules. The list is in the memory of the transaction. Some relations
  /// may be dropped, or not be Nyala tables.
  List** affected_relation_ids = nullptr;
};

/// What all attempts of a retried statement share. See write/retry/autocommit.h.
struct RetryContext {
  /// The attempts that have raised an error.
  int failed_attempt_count = 0;
  /// PostgreSQL evaluates such a cursor during its own commit, where it can fail or write.
  bool has_declared_holdable_cursor = false;
  /// An attempt has done something that a retry must not repeat.
  bool has_permanent_effect = false;
  /// The state of the session before the first attempt.
  ModuleState<SavedSessionObjects> session_objects;  // write/retry/session_state.cc
  ModuleState<SavedSessionLocks> session_locks;      // write/retry/session_locks.cc
  ModuleState<SavedSequenceValues> sequence_values;  // sequence/sequence_functions.cc
};

/// It is copied for each nested statement, so it refers to anything large.
struct StatementContext {
  ScanPlanningOptions planning;
  /// The innermost query that is in ExecutorRun, if any. Its own state is in its QueryContext.
  const EState* running_query = nullptr;
  SnapshotScope snapshot_scope;
  /// Set while a change scan evaluates policies: its earliest snapshot. They must not use a
  /// definition that is newer.
  Timestamp policy_snapshot;
  /// The snapshot that they read. It overrides nyala.snapshot_timestamp.
  Timestamp policy_read_timestamp;
  /// Set with those two.
  PolicySnapshots* policy_snapshots = nullptr;
  /// ANALYZE of the sample's table uses it instead of reading one.
  const TableSample* prepared_sample = nullptr;
  DdlContext ddl;
  /// Null unless this or an enclosing statement runs again after a conflict.
  std::shared_ptr<RetryContext> retry;
  /// Receives the output of COPY until the attempt has committed.
  BufFile* buffered_copy_output = nullptr;
  /// This or an enclosing statement is DDL or COPY FROM, whose queries may be mere SELECTs.
  bool is_in_writing_utility = false;
  /// An enclosing statement runs in convert_conflict_error.
  bool converts_conflict_errors = false;
};

/// Returns the innermost context, or default values outside any. Raises no error.
const StatementContext& get_statement_context();
/// The same, but it requires a context.
StatementContext& get_mutable_statement_context();
/// The outermost is first. Raises no error.
const std::list<StatementContext>& list_statement_contexts();

/// Runs `function` in a new context. Requires PostgreSQL mode.
void run_in_nested_context(absl::FunctionRef<void()> function);

/// A new context that ends with this object. Requires C++ mode.
class NestedContext {
 public:
  NestedContext();
  ~NestedContext();
  NestedContext(const NestedContext&) = delete;
  NestedContext& operator=(const NestedContext&) = delete;

  StatementContext* operator->() const { return &context_; }

 private:
  StatementContext& context_;
};

/// For a hook that PostgreSQL calls at both ends, after an error too. They require PostgreSQL mode.
void enter_nested_context();
void leave_nested_context();

}  // namespace nyala
