// The requests of distributed plans: stages, fetches of their outputs, and retention.
#pragma once

#include <functional>
#include <memory>
#include <span>

#include "tserver/exchange/output_store.h"
#include "tserver/exchange/run_buffer.h"
#include "tserver/read/read_service.h"

namespace nyala {

class InputFetcher;
struct StageArguments;

/// Fetches the inputs of a stage, and then runs it as a read. Thread ownership: the event loop.
class ExchangeService {
 public:
  /// Returns the sorted addresses of the cluster's tablet servers.
  using ServerLister = std::function<std::span<const Address>()>;

  /// Registers its handlers with `rpc_server`. A request cannot make it connect to an address that
  /// list_servers lacks.
  ExchangeService(Environment& environment, RpcServer& rpc_server, ReadService& reads,
                  ServerLister list_servers);
  ~ExchangeService() { memory_->detach_read_memory(); }

  /// Removes the expired outputs and updates the metrics. Call it periodically.
  void poll_outputs();

 private:
  void handle_stage(const SharedBytes& encoded, const RpcResponder& responder);
  void handle_fetch(const SharedBytes& encoded, const RpcResponder& responder);
  void handle_retention(const SharedBytes& encoded, const RpcResponder& responder);

  Result<void> locate_inputs(const StageArguments& arguments, InputFetcher& fetcher);
  std::vector<Address> choose_relays(const Address& target);

  Environment& environment_;
  ReadService& reads_;
  const ServerLister list_servers_;
  const std::shared_ptr<ExchangeMemory> memory_;
  OutputStore outputs_;
  /// Pages have connections of their own, so that they do not delay replication.
  RpcClient rpc_client_;
};

}  // namespace nyala
