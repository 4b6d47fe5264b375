#include "client/query/query_attempt.h"

#include <algorithm>

#include "client/context.h"
#include "exec/query/query_codec.h"

namespace nyala::client_internal {
namespace {

constexpr Duration kRenewalInterval = kOutputRetention / 5;
/// The client reads the last stage anyway, so its tasks return more.
constexpr uint64_t kResultInlineFactor = 16;
/// A task's hash tables and its output are about as large as its input each.
constexpr uint64_t kTaskBytesPerInputByte = 3;

std::unexpected<AttemptFailure> make_failure(Error error, RemoteServer* server = nullptr) {
  return std::unexpected(AttemptFailure{std::move(error), server});
}

/// True if the tasks of a running stage apply a limit without an order, and the finished ones have
/// that many rows together. The stage's consumer applies the same limit to all of them.
bool has_reached_limit(const Stage& stage) {
  const auto is_reached = [&](std::optional<uint64_t> limit) {
    return limit && stage.row_count >= *limit;
  };
  if (const auto* sort = std::get_if<SortNode>(&stage.root->operation)) {
    return sort->keys.empty() && is_reached(sort->limit);
  }
  const ScanPlan* plan = find_scan_plan(*stage.root);
  return plan != nullptr && plan->sort_keys.empty() && is_reached(plan->limit);
}

}  // namespace

QueryAttempt::QueryAttempt(Context& context, ReplicaChooser& replicas, const QueryPlan& plan,
                           const QueryOptions& options, const AttemptSettings& settings)
    : context_(context),
      replicas_(replicas),
      options_(options),
      settings_(settings),
      id_{context.environment.draw_secret()},
      planner_(plan, {.tables = replicas.start_attempt(),
                      .thresholds = options.thresholds,
                      .place_table = std::bind_front(&ReplicaChooser::place_table, &replicas),
                      .limits_task_state = settings.memory_divisor > 1}),
      renewal_time_(context.scheduler.get_time()),
      ticker_(context.scheduler, [this] { finish_step(check_servers()); }) {}

QueryAttempt::~QueryAttempt() {
  if (context_.is_closing) return;
  for (const auto& [sequence, call] : calls_) {
    context_.servers.cancel_call(*call.server, call.rpc_id);
    retaining_servers_.insert(call.server->index);
  }
  for (const ServerIndex server : retaining_servers_) {
    send_retention(server, {.attempt_id = id_, .is_finished = true});
  }
}

void QueryAttempt::start_stages(DoneCallback on_done) {
  on_done_ = std::move(on_done);
  finish_step(plan_stages());
}

void QueryAttempt::finish_step(Status status) {
  if (!status) return std::exchange(on_done_, nullptr)(std::unexpected(std::move(status).error()));
  if (result_batches_.empty() || !calls_.empty()) return;
  QueryResult result{.stages = std::move(statistics_)};
  for (std::vector<ColumnBatch>& batches : result_batches_) {
    result.batches.append_range(std::views::as_rvalue(batches));
  }
  std::exchange(on_done_, nullptr)(std::move(result));
}

uint64_t QueryAttempt::get_max_input_bytes() const {
  // The cap keeps sums and multiples of it from overflowing.
  return std::min<uint64_t>(max_task_bytes_, uint64_t{1} << 48) / kTaskBytesPerInputByte /
         settings_.memory_divisor;
}

QueryAttempt::Status QueryAttempt::plan_stages() {
  Result<std::vector<std::shared_ptr<Stage>>> stages = planner_.plan_stages(get_max_input_bytes());
  if (!stages) return make_failure(std::move(stages).error());
  for (std::shared_ptr<Stage>& stage : *stages) start_stage(std::move(stage));
  release_unread_stages();
  return {};
}

void QueryAttempt::start_stage(std::shared_ptr<Stage> stage) {
  StageRun& run = runs_[++last_sequence_];
  run.tasks =
      list_stage_tasks(*stage, replicas_.get_servers(), get_max_input_bytes(), options_.thresholds);
  run.statistics = {.node_index = stage->root->origin_index,
                    .start_time = context_.scheduler.get_time() - settings_.start_time};
  run.stage = std::move(stage);
  if (!run.tasks.front().server) {
    run.client_task = std::make_unique<ClientTask>(
        context_.scheduler.get_loop(), describe_task(*run.stage, run.tasks, 0, nullptr),
        context_.options.max_merge_bytes, [this, &run](Result<TaskOutputSummary> output) {
          finish_step(output ? add_output(run, {.summary = *std::move(output)})
                             : make_failure(std::move(output).error()));
        });
    return;
  }
  run.statistics.task_count = run.tasks.size();
  for (size_t index = 0; index < run.tasks.size(); ++index) {
    const auto [queue, is_first] = run.queued_tasks.try_emplace(*run.tasks[index].server);
    if (is_first) {
      send_task(run, index, std::nullopt);
    } else {
      queue->second.push_back(index);
    }
  }
}

void QueryAttempt::send_task(StageRun& run, size_t task_index,
                             std::optional<MonotonicTime> rejection_time) {
  TaskDescription task = describe_task(*run.stage, run.tasks, task_index, [&](ServerIndex server) {
    return replicas_.get_server(server).address;
  });
  const Snapshot& snapshot = options_.snapshot;
  const RunTaskRequest request{
      .attempt_id = id_,
      .task_id = {++last_sequence_},
      .snapshot_timeout = settings_.stall_timeout,
      .timestamp = snapshot.timestamp,
      .issued = snapshot.issued ? *snapshot.issued : IssuedTimestamp{},
      .plan = SharedBytes(encode_task_plan(task.plan)),
      .tables = std::move(task.tables),
      .inputs = std::move(task.inputs),
      .max_inline_bytes = options_.thresholds.inline_bytes *
                          (run.stage->is_result ? kResultInlineFactor : 1) / run.tasks.size()};
  send_call(replicas_.get_server(*run.tasks[task_index].server), run.stage.get(), kRunTaskMethod,
            encode_message(request),
            [=, this, &run, task_id = request.task_id](const Result<SharedBytes>& bytes) {
              return handle_task_response(run, task_index, task_id, rejection_time, bytes);
            });
}

QueryAttempt::Status QueryAttempt::handle_task_response(StageRun& run, size_t task_index,
                                                        TaskId task_id,
                                                        std::optional<MonotonicTime> rejection_time,
                                                        const Result<SharedBytes>& bytes) {
  const ServerIndex server_index = *run.tasks[task_index].server;
  RemoteServer& server = replicas_.get_server(server_index);
  Result<RunTaskResponse> response = context_.servers.decode_response<RunTaskResponse>(bytes);
  const MonotonicTime now = context_.scheduler.get_time();
  if (!response && response.error().code == ErrorCode::kResourceExhausted &&
      now - rejection_time.value_or(now) < context_.options.default_timeout) {
    // Nothing has read the task's output, so only the task is repeated.
    const MonotonicTime first_time = rejection_time.value_or(now);
    run.retry_timers.try_emplace(task_index, context_.scheduler)
        .first->second.start_timer(get_retry_delay(now - first_time),
                                   [=, this, &run] { send_task(run, task_index, first_time); });
    return {};
  }
  if (!response) return make_failure(std::move(response).error(), &server);
  if (!response->errors.empty()) {
    return std::unexpected(
        AttemptFailure{response->errors.front().error, &server, response->errors});
  }
  if (!response->failed_source.empty()) {
    return std::unexpected(AttemptFailure{
        {ErrorCode::kUnavailable, fmt::format("server {} cannot fetch an output from {}",
                                              server.address, response->failed_source)},
        &context_.servers.get_server(response->failed_source),
        {},
        /*is_exchange_failure=*/true});
  }
  max_task_bytes_ = std::min(max_task_bytes_, response->max_task_bytes);
  run.statistics.scanned_row_count += response->scanned_row_count;
  run.statistics.cpu_time += response->cpu_time;
  if (response->output.is_kept) retaining_servers_.insert(server_index);
  std::deque<size_t>* queue = &run.queued_tasks[server_index];
  if (queue->empty()) {
    // Only ranges of partitions are queued, which any server can compute.
    const auto get_size = [](const auto& entry) { return entry.second.size(); };
    queue = &std::ranges::max_element(run.queued_tasks, {}, get_size)->second;
  }
  if (!queue->empty()) {
    run.tasks[queue->front()].server = server_index;
    send_task(run, queue->front(), std::nullopt);
    queue->pop_front();
  }
  return add_output(run, {server_index, task_id, std::move(response->output)});
}

QueryAttempt::Status QueryAttempt::add_output(StageRun& run, StageOutput output) {
  Stage& stage = *run.stage;
  StageStatistics& statistics = run.statistics;
  statistics.output_row_count = stage.row_count += output.summary.row_count;
  statistics.output_bytes = stage.size_bytes += output.summary.size_bytes;
  statistics.spilled_bytes += output.summary.spilled_bytes;
  stage.outputs.push_back(std::move(output));
  if (stage.outputs.size() < run.tasks.size()) {
    if (!has_reached_limit(stage)) return {};
    cancel_tasks(run);
  }
  statistics.elapsed_time =
      context_.scheduler.get_time() - settings_.start_time - statistics.start_time;
  statistics_.push_back(statistics);
  stage.state = Stage::State::kFinished;
  if (stage.is_result) result_types_ = stage.root->types;
  stage.root.reset();
  if (!stage.is_result) return plan_stages();
  release_unread_stages();
  return read_result(stage);
}

void QueryAttempt::cancel_tasks(StageRun& run) {
  run.queued_tasks.clear();
  run.retry_timers.clear();
  std::erase_if(calls_, [&](const auto& element) {
    const Call& call = element.second;
    if (call.stage != run.stage.get()) return false;
    context_.servers.cancel_call(*call.server, call.rpc_id);
    retaining_servers_.insert(call.server->index);
    return true;
  });
}

void QueryAttempt::release_unread_stages() {
  std::map<ServerIndex, std::vector<TaskId>> released_tasks;
  // A stage starts after those that it reads, so releasing it frees only earlier ones.
  for (auto entry = runs_.end(); entry != runs_.begin();) {
    const std::shared_ptr<Stage>& stage = (--entry)->second.stage;
    if (stage.use_count() > 1) continue;
    for (const StageOutput& output : stage->outputs) {
      if (output.summary.is_kept) released_tasks[*output.server].push_back(output.task_id);
    }
    cancel_tasks(entry->second);
    entry = runs_.erase(entry);
  }
  for (auto& [server, task_ids] : released_tasks)
    send_retention(server, {id_, std::move(task_ids)});
}

QueryAttempt::Status QueryAttempt::read_result(const Stage& stage) {
  result_batches_.resize(stage.outputs.size());
  for (size_t index = 0; index < stage.outputs.size(); ++index) {
    const StageOutput& output = stage.outputs[index];
    if (output.summary.is_kept) fetch_result(index, output, 0);
    if (Result<void> added = add_result_runs(index, output.summary.runs); !added) {
      return make_failure(std::move(added).error());
    }
  }
  return {};
}

void QueryAttempt::fetch_result(size_t output_index, const StageOutput& output,
                                uint64_t first_run_index) {
  RemoteServer& server = replicas_.get_server(*output.server);
  const FetchOutputRequest request{
      .attempt_id = id_, .task_id = output.task_id, .first_run_index = first_run_index};
  send_call(server, nullptr, kFetchOutputMethod, encode_message(request),
            [=, this, &server, &output](const Result<SharedBytes>& bytes) -> Status {
              Result<FetchOutputResponse> response =
                  bytes.and_then(decode_message<FetchOutputResponse>);
              if (!response) return make_failure(std::move(response).error(), &server);
              if (response->next_run_index > first_run_index) {
                fetch_result(output_index, output, response->next_run_index);
              }
              Result<void> added = add_result_runs(output_index, response->runs);
              return added ? Status() : make_failure(std::move(added).error());
            });
}

Result<void> QueryAttempt::add_result_runs(size_t output_index, std::span<const SharedBytes> runs) {
  for (const SharedBytes& encoded : runs) {
    ASSIGN_OR_RETURN(ColumnBatch rows, decode_rows(encoded, result_types_));
    result_bytes_ += get_size_bytes(rows);
    if (result_bytes_ > options_.max_result_bytes) {
      return make_error(ErrorCode::kLimitExceeded, "the query's result exceeds max_result_bytes={}",
                        options_.max_result_bytes);
    }
    if (rows.row_count > 0) result_batches_[output_index].push_back(std::move(rows));
  }
  return {};
}

void QueryAttempt::send_call(
    RemoteServer& server, const Stage* stage, RpcMethod method, std::string_view request,
    std::move_only_function<Status(const Result<SharedBytes>&)> on_response) {
  const uint64_t sequence = ++last_sequence_;
  const RpcCallId rpc_id = context_.servers.send_call(
      server, method, request,
      lifetime_.guard_callback([this, sequence, on_response = std::move(on_response)](
                                   const Result<SharedBytes>& bytes) mutable {
        // A cancelled call that had already failed still reports its error.
        if (calls_.erase(sequence) != 0) finish_step(on_response(bytes));
      }));
  calls_[sequence] = {&server, rpc_id, context_.scheduler.get_time(), stage};
}

void QueryAttempt::send_retention(ServerIndex server, const RetainOutputsRequest& request) {
  context_.servers.send_call(replicas_.get_server(server), kRetainOutputsMethod,
                             encode_message(request), [](const Result<SharedBytes>&) {});
}

QueryAttempt::Status QueryAttempt::check_servers() {
  const MonotonicTime now = context_.scheduler.get_time();
  if (now - renewal_time_ >= kRenewalInterval) {
    renewal_time_ = now;
    for (const ServerIndex server : retaining_servers_) send_retention(server, {id_});
  }
  if (calls_.empty() || now - calls_.begin()->second.start_time < ServerPool::kCheckDelay)
    return {};
  // A task may be waiting for the output of a server that has no call.
  std::set<ServerIndex> servers = retaining_servers_;
  for (const auto& [sequence, call] : calls_) servers.insert(call.server->index);
  for (const ServerIndex index : servers) {
    RemoteServer& server = replicas_.get_server(index);
    context_.servers.check_server(server);
    if (context_.servers.get_idle_duration(server) < settings_.stall_timeout) continue;
    return make_failure(
        {ErrorCode::kTimedOut, fmt::format("server {} does not respond", server.address)}, &server);
  }
  return {};
}

}  // namespace nyala::client_internal
