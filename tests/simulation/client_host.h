// A machine that runs a client process, which can crash and restart.
#pragma once

#include <list>
#include <optional>
#include <string>

#include "client/shared_client.h"
#include "simulation/cached_route_reader.h"
#include "simulation/change_follower.h"
#include "simulation/dashboard_reader.h"
#include "simulation/ledger_client.h"
#include "simulation/loader.h"
#include "simulation/lookup_reader.h"
#include "simulation/order_prober.h"
#include "simulation/query_runner.h"
#include "simulation/reader.h"
#include "simulation/versioned_writer.h"
#include "simulation/writer.h"

namespace nyala::simulation {

inline constexpr std::string_view kGatewayHostName = "gateway";

class ClientHost {
 public:
  /// A gateway runs only a CachedRouteReader, and any other host runs writers and readers.
  ClientHost(Workload& workload, std::string host_name, ClientOptions options, bool is_gateway);
  ~ClientHost() { machine_.kill_process(); }

  /// Requires that the machine runs no process.
  void start_process();
  SimulatedMachine& get_machine() const { return machine_; }
  const std::string& get_host_name() const { return host_name_; }

 private:
  void refresh_table();
  void start_shared_clients(Environment& environment);
  /// Restarts the shared clients at random, once faults may fail requests.
  void schedule_restart();

  Workload& workload_;
  const std::string host_name_;
  ClientOptions options_;
  const bool is_gateway_;
  SimulatedMachine& machine_;
  ProducerLog producer_log_;
  TableCopy table_copy_;
  std::list<SharedClient> shared_clients_;
  std::optional<ClientProcess> process_;
  std::list<Writer> writers_;
  std::list<Reader> readers_;
  std::optional<DashboardReader> dashboard_reader_;
  std::list<LedgerClient> ledger_clients_;
  std::optional<LookupReader> lookup_reader_;
  std::optional<OrderProber> order_prober_;
  std::optional<ChangeFollower> change_follower_;
  std::optional<VersionedWriter> versioned_writer_;
  std::optional<Loader> loader_;
  std::optional<QueryRunner> query_runner_;
  std::optional<CachedRouteReader> cached_route_reader_;
};

}  // namespace nyala::simulation
