// Downloads checkpoints from other servers into new replica directories.
#pragma once

#include <deque>
#include <memory>

#include "replication/host_context.h"

namespace nyala {

/// A directory that is durable and ready for StateMachineFactory::open_state.
struct CopiedReplica {
  DirectoryId directory_id;
  EntryId id;
  Configuration configuration;
};

struct CopyRequest {
  TabletId tablet_id;
  /// Tried in order, until one has a checkpoint at or after `min_index`.
  std::vector<ServerId> sources;
  LogIndex min_index;
  /// Polled between chunks. When it returns false, the copy ends with kCancelled.
  std::function<bool()> is_needed;
  /// On success the callee owns the directory. Never runs inside start_copy.
  std::move_only_function<void(Result<CopiedReplica>)> on_done;
};

/// Runs a few copies at a time, on connections of their own. A copy resumes at its last chunk after
/// a timeout, a reset or a checksum mismatch. Thread ownership: the event loop.
class CopyTarget {
 public:
  explicit CopyTarget(HostContext& context);
  ~CopyTarget();

  /// The caller keeps at most one request per tablet outstanding, which bounds the queue.
  void start_copy(CopyRequest request);

 private:
  class Download;

  void start_downloads();
  void finish_download(Download& download);

  HostContext& context_;
  RpcClient rpc_client_;
  std::deque<CopyRequest> queued_requests_;
  std::vector<std::unique_ptr<Download>> downloads_;
};

}  // namespace nyala
