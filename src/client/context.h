// The state that all operations of one client share.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <utility>

#include "client/admission/read_admission.h"
#include "client/client.h"
#include "client/routing/router.h"
#include "client/routing/server_pool.h"
#include "client/scan/round_pacer.h"
#include "client/scheduler.h"
#include "client/shared/forwarded_read.h"
#include "client/snapshot/cluster_clock.h"
#include "client/snapshot/lease.h"
#include "client/snapshot/timestamp_client.h"
#include "client/transaction/commit_delivery.h"
#include "client/transaction/vote_latency.h"
#include "client/view/view_cache.h"
#include "client/write/write_pipeline.h"
#include "protocol/master_client.h"

namespace nyala::client_internal {

class ScanBatch;

/// Owns the operations that a caller can cancel.
class OperationTable {
 public:
  explicit OperationTable(EventLoop& loop) : loop_(loop) {}

  OperationId allocate_id() { return ++last_id_; }

  /// Calls `start` with the callback that completes the operation, which must not run inside
  /// `start`. Keeps what `start` returns until then; destroying that must stop the work.
  template <class T, class Start>
  OperationId start_operation(Callback<T> on_result, Start start) {
    const OperationId id = allocate_id();
    auto callback = std::make_shared<Callback<T>>(std::move(on_result));
    std::shared_ptr<void> state = start(Callback<T>([this, id, callback](Result<T> result) {
      auto entry = entries_.extract(id);
      if (entry) (*callback)(std::move(result));
    }));
    entries_[id] = {std::move(state), [callback] {
                      (*callback)(make_error(ErrorCode::kCancelled, "the operation was cancelled"));
                    }};
    return id;
  }

  /// Registers an operation that reports its own cancellation, after `on_cancel` has run.
  OperationId add_operation(Task on_cancel) {
    const OperationId id = allocate_id();
    entries_[id] = {nullptr, std::move(on_cancel)};
    return id;
  }
  void remove_operation(OperationId id) { entries_.erase(id); }

  /// Returns false if `id` is not a running operation of this table.
  bool cancel_operation(OperationId id) {
    auto entry = entries_.extract(id);
    if (!entry) return false;
    loop_.post_task(lifetime_.guard_callback(std::move(entry.mapped().report_cancellation)));
    return true;
  }

  size_t get_operation_count() const { return entries_.size(); }

 private:
  struct Entry {
    std::shared_ptr<void> state;
    Task report_cancellation;
  };

  EventLoop& loop_;
  OperationId last_id_;
  /// Destroying an entry cancels its calls, and a hash table's order differs between runs.
  std::map<OperationId, Entry> entries_;
  Lifetime lifetime_;
};

/// Returns null without ClientOptions::shared_client.
std::unique_ptr<Environment> create_shared_environment(Environment& environment,
                                                       const ClientOptions& options);

struct Context {
  Context(Environment& base_environment, ClientOptions client_options)
      : shared_environment(create_shared_environment(base_environment, client_options)),
        environment(shared_environment ? *shared_environment : base_environment),
        options(std::move(client_options)),
        scheduler(environment.get_loop()),
        clock(environment.get_loop()),
        master(environment, options.master_addresses),
        servers(environment, scheduler, clock, options.avoidance_table),
        timestamps(environment, scheduler, clock, servers, options.shared_client.has_value()),
        router(scheduler, servers, master),
        writes(*this),
        start_lease(
            [this](LeaseDescription lease) { return start_renewal(*this, std::move(lease)); }),
        operations(environment.get_loop()) {
    if (options.shared_client) scheduler.enable_adaptive_ticks();
    servers.set_generation_source(options.get_gateway_generation);
    const auto pin = options.cluster_pin ? options.cluster_pin : std::make_shared<ClusterPin>();
    master.set_cluster_pin(pin);
    servers.set_cluster_pin(pin);
    router.set_cluster_pin(pin);
    if (options.shared_client && !options.shared_client->scan_addresses.empty())
      coordinators.emplace(base_environment, options.shared_client->scan_addresses, pin);
    servers.set_denial_check([this] { router.discover_servers(); });
    servers.set_master_source([this] { return master.get_addresses(); });
    master.set_address_source(options.find_master_addresses);
    if (!options.shared_client)
      master.set_server_source([this] { return servers.list_healthy_addresses(); });
  }
  ~Context() { is_closing = true; }

  const std::unique_ptr<Environment> shared_environment;
  Environment& environment;
  const ClientOptions options;
  /// Set while the members are destroyed, when no operation may start.
  bool is_closing = false;
  /// The loop runs only during the calls of a BlockingClient.
  bool is_blocking = false;
  /// The loop serves many clients, so the executor merges the partial results of a large scan.
  bool offloads_large_results = false;
  ClientStatistics statistics;
  Scheduler scheduler;
  ReadAdmission admission{scheduler};
  ClusterClock clock;
  MasterClient master;
  ServerPool servers;
  TimestampClient timestamps;
  Router router;
  std::optional<CoordinatorPool> coordinators;
  WritePipeline writes;
  /// A blocking client replaces it, to renew leases on another thread.
  std::function<std::unique_ptr<SnapshotLease>(LeaseDescription)> start_lease;
  /// The next attempt of each coordinator ID whose earlier attempts have all resolved.
  std::vector<TransactionId> idle_coordinators;
  CommitDeliveries deliveries{*this};
  VoteLatency vote_latency;
  ViewCache views{*this};
  RoundPacer rounds{scheduler, servers};
  /// Those that have not sent their requests yet.
  std::vector<std::shared_ptr<ScanBatch>> open_scan_batches;
  Lifetime lifetime;
  OperationTable operations;
};

}  // namespace nyala::client_internal
