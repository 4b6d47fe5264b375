#include "tserver/exchange/exchange_service.h"

#include <algorithm>

namespace nyala {

ExchangeService::ExchangeService(RpcServer& rpc_server, ReplicaHost& host, ClusterMember& member,
                                 ReadService& reads, const std::string& data_directory)
    : environment_(reads.get_resources().environment),
      host_(host),
      reads_(reads),
      resources_{QueryMemory(reads.get_resources().memory),
                 SpillDirectory(environment_.get_file_system(), data_directory),
                 OutputStore(environment_)},
      peers_(environment_, host, member) {
  const auto register_handler = [&](RpcMethod method, auto handler) {
    rpc_server.register_handler(method, PeerRole::kReadOnly, std::bind_front(handler, this));
  };
  register_handler(kRunTaskMethod, &ExchangeService::handle_run_task);
  register_handler(kFetchOutputMethod, &ExchangeService::handle_fetch_output);
  register_handler(kRetainOutputsMethod, &ExchangeService::handle_retain_outputs);
}

void ExchangeService::handle_run_task(const SharedBytes& encoded, RpcResponder responder) {
  Result<RunTaskRequest> decoded = decode_message<RunTaskRequest>(encoded);
  if (!decoded) return responder.send_error(decoded.error());
  if (loading_task_count_ >= ReadService::kMaxReadCount) {
    return responder.send_error({ErrorCode::kResourceExhausted, "too many tasks wait for inputs"});
  }
  ++loading_task_count_;
  const auto request = std::make_shared<RunTaskRequest>(*std::move(decoded));
  std::make_shared<InputLoader>(reads_.get_resources(), resources_.memory, resources_.outputs,
                                peers_, responder.track_call())
      ->load_inputs(*request, [=, this](InputLoader::Outcome outcome) {
        --loading_task_count_;
        if (!outcome.failed_source.empty()) {
          return responder.send_response(encode_message(RunTaskResponse{
              .server_clock = host_.read_clock(), .failed_source = outcome.failed_source}));
        }
        if (!outcome.inputs) return responder.send_error(outcome.inputs.error());
        start_task({std::move(*request), *std::move(outcome.inputs), std::move(outcome.charge)},
                   responder);
      });
}

void ExchangeService::start_task(LoadedTask task, RpcResponder responder) {
  ScanRequest read{.timeout = task.request.snapshot_timeout,
                   .timestamp = task.request.timestamp,
                   .issued = task.request.issued};
  for (const TaskTablets& table : task.request.tables) read.tablets.append_range(table.tablets);
  std::ranges::sort(read.tablets);
  read.tablets.erase(std::ranges::unique(read.tablets).begin(), read.tablets.end());
  auto create_job = [this, task = std::make_shared<LoadedTask>(std::move(task))](ReadInput input) {
    input.deadline = MonotonicTime::max();
    input.runs_without_targets = true;
    // A repetition after a damaged tablet has an error in `input`, and does not use the task.
    return create_task_job(reads_.get_resources(), resources_, std::move(input),
                           std::exchange(*task, {}));
  };
  reads_.start_task(std::move(read), std::move(create_job), std::move(responder));
}

void ExchangeService::handle_fetch_output(const SharedBytes& encoded, RpcResponder responder) {
  const Result<FetchOutputRequest> request = decode_message<FetchOutputRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  Result<OutputStore::OutputHandle> output =
      resources_.outputs.find_output(request->attempt_id, request->task_id);
  if (!output) return responder.send_error(output.error());
  reads_.get_resources().submit_long_task(
      [this, request = *request, output = *std::move(output), responder] {
        Result<std::string> response =
            output->read_runs(request.partitions, request.first_run_index, false)
                .transform(encode_message<FetchOutputResponse>);
        environment_.get_loop().post_task([responder, response = std::move(response)] {
          if (!response) return responder.send_error(response.error());
          responder.send_response(*response);
        });
      });
}

void ExchangeService::handle_retain_outputs(const SharedBytes& encoded, RpcResponder responder) {
  const Result<RetainOutputsRequest> request = decode_message<RetainOutputsRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  resources_.outputs.retain_outputs(*request);
  responder.send_response({});
}

}  // namespace nyala
