// The RPCs that change and describe tables, the DDL log and sequences.
#pragma once

#include "master/catalog/checkpoint_service.h"
#include "master/catalog/ddl_requirements.h"
#include "master/catalog/ddl_stamper.h"
#include "master/console/table_summaries.h"
#include "master/coordinator.h"
#include "master/gateway/gateway_registry.h"
#include "master/gateway/session_counter.h"
#include "master/membership/leader_gate.h"

namespace nyala {

/// Thread ownership: the event loop.
class TableService {
 public:
  /// Registers the handlers. The references must outlive this object.
  TableService(Environment& environment, LeaderGate& gate, CatalogReplica& replica,
               Coordinator& coordinator);

 private:
  void change_catalog(const pb::ChangeCatalogRequest& request,
                      Reply<pb::ChangeCatalogResponse> reply);
  void wait_for_ddl(const pb::WaitForDdlRequest& request, Reply<pb::WaitForDdlResponse> reply);
  void locate_tablets(const pb::LocateTabletsRequest& request,
                      Reply<pb::LocateTabletsResponse> reply);
  void resolve_transaction(const pb::ResolveTransactionRequest& request,
                           Reply<pb::ResolveTransactionResponse> reply);
  void get_table(const pb::GetTableRequest& request, Reply<pb::GetTableResponse> reply);
  void list_tables(const pb::ListTablesRequest& request, Reply<pb::ListTablesResponse> reply);
  void read_ddl_log(const pb::ReadDdlLogRequest& request, Reply<pb::ReadDdlLogResponse> reply);
  void read_table_changes(const pb::ReadDdlLogRequest& request,
                          Reply<pb::ReadDdlLogResponse> reply);
  pb::ReadDdlLogResponse read_entries(const pb::ReadDdlLogRequest& request) const;
  void mark_redundant_ddl(const pb::MarkRedundantDdlRequest& request,
                          Reply<pb::MarkRedundantDdlResponse> reply);
  void update_sequence(const pb::UpdateSequenceRequest& request,
                       Reply<pb::UpdateSequenceResponse> reply);
  void read_sequences(const pb::ReadSequencesRequest& request,
                      Reply<pb::ReadSequencesResponse> reply);

  Result<void> fill_defaults(pb::CreateTable& request, bool starts_small);
  /// Requires that the catalog has the request's entry.
  void try_change(const pb::ChangeCatalogRequest& request, Reply<pb::ChangeCatalogResponse> reply);
  void propose_change(pb::CatalogEntry entry, Reply<pb::ChangeCatalogResponse> reply);
  void reply_to_change(const pb::ChangeCatalogRequest& request,
                       Reply<pb::ChangeCatalogResponse> reply);
  void reply_when_visible(const pb::DdlEntry& entry, uint64_t own_reader_id,
                          Reply<pb::ChangeCatalogResponse> reply);
  /// Errors: kOutcomeUnknown.
  Result<void> check_in_force(const DdlRequirements& requirements, uint64_t own_reader_id);
  /// Like check_in_force, and then orders all later requests after the changes of the tablets.
  void confirm_in_force(const DdlRequirements& requirements, uint64_t own_reader_id,
                        CompletionCallback on_done);
  bool are_tables_ready(const pb::DdlEntry& entry);
  /// Requires that the entry at `position` changes definitions and is in force. `on_done` gets its
  /// effective_timestamp, or 0 after a timeout or the end of this master's term.
  void wait_for_timestamp(uint64_t position, std::function<void(uint64_t)> on_done);
  void reply_with_entries(const pb::ReadDdlLogRequest& request,
                          const Reply<pb::ReadDdlLogResponse>& reply);

  EventLoop& loop_;
  CatalogReplica& replica_;
  Coordinator& coordinator_;
  GatewayRegistry gateways_;
  DdlStamper stamper_;
  CheckpointService checkpoints_;
  TableSummaryCache table_summaries_;
  SessionCounter sessions_;
};

}  // namespace nyala
