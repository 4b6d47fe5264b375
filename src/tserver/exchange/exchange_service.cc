#include "tserver/exchange/exchange_service.h"

#include <algorithm>

#include "tserver/exchange/input_fetcher.h"
#include "tserver/exchange/stage_job.h"

namespace nyala {
namespace {

constexpr size_t kRelayCount = 4;

void send_input_error(const RpcResponder& responder, const Error& error) {
  if (error.code == ErrorCode::kLimitExceeded) return responder.send_error(error);
  responder.send_response(encode_message(StageResponse{.input_error = error}));
}

}  // namespace

ExchangeService::ExchangeService(Environment& environment, RpcServer& rpc_server,
                                 ReadService& reads, ServerLister list_servers)
    : environment_(environment),
      reads_(reads),
      list_servers_(std::move(list_servers)),
      memory_(std::make_shared<ExchangeMemory>(reads.get_resources().memory)),
      outputs_(environment),
      rpc_client_(environment) {
  rpc_client_.enable_relays(std::bind_front(&ExchangeService::choose_relays, this));
  const auto register_handler = [&](RpcMethod method, auto handler) {
    rpc_server.register_handler(method, PeerRole::kReadOnly, std::bind_front(handler, this));
  };
  register_handler(kStageMethod, &ExchangeService::handle_stage);
  register_handler(kFetchMethod, &ExchangeService::handle_fetch);
  register_handler(kRetentionMethod, &ExchangeService::handle_retention);
}

void ExchangeService::poll_outputs() {
  outputs_.remove_expired_outputs();
  reads_.get_resources().metrics.exchange_memory_bytes.Set(
      static_cast<double>(memory_->get_used_bytes()));
}

std::vector<Address> ExchangeService::choose_relays(const Address& target) {
  const std::span<const Address> servers = list_servers_();
  const size_t target_index = std::ranges::lower_bound(servers, target) - servers.begin();
  std::vector<Address> relays;
  for (size_t distance = 1; distance < servers.size() && distance <= kRelayCount; ++distance) {
    relays.push_back(servers[(target_index + distance) % servers.size()]);
  }
  return relays;
}

void ExchangeService::handle_stage(const SharedBytes& encoded, const RpcResponder& responder) {
  Result<StageRequest> request = decode_message<StageRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  Result<StagePlan> stage = decode_stage_plan(request->stage.get_view());
  if (!stage) return responder.send_error(stage.error());
  if (request->inputs.size() != stage->get_input_count()) {
    return responder.send_error({ErrorCode::kInvalidArgument,
                                 fmt::format("input count of a stage: expected={} actual={}",
                                             stage->get_input_count(), request->inputs.size())});
  }
  const auto fetcher = std::make_shared<InputFetcher>(rpc_client_, memory_, request->inputs.size(),
                                                      responder.track_call());
  const auto arguments = std::make_shared<StageArguments>(
      StageArguments{.request = *std::move(request),
                     .stage = *std::move(stage),
                     .output_id = {environment_.get_random().draw_uint64()},
                     .memory = memory_,
                     .outputs = outputs_});
  if (const Result<void> located = locate_inputs(*arguments, *fetcher); !located) {
    return send_input_error(responder, located.error());
  }
  fetcher->start_fetch([this, arguments, responder](Result<std::vector<exec::StageInput>> inputs) {
    if (!inputs) return send_input_error(responder, inputs.error());
    arguments->inputs = *std::move(inputs);
    reads_.start_custom_read(
        arguments->request.scan,
        std::bind_front(create_stage_job, arguments, std::ref(reads_.get_resources())), responder);
  });
}

Result<void> ExchangeService::locate_inputs(const StageArguments& arguments,
                                            InputFetcher& fetcher) {
  for (size_t index = 0; index < arguments.request.inputs.size(); ++index) {
    const auto& [exchange_id, outputs] = arguments.request.inputs[index];
    FetchRequest request{.exchange_id = exchange_id, .partitions = {0}};
    if (arguments.stage.is_input_partitioned(index)) {
      request.partitions = arguments.request.partitions;
    }
    // The servers start with different senders.
    const size_t rotation = environment_.get_random().draw_below(outputs.size() + 1);
    for (size_t count = 0; count < outputs.size(); ++count) {
      const auto& [address, output_id] = outputs[(rotation + count) % outputs.size()];
      request.output_id = output_id;
      if (auto runs = outputs_.find_output(exchange_id, output_id)) {
        fetcher.add_local_output(index, std::move(runs));
      } else if (std::ranges::binary_search(list_servers_(), address)) {
        fetcher.add_remote_output(index, address, request);
      } else {
        return make_error(ErrorCode::kNotFound, "{} is not a known tablet server", address);
      }
    }
  }
  return {};
}

void ExchangeService::handle_fetch(const SharedBytes& encoded, const RpcResponder& responder) {
  Result<FetchRequest> request = decode_message<FetchRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  std::shared_ptr<const exec::RunList> runs =
      outputs_.find_output(request->exchange_id, request->output_id);
  if (runs == nullptr || environment_.should_inject_fault("exchange.lost_output")) {
    return responder.send_error(
        {ErrorCode::kNotFound, fmt::format("the server has no output {}", request->output_id)});
  }
  const size_t page_bytes =
      environment_.should_inject_fault("exchange.small_page") ? 1 : request->get_page_bytes();
  environment_.get_executor().submit_task(
      TaskPriority::kShortScan,
      [this, runs = std::move(runs), request = *std::move(request), page_bytes, responder] {
        std::string page = encode_message(read_output_page(*runs, request, page_bytes));
        reads_.get_resources().metrics.exchanged_bytes.Increment(static_cast<double>(page.size()));
        environment_.get_loop().post_task(
            [responder, page = std::move(page)] { responder.send_response(page); });
      });
}

void ExchangeService::handle_retention(const SharedBytes& encoded, const RpcResponder& responder) {
  const Result<RetentionRequest> request = decode_message<RetentionRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  outputs_.update_retention(*request);
  responder.send_response("");
}

}  // namespace nyala
