// The requests that append to tablet logs: writes and snapshot leases.
#pragma once

#include "protocol/tserver_protocol.h"
#include "tserver/maintenance_scheduler.h"
#include "tserver/tablet_registry.h"
#include "tserver/write_queue.h"
#include "tserver/write_throttle.h"

namespace nyala {

/// Admits, validates and proposes commands. It reads no row and takes no lock: duplicates, guards
/// and outcomes are decided at apply. Thread ownership: the event loop.
class WriteService {
 public:
  /// Registers its handlers with `rpc_server`.
  WriteService(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
               TabletRegistry& registry, const MaintenanceScheduler& scheduler,
               const MemoryBudget& budget, TabletServerMetrics& metrics);

  /// Returns the pressure by which it admits writes: the higher of its own and its peers'.
  double get_write_pressure() const;
  size_t get_throttled_bytes() const { return queue_.get_queued_bytes(); }

 private:
  class CommandBatch;

  void handle_write(const SharedBytes& encoded, RpcResponder responder);
  /// Sets the admission time, or returns why the request is rejected.
  Result<void> admit_write(ReceivedWrite& write);
  void reject_write(const ReceivedWrite& write, const Error& error);
  void propose_writes(ReceivedWrite write);
  void handle_lease(const SharedBytes& encoded, RpcResponder responder);

  Environment& environment_;
  ReplicaHost& host_;
  TabletRegistry& registry_;
  const MaintenanceScheduler& scheduler_;
  const MemoryBudget& budget_;
  TabletServerMetrics& metrics_;

  WriteThrottle throttle_;
  WriteQueue queue_;
};

}  // namespace nyala
