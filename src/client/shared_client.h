// The part of a client that the processes of one machine share: the connections to the servers, the
// choice of relays, pings and timestamp fetches. A client with ClientOptions::shared_client sends
// all its calls here, and keeps what belongs to its own requests: routing, retries and merging. So
// the failure of a shared client is a lost connection, and affects no outcome. One that listens on
// one of SharedClientAddresses::scan_addresses also runs whole scans; see ScanCoordinator.
//
// Thread ownership: the environment's event loop.
#pragma once

#include <functional>
#include <memory>

#include "client/client.h"

namespace nyala {

struct ScanLoad {
  /// The forwarded scans that have no response yet.
  size_t scan_count = 0;
  /// Those of them, and the loads of views, that wait for a permit.
  size_t waiting_read_count = 0;
};

class SharedClient {
 public:
  /// Gets true once a client's read waits here, for a permit or for the servers, and false once it
  /// no longer does.
  using WaitObserver = std::function<void(bool is_waiting)>;

  /// Forwarded calls use master_addresses, find_master_addresses and cluster_pin of `options`.
  /// Forwarded scans use all but the fields for writes, for a gateway and for a shared client.
  SharedClient(Environment& environment, const ClientOptions& options,
               WaitObserver observe_wait = nullptr);
  ~SharedClient();

  /// Whoever can connect to `address` acts with the environment's credentials.
  Result<void> start_listening(const Address& address);
  size_t get_client_count() const;
  /// These two are of the Client that runs the forwarded scans.
  ClientStatistics get_scan_statistics() const;
  ScanLoad get_scan_load() const;

 private:
  class Impl;
  std::unique_ptr<Impl> impl_;
};

}  // namespace nyala
