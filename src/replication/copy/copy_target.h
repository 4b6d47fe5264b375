// Downloads checkpoints from other servers into new replica directories.
#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>

#include "replication/host_context.h"

namespace nyala {

class CopyDownload;

/// A directory that is durable and ready for StateMachineFactory::open_state.
struct CopiedReplica {
  DirectoryId directory_id;
  EntryId id;
  Configuration configuration;
};

struct CopyRequest {
  TabletId tablet_id;
  /// The least busy one that has a checkpoint at or after `min_index` is used. The order breaks
  /// ties.
  std::vector<ServerId> sources;
  LogIndex min_index;
  /// Polled between chunks. When it returns false, the copy ends with kCancelled.
  std::function<bool()> is_needed;
  /// On success the callee owns the directory. Never runs inside start_copy.
  std::move_only_function<void(Result<CopiedReplica>)> on_done;
};

/// Runs a few copies at a time, on connections of their own. The directory of a copy that a restart
/// of either server interrupts is kept, and the next copy of that tablet continues with it.
/// Thread ownership: the event loop.
class CopyTarget {
 public:
  explicit CopyTarget(HostContext& context);
  ~CopyTarget();

  /// The caller keeps at most one request per tablet outstanding, which bounds the queue.
  void start_copy(CopyRequest request);
  /// Takes over a directory that no replica used at the start, since it may be an interrupted copy.
  /// Returns false if it already has one for the tablet.
  bool adopt_directory(TabletId tablet_id, DirectoryId directory_id);
  /// Removes the directories that no copy has continued in time.
  void handle_tick();

 private:
  struct InterruptedCopy {
    DirectoryId directory_id;
    /// Until then, a copy waits for the same source. Another replica has different files.
    MonotonicTime source_deadline;
    MonotonicTime expiry_time;
  };
  struct Copy {
    CopyRequest request;
    size_t source_index = 0;
    /// Doubles each time that every source has been too busy.
    uint32_t max_session_count = 1;
    CopiedReplica replica;
    MonotonicTime start_time;
    std::unique_ptr<CopyDownload> download;
  };

  void start_queued_copies();
  void order_sources(CopyRequest& request) const;
  /// Tries the next source. `previous_error` is the result if there is none.
  void begin_session(Copy& copy, const Error& previous_error);
  Result<void> start_download(Copy& copy, ServerId source_id, const Address& address,
                              const Result<SharedBytes>& response);
  /// Returns the directory of an interrupted copy from `source_id`, or a new one.
  Result<DirectoryId> choose_directory(TabletId tablet_id, ServerId source_id,
                                       std::string_view metadata, uint64_t size_bytes);
  void finish_download(Copy& copy, const Result<void>& result);
  void finish_copy(Copy& copy, Result<CopiedReplica> result);

  HostContext& context_;
  RpcClient rpc_client_;
  std::deque<CopyRequest> queued_requests_;
  std::list<Copy> copies_;
  std::map<TabletId, InterruptedCopy> interrupted_copies_;
};

}  // namespace nyala
