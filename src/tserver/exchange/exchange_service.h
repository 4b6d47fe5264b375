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
  struct TaskCall {
    RunTaskRequest request;
    size_t request_bytes = 0;
    MonotonicTime attempt_start_time;
    RpcResponder responder;
    std::weak_ptr<void> call_token;
    ReadLimits limits;
  };
  using TaskCallHandle = std::shared_ptr<const TaskCall>;

  void handle_run_task(const SharedBytes& encoded, RpcResponder responder);
  template <bool kAcceptsCompression>
  void handle_fetch_output(const SharedBytes& encoded, RpcResponder responder);
  void handle_retain_outputs(const SharedBytes& encoded, RpcResponder responder);
  /// See PermitOptions for `retry_bytes`.
  void queue_task(const TaskCallHandle& call, size_t retry_bytes);
  void load_task(const TaskCallHandle& call, const std::shared_ptr<TaskMemory>& memory,
                 size_t fetch_count);
  void start_task(const TaskCallHandle& call, LoadedTask task);
  /// Queues the task again if it has outgrown its reservation, and otherwise sends `error`.
  void handle_task_error(const TaskCallHandle& call, const TaskMemory& memory, const Error& error);

  Environment& environment_;
  ReplicaHost& host_;
  ReadService& reads_;
  WorkScheduler& scheduler_;
  TaskResources resources_;
  PeerFetcher peers_;
};

}  // namespace nyala
