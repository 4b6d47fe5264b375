// What scans, row stream chunks and checksums share: running on the executor in short tasks, with
// priorities, cancellation and a common memory limit.
#pragma once

#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <vector>

#include "common/limits.h"
#include "exec/cache/scan_cache.h"
#include "exec/scan_executor.h"
#include "io/environment.h"
#include "protocol/tserver_protocol.h"
#include "storage/clustered_copies.h"
#include "storage/tablet_store.h"
#include "tablet/tablet_descriptor.h"
#include "tserver/permit/group_limits.h"
#include "tserver/permit/permit.h"
#include "tserver/tserver_metrics.h"

namespace nyala {

/// Shared by the reads of one server. Thread-safe.
struct ReadResources {
  Environment& environment;
  TabletServerMetrics& metrics;
  WorkScheduler& scheduler;
  /// Null if they are turned off.
  ScanCache* scan_cache = nullptr;
  ClusteredCopies* clustered_copies = nullptr;
  MemoryPool& memory = scheduler.get_memory();

  /// The limit on the state of one read, which needs as much again to grow or to be encoded.
  size_t get_max_state_bytes() const { return memory.get_limit_bytes() / 2; }
  /// The limit on the decoded plan of one read. One above the reads' share runs alone.
  size_t get_max_plan_bytes() const { return memory.get_limit_bytes() / 2 * 3; }
};

/// A replica that has applied every write up to the snapshot.
struct ReadTarget {
  TabletId tablet_id;
  /// The position of the tablet in the request.
  size_t request_index = 0;
  std::shared_ptr<TabletStore> store;
  std::shared_ptr<const TabletDescriptor> descriptor;
  /// The snapshot is below StateSummary::empty_until.
  bool is_empty = false;
  /// Counts a schema change that waits for prepared transactions. It may have added a range that
  /// has rows already.
  uint32_t min_request_version = 0;
  /// Set by ReadJob before prepare_job, unless all targets have one already.
  std::shared_ptr<const TabletSnapshot> snapshot;
  /// If set, `snapshot` has these changes instead of the tablet's rows.
  std::optional<ChangeSelection> changes;
};

struct ReadInput {
  /// From RpcResponder::track_call.
  std::weak_ptr<void> call_token;
  MonotonicTime deadline;
  Timestamp server_clock;
  Timestamp snapshot;
  /// Nothing accepts every version.
  std::optional<uint32_t> schema_version;
  std::vector<ReadTarget> targets;
  /// One for each requested tablet that is not a target.
  std::vector<TabletError> errors;
  /// The job tries to run on the event loop, which saves two thread wake-ups. It then fails unless
  /// it only looks up a few cached rows.
  bool runs_on_event_loop = false;
  /// The job runs even if it has no targets, because it reads something else.
  bool runs_without_targets = false;
  /// If set, the job fails with kTimedOut once it expects to need more, or has run for much longer.
  std::optional<Duration> max_cpu_time;
  /// See PermitOptions.
  size_t retry_bytes = 0;
  /// If set, the job continues under this permit, whose owner repeats it after a lack of memory.
  std::shared_ptr<Permit> permit;
  /// See ScanResponse.
  Timestamp catalog_commit_time;
  uint64_t announced_key_bits = 0;
  Duration snapshot_wait{};
  std::vector<TabletLeader> other_leaders;
  std::optional<RequestOrigin> origin;
  ReadLimits limits;
};

/// Returns the error of the tablet unless its store's version is the expected one.
Result<void> check_schema_version(const ReadTarget& target, uint32_t store_version,
                                  uint32_t expected_version);
/// The same for its opened snapshot.
inline Result<void> check_schema_version(const ReadTarget& target, uint32_t expected_version) {
  return check_schema_version(target, target.snapshot->get_schema().version, expected_version);
}

/// One thread's share of a job. Its steps run one at a time, on any thread.
class ReadWorker {
 public:
  virtual ~ReadWorker() = default;

