// The requests that append to tablet logs: writes, the operations of transactions, and snapshot
// leases.
#pragma once

#include "protocol/tserver_protocol.h"
#include "tserver/flow/flow_controller.h"
#include "tserver/maintenance/maintenance_scheduler.h"
#include "tserver/tablet_registry.h"
#include "tserver/timestamp/timestamp_source.h"
#include "tserver/write/command_batch.h"
#include "tserver/write/write_queue.h"

namespace nyala {

/// Admits, validates and proposes commands. It reads no row and takes no lock: duplicates, guards
/// and outcomes are decided at apply. Thread ownership: the event loop.
class WriteService {
 public:
  /// Registers its handlers with `rpc_server`.
  WriteService(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
               TabletRegistry& registry, const MaintenanceScheduler& scheduler,
               const MemoryBudget& budget, TabletServerMetrics& metrics,
               TimestampSource& timestamps);

  void observe_backlog(const Backlog& backlog) { flow_.observe_backlog(backlog); }
  bool is_apply_behind() const { return flow_.is_apply_behind(); }
  double get_own_pressure() const { return flow_.get_own_pressure(get_flow_state()); }
  /// Passes the pressure to the peers and to the metrics.
  void report_pressure();
  size_t get_throttled_bytes() const { return queue_.get_queued_bytes(); }

 private:
  struct WriteTimes {
    MonotonicTime arrival_time;
    MonotonicTime admission_time;
    MonotonicTime proposal_time;
    /// Lacks the latency and the rows.
    TableActivity::Request activity;
    /// See ReceivedWrite::transfer.
    std::shared_ptr<TransferStream> transfer;
  };

  /// Returns the free disk space without which `write` is rejected, or 0 if it stages nothing.
  uint64_t get_required_disk_bytes(const ReceivedWrite& write) const;
  template <class Request>
  void handle_request(RpcMethod method, const SharedBytes& encoded, RpcResponder responder);
  FlowState get_flow_state() const;
  void reject_write(const ReceivedWrite& write, const Error& error);
  void propose_request(ReceivedWrite write);
  template <class Batch>
  void propose_commands(ReceivedWrite& write, Batch& batch, Duration timeout);
  /// A single voter commits without any peer that could reject it after a copy of its disk has
  /// taken over, so only a fetch after the commit shows that it is not fenced.
  bool has_single_voter(const ReceivedWrite& write) const;
  /// Sends `response` once `timestamp` is issued, or at once if that is zero.
  void send_ordered_response(RpcResponder responder, Timestamp timestamp, bool needs_fetch,
                             std::string response);
  TableActivity::Request describe_write(const ReceivedWrite& write) const;
  void record_latency(const WriteTimes& times, uint64_t row_count);
  void handle_lease(Duration max_duration, const SharedBytes& encoded, RpcResponder responder);

  Environment& environment_;
  const RpcServer& rpc_server_;
  const CommandTarget target_;
  ReplicaHost& host_;
  TabletRegistry& registry_;
  const MaintenanceScheduler& scheduler_;
  const MemoryBudget& budget_;
  TabletServerMetrics& metrics_;
  TimestampSource& timestamps_;

  FlowController flow_;
  WriteQueue queue_;
};

}  // namespace nyala
