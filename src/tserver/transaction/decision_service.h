// The steps of transactions that carry no rows. They end waits, so no backpressure delays them.
#pragma once

#include <functional>
#include <memory>

#include "tserver/write/command_batch.h"

namespace nyala {

/// Thread ownership: the event loop.
class DecisionService {
 public:
  /// Registers its handler with `rpc_server`. `on_ping` runs for TransactionStep::kPing.
  DecisionService(const CommandTarget& target, RpcServer& rpc_server, TabletServerMetrics& metrics,
                  std::function<void(const TransactionHeader&)> on_ping);

 private:
  void handle_request(RpcMethod method, const SharedBytes& encoded, RpcResponder responder);
  Result<void> accept_request(RpcMethod method, const TransactionRequest& request);

  const CommandTarget target_;
  TabletServerMetrics& metrics_;
  const std::function<void(const TransactionHeader&)> on_ping_;
};

/// Returns the batch to which the steps of `request` are to be added, in order.
std::shared_ptr<CommandBatch<CommandReply>> create_step_batch(
    const CommandTarget& target, const TransactionRequest& request,
    std::move_only_function<void(const TransactionResponse&)> on_response);

/// Checks the participants, and the method, which determines the role that a step requires.
Result<void> validate_step_request(RpcMethod method, const TransactionRequest& request);

uint64_t count_applied_rows(const TransactionResponse& response);

}  // namespace nyala
