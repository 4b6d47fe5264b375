// Collects the inputs of a stage from the servers that retain them.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "io/rpc.h"
#include "protocol/exchange_protocol.h"
#include "tserver/exchange/run_buffer.h"

namespace nyala {

/// Limits the bytes in transit, so that many senders do not fill the receiver's link.
/// Thread ownership: the event loop.
class InputFetcher : public std::enable_shared_from_this<InputFetcher> {
 public:
  using InputCallback = std::move_only_function<void(Result<std::vector<exec::StageInput>>)>;

  /// The fetch ends with kCancelled once call_token has expired.
  InputFetcher(RpcClient& rpc_client, const std::shared_ptr<ExchangeMemory>& memory,
               size_t input_count, std::weak_ptr<void> call_token);

  void add_local_output(size_t input_index, std::shared_ptr<const exec::RunList> runs);
  void add_remote_output(size_t input_index, Address address, FetchRequest request);
  /// `on_inputs` may run inside this call. kLimitExceeded means that this server lacks the memory.
  void start_fetch(InputCallback on_inputs);

 private:
  struct Page {
    size_t input_index = 0;
    Address address;
    FetchRequest request;
  };

  void request_pages();
  Result<void> receive_page(Page page, const Result<SharedBytes>& encoded);

  RpcClient& rpc_client_;
  const std::weak_ptr<void> call_token_;
  std::vector<exec::StageInput> inputs_;
  /// By input.
  std::vector<std::shared_ptr<RunBuffer>> fetched_runs_;
  /// The next page of each output that has no call.
  std::deque<Page> waiting_pages_;
  /// The sum of FetchRequest::get_page_bytes over the pending calls.
  size_t requested_bytes_ = 0;
  /// Null once it has run.
  InputCallback on_inputs_;
};

}  // namespace nyala
