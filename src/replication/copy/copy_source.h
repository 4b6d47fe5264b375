// Serves checkpoints to the servers that copy a replica.
#pragma once

#include <deque>
#include <map>

#include "replication/host_context.h"

namespace nyala {

/// A checkpoint with what a Raft log needs to continue from it.
struct ReplicaCheckpoint {
  EntryId id;
  Configuration configuration;
  Checkpoint checkpoint;
};

using CheckpointCallback = std::move_only_function<void(Result<ReplicaCheckpoint>)>;

/// A session holds a checkpoint's files open, and is independent of connections, so that a copy
/// resumes after a reset. Thread ownership: the event loop.
class CopySource {
 public:
  using CheckpointProvider = std::function<void(TabletId, CheckpointCallback)>;

  CopySource(HostContext& context, CheckpointProvider create_checkpoint);

  void register_handlers(RpcServer& rpc_server);
  /// Ends abandoned sessions.
  void handle_tick();

 private:
  struct Session {
    std::vector<CheckpointFile> files;
    uint64_t last_used_tick = 0;
  };

  struct PendingChunk {
    decltype(CheckpointFile::file) file;
    uint64_t offset = 0;
    uint64_t size_bytes = 0;
    bool omits_bytes = false;
    RpcResponder responder;
  };

  Result<void> begin_copy(std::string_view request_bytes, const RpcResponder& responder);
  Result<std::string> open_session(ReplicaCheckpoint source, LogIndex min_index);
  Result<void> fetch_chunk(std::string_view request_bytes, const RpcResponder& responder);
  /// Sends the first pending chunk when the limit allows it, and then the others.
  void schedule_chunk();
  Result<void> end_copy(std::string_view request_bytes, const RpcResponder& responder);

  HostContext& context_;
  const CheckpointProvider create_checkpoint_;
  std::map<uint64_t, Session> sessions_;
  std::deque<PendingChunk> pending_chunks_;
  size_t pending_checkpoint_count_ = 0;
  prometheus::Counter& sent_bytes_;
};

}  // namespace nyala
