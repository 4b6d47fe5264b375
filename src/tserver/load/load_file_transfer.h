// Copies a load file from a tablet's leader to all other members of its group.
#pragma once

#include <memory>
#include <vector>

#include "tserver/tablet_registry.h"

namespace nyala {

namespace pb {
class TransferLoadFileRequest;
}

/// A complete file of the leader.
struct BuiltFile {
  TabletId tablet_id;
  LoadFileId id;
  std::shared_ptr<File> file;
  uint64_t size_bytes = 0;
  uint64_t hash = 0;
};

/// Both ends of the transfers of one server. No step is repeated: after a failure, the rows take
/// the path of other writes. Thread ownership: the event loop.
class LoadFileTransfer {
 public:
  /// Registers its handler with `rpc_server`.
  LoadFileTransfer(Environment& environment, RpcServer& rpc_server, TabletRegistry& registry,
                   ServerId server_id);

  /// After success, each of `members` has `file` durably, and every checkpoint that can become the
  /// directory of a replica has the file or its rows. That takes two rounds: a member could
  /// otherwise receive the file, and then be copied from one that has not received it yet.
  /// `on_done` runs later.
  void distribute_file(BuiltFile file, std::vector<Member> members, CompletionCallback on_done);
  /// Asks `members` to remove a file that no entry names. One that misses this waits for the
  /// expiry.
  void remove_file(TabletId tablet_id, LoadFileId id, std::span<const Member> members);

 private:
  struct Distribution;

  void send_chunk(const std::shared_ptr<Distribution>& distribution, const Member& member,
                  uint64_t offset);
  void finish_member(const std::shared_ptr<Distribution>& distribution, Result<void> result);
  /// Calls `member`, which may be this server. `on_done` runs later.
  void send_step(const Member& member, pb::TransferLoadFileRequest request,
                 CompletionCallback on_done);
  void run_step(pb::TransferLoadFileRequest request, CompletionCallback on_done);

  Environment& environment_;
  TabletRegistry& registry_;
  const ServerId server_id_;
  prometheus::Counter& sent_bytes_;
  /// Its connections carry nothing else, so that no chunk delays a log entry.
  RpcClient rpc_client_;
};

}  // namespace nyala
