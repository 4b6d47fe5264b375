#include "client/exchange/partition_stage_read.h"

#include <algorithm>

#include "client/context.h"

namespace nyala::client_internal {
namespace {

/// A server fetches the inputs of one request while it computes another.
constexpr size_t kCallsPerServer = 2;
/// Longer than the delay of a hedge, because all stages are then repeated.
constexpr Duration kMaxIdleDuration = std::chrono::seconds(1);

/// By RemoteServer::index.
using TaskMap = std::map<size_t, PartitionTask>;

void add_partition(TaskMap& tasks, RemoteServer* server, uint32_t partition) {
  tasks.try_emplace(server->index, server).first->second.partitions.push_back(partition);
}

TaskMap assign_buckets(const StageResult& source, uint32_t partitions_per_bucket) {
  std::map<uint32_t, std::vector<RemoteServer*>> servers_by_bucket;
  for (const StageResult::Part& part : source.get_parts()) {
    for (const uint32_t bucket : part.partitions) servers_by_bucket[bucket].push_back(part.server);
  }
  TaskMap tasks;
  for (const auto& [bucket, servers] : servers_by_bucket) {
    for (uint32_t index = 0; index < partitions_per_bucket; ++index) {
      add_partition(tasks, servers[bucket % servers.size()],
                    bucket * partitions_per_bucket + index);
    }
  }
  return tasks;
}

TaskMap assign_hashes(const StageResult& source, uint32_t partition_count, Pass pass,
                      size_t max_server_count) {
  std::vector<RemoteServer*> servers;
  for (const StageResult::Part& part : source.get_parts()) {
    if (!std::ranges::contains(servers, part.server)) servers.push_back(part.server);
  }
  const size_t server_count = std::min(servers.size(), max_server_count);
  TaskMap tasks;
  for (uint32_t partition = 0; partition < partition_count && server_count != 0; ++partition) {
    if (!pass.contains_partition(partition)) continue;
    add_partition(tasks, servers[partition * server_count / partition_count], partition);
  }
  return tasks;
}

}  // namespace

std::deque<PartitionTask> assign_partitions(const StageResult& source, const StageOutput& output,
                                            Pass pass, uint64_t input_bytes,
                                            uint64_t min_server_bytes) {
  const size_t max_server_count = input_bytes / (min_server_bytes + 1) + 1;
  const TaskMap assignments =
      output.is_by_bucket ? assign_buckets(source, output.partition_count)
                          : assign_hashes(source, output.partition_count, pass, max_server_count);
  size_t partition_count = 0;
  for (const auto& [index, assignment] : assignments)
    partition_count += assignment.partitions.size();
  const size_t task_size =
      std::max<size_t>(1, partition_count * source.get_max_input_bytes() / (input_bytes + 1));
  std::deque<PartitionTask> tasks;
  for (const auto& [index, assignment] : assignments) {
    for (const auto& partitions : assignment.partitions | std::views::chunk(task_size)) {
      tasks.push_back({assignment.server, {partitions.begin(), partitions.end()}});
    }
  }
  return tasks;
}

PartitionStageRead::PartitionStageRead(Context& context, std::deque<PartitionTask> tasks,
                                       StageRequest request, StageResult& result,
                                       Callback<void> on_done)
    : context_(context),
      waiting_tasks_(std::move(tasks)),
      request_(std::move(request)),
      result_(result),
      ticker_(context.scheduler, [this] { check_calls(); }),
      on_done_(std::move(on_done)) {
  request_.scan.timeout = ServerPool::kMaxCallDuration;
  context_.scheduler.get_loop().post_task(lifetime_.guard_callback([this] { send_calls(); }));
}

PartitionStageRead::~PartitionStageRead() {
  for (const auto& [call_id, call] : calls_) {
    context_.servers.cancel_call(*call.task.server, call.rpc_id);
  }
}

void PartitionStageRead::send_calls() {
  std::vector<size_t> call_counts(context_.servers.get_server_count());
  for (const auto& [call_id, call] : calls_) ++call_counts[call.task.server->index];
  for (PartitionTask& task : std::exchange(waiting_tasks_, {})) {
    if (call_counts[task.server->index]++ >= kCallsPerServer) {
      waiting_tasks_.push_back(std::move(task));
      continue;
    }
    if (request_.exchange_id) result_.add_server(*task.server);
    request_.partitions = task.partitions;
    const RpcCallId rpc_id = context_.servers.send_call(
        *task.server, kStageMethod, encode_message(request_),
        lifetime_.guard_callback([this, id = ++last_call_id_](const Result<SharedBytes>& bytes) {
          Result<void> received = receive_response(id, bytes);
          received ? send_calls() : finish_read(std::move(received));
        }));
    calls_[last_call_id_] = {std::move(task), context_.scheduler.get_time(), rpc_id};
  }
  if (calls_.empty()) finish_read({});
}

Result<void> PartitionStageRead::receive_response(uint32_t call_id,
                                                  const Result<SharedBytes>& bytes) {
  PartitionTask task = std::move(calls_.extract(call_id).mapped().task);
  Result<StageResponse> response = context_.servers.decode_response<StageResponse>(bytes);
  if (!response) {
    const Error& error = response.error();
    return std::unexpected(is_transient(error.code) ? make_lost_input_error(error) : error);
  }
  if (response->input_error) return std::unexpected(make_lost_input_error(*response->input_error));
  result_.add_part({task.server, std::move(task.partitions), *std::move(response)});
  return {};
}

void PartitionStageRead::check_calls() {
  for (const auto& [call_id, call] : calls_) {
    if (context_.scheduler.get_time() - call.start_time < ServerPool::kCheckDelay) continue;
    RemoteServer& server = *call.task.server;
    context_.servers.check_server(server);
    if (context_.servers.get_idle_duration(server) < kMaxIdleDuration) continue;
    context_.servers.record_hedge(server);
    return finish_read(std::unexpected(make_lost_input_error(
        {ErrorCode::kTimedOut, fmt::format("server {} does not respond", server.address)})));
  }
}

void PartitionStageRead::finish_read(Result<void> result) {
  if (on_done_) std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace nyala::client_internal
