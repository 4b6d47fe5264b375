// Runs a stage that reads the partitions of an exchange.
#pragma once

#include <deque>
#include <map>

#include "client/exchange/tablet_stage_read.h"
#include "exec/exchange/stage_plan.h"

namespace nyala::client_internal {

/// The partitions of one request.
struct PartitionTask {
  RemoteServer* server = nullptr;
  std::vector<uint32_t> partitions;
};

/// Assigns each partition of `pass` to one of the servers that have produced `source`: by bucket,
/// to one that has its rows. Otherwise a server gets at least min_server_bytes of input_bytes.
std::deque<PartitionTask> assign_partitions(const StageResult& source, const StageOutput& output,
                                            Pass pass, uint64_t input_bytes,
                                            uint64_t min_server_bytes);

/// A server that fails has also lost its part of the source, so nothing is retried here: the error
/// is make_lost_input_error. Destroying the read cancels its calls.
class PartitionStageRead {
 public:
  /// `request` lacks its partitions. `result` must outlive the read. `on_done` never runs inside
  /// this call, and may destroy the read.
  PartitionStageRead(Context& context, std::deque<PartitionTask> tasks, StageRequest request,
                     StageResult& result, Callback<void> on_done);
  ~PartitionStageRead();

 private:
  struct Call {
    PartitionTask task;
    MonotonicTime start_time;
    RpcCallId rpc_id;
  };

  void send_calls();
  Result<void> receive_response(uint32_t call_id, const Result<SharedBytes>& bytes);
  void check_calls();
  void finish_read(Result<void> result);

  Context& context_;
  std::deque<PartitionTask> waiting_tasks_;
  StageRequest request_;
  StageResult& result_;
  std::map<uint32_t, Call> calls_;
  uint32_t last_call_id_ = 0;
  Ticker ticker_;
  Callback<void> on_done_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
