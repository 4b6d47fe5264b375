// The messages of distributed queries. docs/internals/distributed-queries.md describes their use.
// All of them require PeerRole::kReadOnly, and are encoded with encode_message.
#pragma once

#include <chrono>
#include <vector>

#include "protocol/tserver_protocol.h"

namespace nyala {

inline constexpr RpcMethod kRunTaskMethod{140};
inline constexpr RpcMethod kFetchOutputMethod{141};
inline constexpr RpcMethod kRetainOutputsMethod{142};

/// A server deletes the outputs of an attempt that has had no request for this long.
inline constexpr Duration kOutputRetention = std::chrono::seconds(15);

/// Random and secret, because it grants access to the attempt's outputs.
using AttemptId = TaggedInteger<struct AttemptIdTag>;
/// Unique within an attempt. A task that is sent again gets another.
using TaskId = TaggedInteger<struct TaskIdTag>;

inline constexpr uint32_t kOutputPartitionCount = 256;

/// The hash partitions [first, end) of a run.
struct PartitionRange {
  uint32_t first = 0;
  uint32_t end = kOutputPartitionCount;
};

/// An output that a server keeps.
struct OutputSource {
  /// Empty for the server that receives the request. Any other must be a server of the cluster.
  Address address;
  TaskId task_id;
};

/// The rows of an InputNode: `partitions` of the encoded `runs` and of the outputs of `sources`.
struct TaskInput {
  std::vector<SharedBytes> runs;
  std::vector<OutputSource> sources;
  PartitionRange partitions;
};

/// The tablets of a TableNode.
struct TaskTablets {
  /// See ScanRequest.
  uint32_t schema_version = 0;
  /// At least one. Distinct, and all of one table.
  std::vector<TabletId> tablets;
};

/// A task has no timeout. It ends when its call is cancelled or its connection closes.
struct RunTaskRequest {
  AttemptId attempt_id;
  TaskId task_id;
  /// How long the replicas may take to make `timestamp` safe.
  Duration snapshot_timeout{};
  Timestamp timestamp;
  IssuedTimestamp issued;
  /// An encoded TaskPlan, whose nodes index the next two fields.
  SharedBytes plan;
  std::vector<TaskTablets> tables;
  std::vector<TaskInput> inputs;
  /// An output up to this size is returned, and a larger one is kept.
  uint64_t max_inline_bytes = 0;
  std::optional<RequestOrigin> origin;
};

struct TaskOutputSummary {
  uint64_t row_count = 0;
  uint64_t size_bytes = 0;
  uint64_t spilled_bytes = 0;
  /// If false, `runs` has the whole output.
  bool is_kept = false;
  std::vector<SharedBytes> runs;
  /// With is_kept, one per partition.
  std::vector<uint64_t> partition_row_counts;
};

/// A task with `errors` or a `failed_source` has not run. An evaluation error is the RPC's error,
/// as are kLimitExceeded for a task that cannot fit into the server's memory, and
/// kResourceExhausted for one that does not fit now.
struct RunTaskResponse {
  Timestamp server_clock;
  std::vector<TabletError> errors;
  /// The server from which an input could not be fetched.
  Address failed_source;
  /// See ScanResponse.
  Timestamp catalog_commit_time;
  TaskOutputSummary output;
  uint64_t scanned_row_count = 0;
  Duration cpu_time{};
  /// The most that the inputs and the state of one task may occupy on this server.
  uint64_t max_task_bytes = 0;
};

/// Reads the next runs of an output. kNotFound if the server does not have it.
struct FetchOutputRequest {
  AttemptId attempt_id;
  TaskId task_id;
  PartitionRange partitions;
  uint64_t first_run_index = 0;
};

struct FetchOutputResponse {
  /// Encoded, in the order of the output. They may have rows of other partitions too.
  std::vector<SharedBytes> runs;
  /// The first_run_index of the next request, or 0 at the end.
  uint64_t next_run_index = 0;
};

/// Deletes the outputs of an attempt that it lists, or all if is_finished, and renews the others.
/// Its response is empty.
struct RetainOutputsRequest {
  AttemptId attempt_id;
  std::vector<TaskId> released_tasks;
  bool is_finished = false;
};

}  // namespace nyala
