// One execution of all the stages of a query. Its outputs never mix with those of another, because
// ties and floating-point sums may differ between them.
#pragma once

#include <deque>
#include <map>
#include <memory>

#include "client/query/client_task.h"
#include "client/query/replica_chooser.h"
#include "client/query/stage_planner.h"

namespace nyala::client_internal {

struct AttemptSettings {
  /// When the query began, in the scheduler's time.
  MonotonicTime start_time;
  /// How long a server may be silent, or a replica behind the snapshot, before another is tried.
  Duration stall_timeout{};
  /// Above 1 after an attempt has exceeded a server's memory. It divides the input of a task.
  uint32_t memory_divisor = 1;
};

struct AttemptFailure {
  Error error;
  /// The server that has failed or has returned `error`, if any.
  RemoteServer* server = nullptr;
  /// If not empty, the failure is limited to these replicas of `server`.
  std::vector<TabletError> tablet_errors;
  /// Another server cannot fetch from `server`, which the client may still reach.
  bool is_exchange_failure = false;
};

/// Destroying it cancels its tasks and deletes their outputs.
class QueryAttempt {
 public:
  using DoneCallback = std::move_only_function<void(std::expected<QueryResult, AttemptFailure>)>;

  /// The references must outlive it.
  QueryAttempt(Context& context, ReplicaChooser& replicas, const QueryPlan& plan,
               const QueryOptions& options, const AttemptSettings& settings);
  ~QueryAttempt();

  /// `on_done` may run inside this call, and may destroy the object.
  void start_stages(DoneCallback on_done);

 private:
  using Status = std::expected<void, AttemptFailure>;

  struct StageRun {
    std::shared_ptr<Stage> stage;
    std::vector<StageTask> tasks;
    /// By server, the tasks that wait for its running one.
    std::map<ServerIndex, std::deque<size_t>> queued_tasks;
    /// By task.
    std::map<size_t, Timer> retry_timers;
    std::unique_ptr<ClientTask> client_task;
    StageStatistics statistics;
  };

  struct Call {
    RemoteServer* server = nullptr;
    RpcCallId rpc_id;
    MonotonicTime start_time;
    /// Null for a fetch of the result.
    const Stage* stage = nullptr;
  };

  /// Reports a failure or the complete result, which may destroy the object.
  void finish_step(Status status);
  Status plan_stages();
  void start_stage(std::shared_ptr<Stage> stage);
  /// `rejection_time` is when the server first had no memory for the task.
  void send_task(StageRun& run, size_t task_index, std::optional<MonotonicTime> rejection_time);
  Status handle_task_response(StageRun& run, size_t task_index, TaskId task_id,
                              std::optional<MonotonicTime> rejection_time,
                              const Result<SharedBytes>& bytes);
  Status add_output(StageRun& run, StageOutput output);
  /// Ends the tasks of `run` that have not finished.
  void cancel_tasks(StageRun& run);
  /// Cancels the stages that nothing reads any more, and releases their outputs.
  void release_unread_stages();

  Status read_result(const Stage& stage);
  void fetch_result(size_t output_index, const StageOutput& output, uint64_t first_run_index);
  Result<void> add_result_runs(size_t output_index, std::span<const SharedBytes> runs);

  void send_call(RemoteServer& server, const Stage* stage, RpcMethod method,
                 std::string_view request,
                 std::move_only_function<Status(const Result<SharedBytes>&)> on_response);
  void send_retention(ServerIndex server, const RetainOutputsRequest& request);
  Status check_servers();
  uint64_t get_max_input_bytes() const;

  Context& context_;
  ReplicaChooser& replicas_;
  const QueryOptions& options_;
  const AttemptSettings settings_;
  const AttemptId id_;
  StagePlanner planner_;
  /// The least RunTaskResponse::max_task_bytes so far.
  uint64_t max_task_bytes_ = UINT64_MAX;

  /// By the order of their start. An element's address is stable.
  std::map<uint64_t, StageRun> runs_;
  std::map<uint64_t, Call> calls_;
  uint64_t last_sequence_ = 0;
  /// The servers that have kept an output.
  std::set<ServerIndex> retaining_servers_;
  MonotonicTime renewal_time_;

  std::vector<Type> result_types_;
  /// By output of the last stage. Not empty once that has finished.
  std::vector<std::vector<ColumnBatch>> result_batches_;
  size_t result_bytes_ = 0;
  std::vector<StageStatistics> statistics_;
  DoneCallback on_done_;
  Ticker ticker_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
