// Transfers one checkpoint from its source into a directory.
#pragma once

#include <deque>
#include <optional>

#include "replication/copy/copy_directory.h"
#include "replication/copy/replica_copy.pb.h"
#include "replication/host_context.h"

namespace nyala {

/// Keeps several chunks in flight, and repeats one after a timeout, a reset or a checksum mismatch.
/// Bytes that the directory already holds are compared by hash, and transferred only if they
/// differ. Thread ownership: the event loop. It must not be destroyed before `on_done` runs.
class CopyDownload {
 public:
  struct Source {
    Address address;
    pb::BeginCopyResponse manifest;
  };
  /// kUnavailable: the source has stopped answering, and the directory is worth keeping.
  /// kCancelled: `is_needed` returned false. Other errors are those of the files.
  using Callback = std::move_only_function<void(Result<void>)>;

  /// Starts the transfer. On success `path` is ready for StateMachineFactory::open_state.
  CopyDownload(HostContext& context, RpcClient& rpc_client, TabletId tablet_id, Source source,
               std::string path, std::function<bool()> is_needed, Callback on_done);

 private:
  /// Starts transfers up to the limit, or ends the download once none is in progress.
  void start_transfers();
  FileRange take_range();
  pb::FetchChunkRequest make_request(const FileRange& range) const;
  void compare_range(FileRange range, uint64_t local_hash);
  void fetch_range(const FileRange& range);
  void write_chunk(const FileRange& range, SharedBytes chunk);
  void retry_transfer(const FileRange& range, const Error& error);
  /// Ends a transfer, and starts the next one after `delay`.
  void finish_transfer(Duration delay);
  void fail_transfer(Error error);
  void install_checkpoint();
  void finish_download(Result<void> result);

  HostContext& context_;
  RpcClient& rpc_client_;
  const TabletId tablet_id_;
  const Source source_;
  const std::string path_;
  const std::function<bool()> is_needed_;
  Callback on_done_;
  std::optional<CopyDirectory> directory_;
  std::deque<FileRange> pending_ranges_;
  size_t transfer_count_ = 0;
  MonotonicTime progress_time_;
  std::optional<Error> error_;
};

}  // namespace nyala
