// Brings the inputs of a task into memory before it starts.
#pragma once

#include <deque>
#include <memory>

#include "tserver/exchange/output_store.h"
#include "tserver/exchange/peer_fetcher.h"
#include "tserver/read/read_job.h"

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
    /// Covers the decoded runs.
    std::shared_ptr<MemoryCharge> charge;
  };
  using DoneCallback = std::move_only_function<void(Outcome)>;

  InputLoader(ReadResources& resources, QueryMemory& memory, OutputStore& store, PeerFetcher& peers,
              std::weak_ptr<void> call_token);

  /// `on_done` may run inside this call. It gets kCancelled if the call token has expired.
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
  void start_read(Read read);
  void handle_response(Read read, Result<FetchOutputResponse> response);
  /// Runs on the executor.
  void decode_runs(const Read& read, std::span<const SharedBytes> runs);
  void fail_load(Error error, Address failed_source = {});

  ReadResources& resources_;
  Environment& environment_;
  OutputStore& store_;
  PeerFetcher& peers_;
  const std::weak_ptr<void> call_token_;
  const std::shared_ptr<MemoryCharge> charge_;
  std::vector<std::vector<RunSlice>> inputs_;
  std::deque<Read> queued_reads_;
  /// The fetches and decodings that are in progress.
  size_t running_count_ = 0;
  /// Null once the load has ended.
  DoneCallback on_done_;
};

/// Decodes untrusted runs, and adds their memory to `charge`, within its limit.
Result<std::vector<RunSlice>> decode_slices(std::span<const SharedBytes> runs,
                                            PartitionRange partitions, MemoryCharge& charge);

}  // namespace nyala
