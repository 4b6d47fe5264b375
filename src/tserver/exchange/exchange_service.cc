#include "tserver/exchange/exchange_service.h"

#include <algorithm>

#include "io/heavy_work_governor.h"
#include "tserver/exchange/run_compression.h"

namespace nyala {
namespace {

constexpr size_t kMinReservationBytes = 1 << 20;

}  // namespace

ExchangeService::ExchangeService(RpcServer& rpc_server, ReplicaHost& host, ClusterMember& member,
                                 ReadService& reads, const std::string& data_directory)
    : environment_(reads.get_resources().environment),
      host_(host),
      reads_(reads),
      scheduler_(reads.get_resources().scheduler),
      resources_{SpillDirectory(environment_.get_file_system(), data_directory),
                 OutputStore(environment_)},
      peers_(environment_, host, member) {
  const auto register_handler = [&](RpcMethod method, auto handler) {
    rpc_server.register_handler(method, PeerRole::kReadOnly, std::bind_front(handler, this));
  };
  register_handler(kRunTaskMethod, &ExchangeService::handle_run_task);
  register_handler(kFetchOutputMethod, &ExchangeService::handle_fetch_output<false>);
  register_handler(kFetchCompressedOutputMethod, &ExchangeService::handle_fetch_output<true>);
  register_handler(kRetainOutputsMethod, &ExchangeService::handle_retain_outputs);
}

void ExchangeService::handle_run_task(const SharedBytes& encoded, RpcResponder responder) {
  Result<RunTaskRequest> decoded = decode_message<RunTaskRequest>(encoded);
  if (!decoded) return responder.send_error(decoded.error());
  const MonotonicTime start_time = resources_.outputs.get_start_time(decoded->attempt_id);
  const ReadLimits limits = reads_.get_groups().find_limits(responder, decoded->origin);
  queue_task(std::make_shared<TaskCall>(*std::move(decoded), encoded.get_size(), start_time,
                                        responder, responder.track_call(), limits),
             /*retry_bytes=*/0);
}

void ExchangeService::queue_task(const TaskCallHandle& call, size_t retry_bytes) {
  const bool is_heavy = resources_.outputs.has_heavy_output(call->request.attempt_id);
  const auto memory = std::make_shared<TaskMemory>(
      scheduler_,
      PermitOptions{.call_token = call->call_token,
                    .arrival_time = call->attempt_start_time,
                    .max_light_cpu_time = is_heavy ? Duration() : kMaxLightTaskCpuTime,
                    .retry_bytes = std::min(retry_bytes, get_max_task_bytes(scheduler_)),
                    .request_bytes = call->request_bytes,
                    .waits_for_inputs = true,
                    .resource_group = call->limits.group},
      call->limits.memory_bytes);
  const bool has_sources = std::ranges::any_of(
      call->request.inputs, [](const TaskInput& input) { return !input.sources.empty(); });
  const size_t fetch_count = is_heavy ? InputLoader::get_heavy_fetch_count(scheduler_) : 1;
  const Result<bool> is_reserved = memory->get_permit()->reserve_memory(
      has_sources ? fetch_count * InputLoader::kFetchBytes : kMinReservationBytes,
      [=, this] { load_task(call, memory, fetch_count); });
  if (!is_reserved) return call->responder.send_error(is_reserved.error());
  if (*is_reserved) load_task(call, memory, fetch_count);
}

void ExchangeService::handle_task_error(const TaskCallHandle& call, const TaskMemory& memory,
                                        const Error& error) {
  const size_t retry_bytes = memory.get_permit()->get_retry_bytes();
  if (error.code != ErrorCode::kResourceExhausted || retry_bytes == 0) {
    return call->responder.send_error(error);
  }
  queue_task(call, retry_bytes);
}

void ExchangeService::load_task(const TaskCallHandle& call,
                                const std::shared_ptr<TaskMemory>& memory, size_t fetch_count) {
  std::make_shared<InputLoader>(environment_, resources_.outputs, peers_, memory, fetch_count)
      ->load_inputs(call->request, [=, this](InputLoader::Outcome outcome) {
        if (!outcome.failed_source.empty()) {
          return call->responder.send_response(encode_message(RunTaskResponse{
              .server_clock = host_.read_clock(), .failed_source = outcome.failed_source}));
        }
        if (!outcome.inputs) return handle_task_error(call, *memory, outcome.inputs.error());
        start_task(call,
                   {call->request, call->attempt_start_time, *std::move(outcome.inputs), memory});
      });
}

void ExchangeService::start_task(const TaskCallHandle& call, LoadedTask task) {
  auto on_error = [this, call, memory = task.memory](const Error& error) {
    handle_task_error(call, *memory, error);
  };
  ScanRequest read{.timeout = task.request.snapshot_timeout,
                   .timestamp = task.request.timestamp,
                   .issued = task.request.issued,
                   .origin = task.request.origin};
  for (const TaskTablets& table : task.request.tables) read.tablets.append_range(table.tablets);
  std::ranges::sort(read.tablets);
  read.tablets.erase(std::ranges::unique(read.tablets).begin(), read.tablets.end());
  auto create_job = [this, task = std::make_shared<LoadedTask>(std::move(task))](ReadInput input) {
    input.deadline = MonotonicTime::max();
    input.runs_without_targets = true;
    if (task->memory) input.permit = task->memory->get_permit();
    // A repetition after a damaged tablet has an error in `input`, and does not use the task.
    return create_task_job(reads_.get_resources(), resources_, std::move(input),
                           std::exchange(*task, {}));
  };
  reads_.start_task(std::move(read), call->limits, std::move(create_job), call->responder,
                    std::move(on_error));
}

template <bool kAcceptsCompression>
void ExchangeService::handle_fetch_output(const SharedBytes& encoded, RpcResponder responder) {
  const Result<FetchOutputRequest> request = decode_message<FetchOutputRequest>(encoded);
  if (!request) return responder.send_error(request.error());
  Result<OutputStore::OutputHandle> output =
      resources_.outputs.find_output(request->attempt_id, request->task_id);
  if (!output) return responder.send_error(output.error());
  const bool is_heavy = (*output)->get_fetch_permit()->get_class() == WorkClass::kHeavy;
  // A background response waits for the window, beside which compression costs little.
  const bool compresses_runs =
      kAcceptsCompression && ((is_heavy && environment_.get_governor().is_active()) ||
                              environment_.should_inject_fault("tserver.compress_runs"));
  Permit::submit_timed_step(
      (*output)->get_fetch_permit(), [=, this, request = *request, output = *output] {
        Result<SharedBytes> response =
            output->read_runs(request.partitions, request.first_run_index, false)
                .transform([&](FetchOutputResponse fetched) {
                  if (compresses_runs)
                    std::ranges::transform(fetched.runs, fetched.runs.begin(), compress_run);
                  return SharedBytes(encode_message(fetched));
                });
        environment_.get_loop().post_task([is_heavy, responder, response = std::move(response)] {
          if (!response) return responder.send_error(response.error());
          responder.send_shared_response(
              *response, is_heavy ? TrafficClass::kBackground : TrafficClass::kNormal);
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