  /// Does well under a millisecond of work where it can. Returns true when it has finished.
  virtual Result<bool> run_step() = 0;
  /// The size of the result so far, and of the memory for intermediate values.
  virtual size_t get_size_bytes() const = 0;
  virtual size_t get_scratch_bytes() const = 0;
};

/// A job runs under one Permit, and holds no thread for more than about two milliseconds at a time.
/// A job with one worker that ends within its first task costs one hand-off to the executor and one
/// back.
class ReadJob : public std::enable_shared_from_this<ReadJob> {
 public:
  static constexpr uint64_t kMaxResultBytes = kMaxMessageBytes - (8 << 20);

  struct Outcome {
    Result<std::string> response;
    /// If set, the error is a failure to read this tablet's files.
    std::optional<TabletId> damaged_tablet;
    /// The job could not grow beside the others, and `input` has a larger reservation for its next
    /// run.
    bool needs_more_memory = false;
    /// Without the targets whose snapshot could not be opened, which have become errors.
    ReadInput input;
    Duration cpu_time{};
    /// The times until the first step, and from then until the response was encoded.
    Duration queue_wait{};
    Duration run_time{};
  };
  using OutcomeCallback = std::move_only_function<void(Outcome)>;

  /// With TaskPriority::kLongScan, the job is heavy from its start. See PermitOptions for the last
  /// parameter.
  ReadJob(ReadResources& resources, ReadInput input, TaskPriority initial_priority,
          Duration max_light_cpu_time = PermitOptions::kDefaultLightCpuTime);
  virtual ~ReadJob() = default;

  /// `on_done` runs on the event loop.
  void start_job(OutcomeCallback on_done);
  const Permit& get_permit() const { return *permit_; }

 protected:
  /// The plan that prepare_job decodes. If it is large, its memory is reserved before that.
  virtual std::string_view get_encoded_plan() const { return {}; }
  /// If false, ReadTarget::snapshot stays null, and the job checks the schema versions itself.
  virtual bool needs_snapshots() const { return true; }
  /// Runs next, and calls estimate_memory. Returns the first worker, which continues in the same
  /// task unless it has to wait for memory, or null if there is nothing to do.
  virtual Result<std::unique_ptr<ReadWorker>> prepare_job() = 0;
  /// Runs after every worker has finished without an error.
  virtual Result<std::string> encode_response() = 0;

  /// Returns a response that covers all targets, without a partial result.
  ScanResponse make_scan_response() const;
  /// Adds the times. Errors: kLimitExceeded if the partial result exceeds a message.
  Result<std::string> encode_scan_response(ScanResponse response) const;

  /// Sets what each worker reserves: memory for a block of `columns` and of the key columns if
  /// `reads_keys`, and for a result of `result_bytes`. Of several calls, the largest block counts.
  void estimate_memory(const Schema& schema, std::span<const ColumnId> columns, bool reads_keys,
                       size_t result_bytes = 0);
  /// Rows that precede a column share its default, so a block's size omits their copies. Returns
  /// the size of those of one row.
  static size_t count_default_bytes(const Schema& schema, std::span<const ColumnId> columns);
  /// The limit at which the job's executors stop copying them.
  virtual size_t get_max_copied_bytes() const { return resources_.get_max_state_bytes(); }
  /// The estimated size of the columns of estimate_memory in one block.
  size_t get_block_bytes() const { return block_bytes_; }
  /// Returns how many blocks a step may read, so that its state grows by a few megabytes at most.
  size_t get_step_block_count(size_t max_count) const;

