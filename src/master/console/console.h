// The read-only web console: static files, and JSON from the leading master.
#pragma once

#include <map>

#include "master/console/chart_history.h"
#include "protocol/master_client.h"
#include "server/server.h"

namespace nyala {

/// Thread ownership: the event loop.
class Console {
 public:
  /// `masters` must outlive this object.
  Console(Environment& environment, const ServerOptions& options, MasterClient& masters);

  void serve_page(const std::string& path, HttpCallback on_response);

 private:
  /// Returns the known consoles, and asks the masters for theirs in the background.
  HttpResponse list_consoles();
  void record_console(const Address& master_address, const Address& http_address);
  /// Repeats for as long as the process runs, so the charts do not depend on an open page.
  void sample_metrics();

  Environment& environment_;
  MasterClient& masters_;
  const Address local_address_;
  RpcClient rpc_client_;
  /// By the address of the master.
  std::map<Address, Address> http_addresses_;
  ChartHistory charts_;
};

}  // namespace nyala
