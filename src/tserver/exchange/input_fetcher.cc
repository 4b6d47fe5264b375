#include "tserver/exchange/input_fetcher.h"

namespace nyala {
namespace {

/// Other traffic waits behind this much, which takes 4 ms at 2 Gbit/s.
constexpr size_t kMaxRequestedBytes = 1 << 20;
/// A page is copied from memory, so a server that needs this long has failed.
constexpr Duration kPageTimeout = std::chrono::seconds(3);

}  // namespace

InputFetcher::InputFetcher(RpcClient& rpc_client, const std::shared_ptr<ExchangeMemory>& memory,
                           size_t input_count, std::weak_ptr<void> call_token)
    : rpc_client_(rpc_client), call_token_(std::move(call_token)), inputs_(input_count) {
  while (fetched_runs_.size() < input_count) {
    fetched_runs_.push_back(std::make_shared<RunBuffer>(memory, RunPurpose::kInput));
  }
}

void InputFetcher::add_local_output(size_t input_index, std::shared_ptr<const exec::RunList> runs) {
  inputs_[input_index].push_back(std::move(runs));
}

void InputFetcher::add_remote_output(size_t input_index, Address address, FetchRequest request) {
  waiting_pages_.push_back({input_index, std::move(address), std::move(request)});
}

void InputFetcher::start_fetch(InputCallback on_inputs) {
  on_inputs_ = std::move(on_inputs);
  request_pages();
}

void InputFetcher::request_pages() {
  for (; requested_bytes_ < kMaxRequestedBytes && !waiting_pages_.empty();
       waiting_pages_.pop_front()) {
    const Page& page = waiting_pages_.front();
    requested_bytes_ += page.request.get_page_bytes();
    rpc_client_.send_call(page.address, kFetchMethod, encode_message(page.request), kPageTimeout,
                          [self = shared_from_this(), page](const Result<SharedBytes>& encoded) {
                            self->requested_bytes_ -= page.request.get_page_bytes();
                            if (!self->on_inputs_) return;
                            const Result<void> received = self->receive_page(page, encoded);
                            if (received) return self->request_pages();
                            std::exchange(self->on_inputs_, nullptr)(
                                add_context(received.error(), "fetch from " + page.address));
                          });
  }
  if (requested_bytes_ != 0) return;
  for (size_t index = 0; index < inputs_.size(); ++index) {
    inputs_[index].push_back(fetched_runs_[index]->share_runs());
  }
  std::exchange(on_inputs_, nullptr)(std::move(inputs_));
}

Result<void> InputFetcher::receive_page(Page page, const Result<SharedBytes>& encoded) {
  if (call_token_.expired()) return make_error(ErrorCode::kCancelled, "the stage was cancelled");
  ASSIGN_OR_RETURN(FetchResponse response, encoded.and_then(decode_message<FetchResponse>));
  for (FetchedPart& part : response.parts) {
    RETURN_IF_ERROR(fetched_runs_[page.input_index]->add_run(
        exec::make_single_run(part.partition, std::move(part.bytes), part.is_aggregated)));
  }
  if (!response.next_position) return {};
  page.request.position = *response.next_position;
  waiting_pages_.push_back(std::move(page));
  return {};
}

}  // namespace nyala
