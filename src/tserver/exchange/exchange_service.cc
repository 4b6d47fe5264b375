#include "tserver/exchange/exchange_service.h"

#include <algorithm>

namespace nyala {
namespace {

/// A repeated task reserves this multiple of the size at which it was rejected, so it is repeated
/// only a few times.
constexpr size_t kReservationFactor = 4;

}  // namespace

ExchangeService::ExchangeService(RpcServer& rpc_server, ReplicaHost& host, ClusterMember& member,
                                 ReadService& reads, const std::string& data_directory)
    : environment_(reads.get_resources().environment),
      host_(host),
      reads_(reads),
      resources_{QueryMemory(reads.get_resources().memory),
                 SpillDirectory(environment_.get_file_system(), data_directory),
                 OutputStore(environment_)},
      admission_(environment_.get_loop(), resources_.memory),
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
  const MonotonicTime start_time = resources_.outputs.get_start_time(decoded->attempt_id);
  queue_task(std::make_shared<TaskCall>(*std::move(decoded), encoded.get_size(), start_time,
                                        responder, responder.track_call()),
             /*rejected_bytes=*/0);
}

void ExchangeService::queue_task(const TaskCallHandle& call, size_t rejected_bytes) {
  const bool has_sources = std::ranges::any_of(
      call->request.inputs, [](const TaskInput& input) { return !input.sources.empty(); });
  const size_t initial_bytes =
      has_sources ? InputLoader::kFetchBytes : ReadMemory::kSmallReservationBytes;
  const Result<void> added = admission_.add_task(
      call->attempt_start_time,
      {.call_token = call->call_token,
       .request_bytes = call->request_bytes,
       .reservation_bytes = std::max(initial_bytes, kReservationFactor * rejected_bytes),
       .is_repeated = rejected_bytes != 0,
       .start_task = std::bind_front(&ExchangeService::load_task, this, call)});
  if (!added) call->responder.send_error(added.error());
}

void ExchangeService::handle_task_error(const TaskCallHandle& call, const MemoryCharge& charge,
                                        const Error& error) {
  if (error.code != ErrorCode::kResourceExhausted || charge.get_rejected_bytes() == 0) {
    return call->responder.send_error(error);
  }
  queue_task(call, charge.get_rejected_bytes());
}

void ExchangeService::load_task(const TaskCallHandle& call,
                                const std::shared_ptr<MemoryCharge>& charge) {
  std::make_shared<InputLoader>(reads_.get_resources(), resources_.memory, resources_.outputs,
                                peers_, call->call_token, charge)
      ->load_inputs(call->request, [=, this](InputLoader::Outcome outcome) {
        if (!outcome.failed_source.empty()) {
          return call->responder.send_response(encode_message(RunTaskResponse{
              .server_clock = host_.read_clock(), .failed_source = outcome.failed_source}));
        }
        if (!outcome.inputs) return handle_task_error(call, *charge, outcome.inputs.error());
        start_task(call,
                   {call->request, call->attempt_start_time, *std::move(outcome.inputs), charge});
      });
}

void ExchangeService::start_task(const TaskCallHandle& call, LoadedTask task) {
  auto on_error = [this, call, charge = task.charge](const Error& error) {
    handle_task_error(call, *charge, error);
  };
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
  reads_.start_task(std::move(read), std::move(create_job), call->responder, std::move(on_error));
}

void ExchangeService::handle_fetch_output(const SharedBytes& encoded, RpcResponder responder) {
  const Result<FetchOutputRequest> request = decode_message<FetchOutputRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  Result<OutputStore::OutputHandle> output =
      resources_.outputs.find_output(request->attempt_id, request->task_id);
  if (!output) return responder.send_error(output.error());
  reads_.get_resources().submit_long_task(
      [this, request = *request, output = *std::move(output), responder] {
        Result<SharedBytes> response =
            output->read_runs(request.partitions, request.first_run_index, false)
                .transform([](const auto& runs) { return SharedBytes(encode_message(runs)); });
        environment_.get_loop().post_task([responder, response = std::move(response)] {
          if (!response) return responder.send_error(response.error());
          responder.send_shared_response(*response);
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
