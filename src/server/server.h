// What the master and the tablet server have in common towards the code that runs them.
#pragma once

#include <string>
#include <vector>

#include "io/environment.h"
#include "io/file/boot_record.h"
#include "replication/replica_host.h"
#include "server/http_response.h"

namespace nyala {

struct ServerOptions {
  std::string data_directory;
  Address listen_address;
  /// The address at which other processes reach this server. Empty is listen_address.
  Address advertised_address;
  /// Reported to the master for the web console. May be empty.
  Address http_address;
  /// Heartbeats carry a summary of the metrics, for the console. Simulations omit it.
  bool reports_metrics = false;
  /// The advertised addresses of all masters.
  std::vector<Address> master_addresses;
  /// Servers with the same label can fail together. Empty is the host of the advertised address.
  std::string rack;
  /// One per disk for the replicas of tables, which are otherwise in data_directory. It may include
  /// that. They are not created, because an absent one may be a disk that is not mounted.
  std::vector<std::string> replica_directories;
  /// The operator's promise that no directory is ever restored from an image or copied. A rebooted
  /// server then votes at once, as in plain Raft, so a cluster resumes after a power loss without a
  /// missing machine. It is off because a restored disk could then lose acknowledged writes. See
  /// journal/design/fewer-operator-steps.md.
  bool trusts_disk_after_reboot = false;
  /// The server sets server_id, address, the directories and the callbacks.
  ReplicaHostOptions replication;
  /// Returns the same contents for an ID until the machine reboots. See map_boot_record.
  std::function<Result<std::shared_ptr<BootRecord>>(ServerId, const DiskState&)> open_boot_record =
      [](ServerId, const DiskState&) { return std::make_shared<BootRecord>(); };

  const Address& get_advertised_address() const {
    return advertised_address.empty() ? listen_address : advertised_address;
  }
};

using HttpCallback = std::move_only_function<void(HttpResponse)>;

/// Thread ownership: the event loop. Destroy it after Environment::stop_tasks.
class Server {
 public:
  virtual ~Server() = default;

  /// True once the data directory has been verified and the server takes part in the cluster.
  virtual bool is_ready() const = 0;
  /// Requires is_ready(). Returns the error of ReplicaHost::check_health.
  virtual Result<void> check_health() const { return {}; }
  /// Hands over every leadership, and then runs `on_done`. Takes a few seconds at most.
  virtual void prepare_shutdown(Task on_done) = 0;
  /// Answers a GET request for any path but /health and /metrics.
  virtual void serve_page(const std::string& path, HttpCallback on_response) {
    on_response({.status = 404, .body = "The pages are /health and /metrics.\n"});
  }
};

}  // namespace nyala
