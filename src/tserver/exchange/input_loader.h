// Brings the inputs of a task into memory before it starts.
#pragma once

#include <deque>
#include <memory>

#include "tserver/exchange/output_store.h"
#include "tserver/exchange/peer_fetcher.h"
#include "tserver/exchange/task_memory.h"

namespace nyala {

/// The server's own resident runs are shared, and the others are decoded on the executor while the
/// next ones are fetched. It keeps itself alive. Thread ownership: the event loop.
class InputLoader : public std::enable_shared_from_this<InputLoader> {
 public:
  struct Outcome {
    /// By input. TaskInput::runs is left to the task.
    Result<std::vector<std::vector<RunSlice>>> inputs;
    /// Set if the error is that of another server.
    Address failed_source;
  };
  using DoneCallback = std::move_only_function<void(Outcome)>;

  /// The memory of one fetch: its response and a decoded run.
  static constexpr size_t kFetchBytes = 4 << 20;

  /// The fetches that a heavy task reserves. It seldom finds spare memory, and with one fetch at a
  /// time it would hold its inputs several times as long.
  static size_t get_heavy_fetch_count(const WorkScheduler& scheduler);

  /// `memory` gets the decoded runs, and its reservation must cover `fetch_count` fetches. Further
  /// ones run beside those only with spare memory.
  InputLoader(Environment& environment, OutputStore& store, PeerFetcher& peers,
              std::shared_ptr<TaskMemory> memory, size_t fetch_count);

  /// `on_done` may run inside this call. It gets kCancelled if the permit is cancelled.
  void load_inputs(const RunTaskRequest& request, DoneCallback on_done);

 private:
  /// The rest of one source.
  struct Read {
    size_t input_index = 0;
    Address address;
    FetchOutputRequest request;
    /// For the server's own spilled runs.
    OutputStore::OutputHandle output;
  };

  void start_reads();
  bool try_reserve_fetch();
  void start_read(Read read);
  /// A cancelled task must not keep its memory until a silent source has timed out.
  void schedule_cancellation_check();
  void handle_response(Read read, Result<FetchOutputResponse> response);
  /// Runs on the executor.
  void decode_runs(const Read& read, std::span<const SharedBytes> runs, TaskMemory& memory);
  void fail_load(Error error, Address failed_source = {});
  void finish_load(Outcome outcome);

  Environment& environment_;
  OutputStore& store_;
  PeerFetcher& peers_;
  /// Null once the load has ended.
  std::shared_ptr<TaskMemory> memory_;
  std::vector<std::vector<RunSlice>> inputs_;
  std::deque<Read> queued_reads_;
  /// The fetches and decodings that are in progress.
  size_t running_count_ = 0;
  const size_t reserved_fetch_count_;
  size_t spare_fetch_count_ = 0;
  TimerId cancellation_timer_;
  /// Null once the load has ended.
  DoneCallback on_done_;
};

/// Decodes untrusted runs, and adds them to `memory`, within its limits.
Result<std::vector<RunSlice>> decode_slices(std::span<const SharedBytes> runs,
                                            PartitionRange partitions, TaskMemory& memory);

}  // namespace nyala
