// The requests of distributed queries: running a task, and fetching and retaining its output.
#pragma once

#include <string>

#include "tserver/exchange/input_loader.h"
#include "tserver/exchange/task_job.h"
#include "tserver/read/read_service.h"

namespace nyala {

/// Thread ownership: the event loop.
class ExchangeService {
 public:
  /// Registers its handlers with `rpc_server`. Spill files go to `data_directory`.
  ExchangeService(RpcServer& rpc_server, ReplicaHost& host, ClusterMember& member,
                  ReadService& reads, const std::string& data_directory);

 private:
  void handle_run_task(const SharedBytes& encoded, RpcResponder responder);
  void handle_fetch_output(const SharedBytes& encoded, RpcResponder responder);
  void handle_retain_outputs(const SharedBytes& encoded, RpcResponder responder);
  void start_task(LoadedTask task, RpcResponder responder);

  Environment& environment_;
  ReplicaHost& host_;
  ReadService& reads_;
  TaskResources resources_;
  PeerFetcher peers_;
  size_t loading_task_count_ = 0;
};

}  // namespace nyala