  // These are thread-safe, and require that prepare_job or a worker's step is running.
  /// Drops `worker` and returns false if no memory is spare, so the other workers must be able to
  /// do its work. During prepare_job it returns true, and decides after the job's reservation.
  bool add_worker(std::unique_ptr<ReadWorker> worker);
  /// Delays encode_response until release_response, which needs no running step.
  void defer_response() { ++worker_count_; }
  void release_response();
  /// Returns `error`, and blames `target` if it came from the tablet's files.
  std::unexpected<Error> attribute_error(const ReadTarget& target, Error error);
  void add_counters(const ScanCounters& counters);
  /// TabletStore::prefetch_metadata of each target. All but kColumnDepth precede prepare_job.
  void prefetch_metadata(size_t depth, std::span<const ColumnId> columns) const;
  /// Sets the estimate of the CPU time that is yet to come.
  void set_remaining_time(Duration time) { permit_->set_remaining_time(time); }
  /// See Permit.
  void set_short_kind(WorkKind kind) { permit_->set_short_kind(kind); }
  /// True if so many tasks wait for a thread that a further worker would only add a merge.
  bool is_executor_saturated() const;
  /// The threads of the job's pool for which there is no task.
  size_t count_idle_threads() const { return permit_->get_queue().count_idle_threads(); }
  /// Unless the job is light, this adds the threads of the reads that are due much later.
  size_t count_available_threads() const { return permit_->count_available_threads(); }
  Duration get_elapsed_time() const {
    return resources_.environment.get_loop().get_monotonic_time() - start_time_;
  }
  /// The time until the first step, which includes any wait for memory.
  Duration get_queue_wait() const { return queue_wait_; }
  /// The CPU time of the steps that have ended.
  Duration get_cpu_time() const { return permit_->get_cpu_time() + delegated_cpu_time_; }
  /// Counts the time of another job that has worked for this one. Requires the event loop, and that
  /// the response is deferred.
  void add_delegated_time(Duration time) { delegated_cpu_time_ += time; }
  /// See ScanResponse::attributed_cpu_time.
  std::optional<Duration> get_attributed_time() const {
    return input_.origin ? std::optional(get_cpu_time()) : std::nullopt;
  }

  ReadResources& get_resources() const { return resources_; }
  /// Constant from prepare_job on.
  const ReadInput& get_input() const { return input_; }

 private:
  struct WorkerState {
    std::unique_ptr<ReadWorker> worker;
    /// The highest values so far, or what the reservation covers.
    size_t state_bytes = 0;
    size_t scratch_bytes = 0;
  };

  void open_snapshots();
  Result<void> open_snapshot(ReadTarget& target) const;
  void run_on_event_loop();
  void submit_worker(WorkerState state);
  /// A null worker is the first one, which has yet to prepare the job.
  void run_worker(WorkerState state);
  Result<bool> run_step(WorkerState& state);
  Result<void> check_call() const;
  /// Leaves the worker null if no target remains. Returns false if the job waits for the memory of
  /// its plan, after which this is called again.
  Result<bool> start_first_worker(WorkerState& state);
  Result<bool> reserve_plan_memory();
  /// Returns false if `state` was moved into the queue of waiting reads.
  Result<bool> reserve_memory(WorkerState& state);
  /// Takes over the reservation of a finished worker, or makes one of spare memory.
  bool reserve_added_worker();
  void start_deferred_workers();
  WorkerState make_worker_state(std::unique_ptr<ReadWorker> worker) const;
  size_t get_worker_bytes() const;
  void account_memory(WorkerState& state);
  Result<void> check_memory();
  void finish_worker(std::unique_ptr<ReadWorker> worker, Result<bool> last_step);
  void finish_job();

  ReadResources& resources_;
  /// It is moved out when the job ends.
  ReadInput input_;
  const bool owns_permit_;
  const std::shared_ptr<Permit> permit_;
  const MonotonicTime start_time_;
  Duration queue_wait_{};
  Duration delegated_cpu_time_{};
  OutcomeCallback on_done_;
  /// The first worker, while it waits for its reservation.
  WorkerState waiting_worker_;
  /// Added workers take no memory before that reservation, since a permit must wait without any.
  bool defers_added_workers_ = !input_.runs_on_event_loop;
  std::vector<std::unique_ptr<ReadWorker>> deferred_workers_;

  std::atomic<size_t> worker_count_ = 0;
  /// The reservations of finished workers that no other worker has taken over.
  std::atomic<size_t> unused_reservation_count_ = 0;
  size_t block_bytes_ = 0;
  size_t result_bytes_ = 0;
  /// Zero unless reserve_plan_memory has made the reservation.
  size_t plan_bytes_ = 0;
  /// The size of all workers' states beyond their reservations.
  std::atomic<size_t> state_bytes_ = 0;
  std::atomic<bool> has_failed_ = false;
  std::mutex failure_mutex_;
  std::optional<Error> error_;              ///< Guarded by failure_mutex_.
  std::optional<TabletId> damaged_tablet_;  ///< Guarded by failure_mutex_.
};

}  // namespace nyala
