// The state that outlives a statement, by lifetime. See docs/internals/gateway.md. No function
// raises an error.
#pragma once

#include <atomic>
#include <cstdint>

#include "common/ids.h"
#include "gateway/context/module_state.h"

namespace nyala {

class BlockingClient;
class GatewayTransaction;
class Transaction;
class WriteSession;
struct BorrowedSnapshots;
struct CachedEnumTypes;
struct CachedRelationTables;
struct CachedRowEvaluator;
struct CachedSequenceLabels;
struct CachedTables;
struct CachedTimeZones;
struct CatalogChangeLog;
struct CatalogCheckHistory;
struct CatalogInvalidations;
struct ClientReplies;
struct CurrentSequenceValues;
struct CustomPlanHistory;
struct DumpedPartitions;
struct EntryReplay;
struct GroupMemory;
struct GroupSlot;
struct HeldRemoteLocks;
struct HeldReplies;
struct InstalledErrorFilter;
struct InvalidatedRelations;
struct PendingCatalogCheck;
struct PipelinedWrites;
struct QueryIndex;
struct Registration;
struct ReplayFailures;
struct SequenceChanges;
struct SessionCatalogView;
struct SessionGroup;
struct SharedClientLayout;
struct SharedState;
struct SnapshotHistory;
struct StatementMemory;
struct StatementRecord;
struct TransactionCatalogUses;
struct TransactionDdl;
struct TransactionReads;
struct UncommittedSequences;

/// Reset after each commit and abort, including those within a procedure. A module that must undo a
/// subtransaction does so in GatewayTransaction::discard_subtransaction.
struct TransactionContext {
  bool may_have_notified = false;
  /// A function has relied on an atomic commit. Its caller cannot undo that by changing the
  /// setting.
  bool requires_atomic_commit = false;
  /// The cluster time at its start, once transaction/chosen_reads.cc has estimated that.
  Timestamp start_timestamp;
  ModuleState<CatalogInvalidations> invalidations;          // catalog/catalog_use.cc
  ModuleState<TransactionCatalogUses> catalog_uses;         // catalog/visible_ddl.cc
  ModuleState<PendingCatalogCheck> catalog_check;           // catalog/catalog_check.cc
  ModuleState<InvalidatedRelations> invalidated_relations;  // catalog/history/catalog_facts.cc
  ModuleState<BorrowedSnapshots> borrowed_snapshots;        // transaction/borrowed_snapshots.cc
  ModuleState<TransactionReads> reads;                      // transaction/table_reads.cc
  ModuleState<PipelinedWrites> pipelined_writes;            // write/pipeline/pipelined_writes.cc
  ModuleState<DumpedPartitions> dumped_partitions;          // catalog/partition_markers.cc
  ModuleState<TransactionDdl> ddl;                          // ddl/ddl_transaction.cc
  ModuleState<SequenceChanges> sequence_changes;            // sequence/sequence_changes.cc
  ModuleState<UncommittedSequences> sequences;              // sequence/sequence_values.cc
};

/// Signal handlers use these.
struct SignalFlags {
  /// The backend is in convert_replay_conflict.
  std::atomic<bool> is_statement_running = false;
  /// That statement was cancelled, because it blocks the replay of the DDL log.
  std::atomic<bool> has_replay_conflict = false;
  /// Counts the conflicts and unavailable servers that have failed a statement or an attempt.
  std::atomic<uint64_t> cluster_failure_count = 0;
  /// The number of CommitScope objects.
  std::atomic<int> commit_scope_count = 0;
  /// The catalog worker's attempt was cancelled to release its locks.
  std::atomic<bool> has_replay_yielded = false;
};

/// What depends on the earlier statements of the client or background worker.
struct SessionContext {
  /// The values of the read-only settings with these names.
  Timestamp last_snapshot_timestamp;
  Timestamp last_commit_timestamp;
  uint64_t conflict_count = 0;
  bool may_have_held_cursors = false;
  /// See start_statement_timer.
  std::optional<std::chrono::steady_clock::time_point> statement_start_time;
  /// acquire_statement_slot has run since the last ReadyForQuery.
  bool is_admitted = false;
  /// The statement of that call only reads tables, outside a transaction block.
  bool is_request_rejectable = false;
  SignalFlags signal_flags;
  ModuleState<QueryIndex> queries;                     // context/query_context.cc
  ModuleState<SessionCatalogView> catalog_view;        // catalog/catalog_use.cc
  ModuleState<CatalogCheckHistory> catalog_checks;     // catalog/catalog_check.cc
  ModuleState<CustomPlanHistory> custom_plans;         // read/planner/generic_plans.cc
  ModuleState<SnapshotHistory> snapshots;              // transaction/snapshot.cc
  ModuleState<CurrentSequenceValues> sequence_values;  // sequence/sequence_functions.cc
  ModuleState<ClientReplies> replies;                  // write/retry/client_protocol.cc
  ModuleState<HeldReplies> held_replies;               // write/pipeline/held_replies.cc
  ModuleState<InstalledErrorFilter> error_filter;      // postgres/error_filter.cc
  ModuleState<StatementRecord> statement_record;       // monitoring/statement_recorder.cc
  ModuleState<SessionGroup> group;                     // groups/session_group.cc
  ModuleState<GroupSlot> group_slot;                   // groups/group_slots.cc
};

/// Each object is created on first use, after fork.
struct ClusterConnection {
  BlockingClient* client = nullptr;
  /// Reused by all atomic commits, which lets a retry use the keys that it reserved.
  Transaction* transaction = nullptr;
  /// For the commits that are not atomic.
  WriteSession* write_session = nullptr;
};

/// Resources and caches, which are independent of the session's statements.
struct ProcessContext {
  /// The postmaster creates these five.
  SharedState* shared_state = nullptr;
  StatementMemory* statement_memory = nullptr;
  GroupMemory* group_memory = nullptr;
  Registration* registration = nullptr;
  GatewayTransaction* gateway_transaction = nullptr;
  ClusterConnection cluster;
  ModuleState<SharedClientLayout> shared_client;  // shared_client_worker.cc

  ModuleState<CachedTables> tables;                   // catalog/table_cache.cc
  ModuleState<CachedRelationTables> relation_tables;  // catalog/relation_table.cc
  ModuleState<CachedEnumTypes> enum_types;            // catalog/enum_values.cc
  ModuleState<CatalogChangeLog> catalog_changes;      // catalog/history/change_log.cc
  ModuleState<CachedSequenceLabels> sequence_labels;  // sequence/sequence_values.cc
  ModuleState<CachedTimeZones> time_zones;            // read/translation/time_zone.cc
  ModuleState<CachedRowEvaluator> row_evaluator;      // transaction/buffer/pending_rows.cc

  bool is_catalog_worker = false;
  ModuleState<HeldRemoteLocks> remote_locks;    // ddl/remote_locks.cc
  ModuleState<EntryReplay> replay;              // ddl/replay/ddl_replay.cc
  ModuleState<ReplayFailures> replay_failures;  // ddl/replay/replay_failure.cc
};

TransactionContext& get_transaction_context();
/// These two are safe in a signal handler after their first call.
SessionContext& get_session_context();
ProcessContext& get_process_context();

/// Increments SignalFlags::cluster_failure_count. Safe in a signal handler.
void record_cluster_failure();

}  // namespace nyala
