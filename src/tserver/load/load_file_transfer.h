// Copies a load file from its builder to all other members of its group.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <vector>

#include "tserver/tablet_registry.h"

namespace nyala {

namespace pb {
class TransferLoadFileRequest;
}

/// A complete file of this server.
struct BuiltFile {
  TabletId tablet_id;
  LoadFileId id;
  uint64_t size_bytes = 0;
  uint64_t hash = 0;
  /// The other members that have received it.
  std::set<ServerId> holder_ids;
};

/// Both ends of the transfers of one server. Each member fetches the chunks, which
/// travel as background responses. No step is repeated. Thread ownership: the event loop.
class LoadFileTransfer {
 public:
  /// One chunk per file and member is in flight.
  static constexpr uint64_t kMaxChunkBytes = 4 << 20;

  /// Registers its handler with `rpc_server`.
  LoadFileTransfer(Environment& environment, RpcServer& rpc_server, TabletRegistry& registry,
                   ServerId server_id, uint64_t chunk_bytes);

  /// After success, each of `members` has `file` durably, and every checkpoint that can become the
  /// directory of a replica has the file or its rows. That takes two rounds: a member could
  /// otherwise receive the file, and then be copied from one that has not received it yet.
  /// `on_done` runs later.
  void distribute_file(BuiltFile file, std::vector<Member> members, CompletionCallback on_done);
  /// Returns the size of the files that `server_id` is receiving from this server.
  uint64_t get_pending_bytes(ServerId server_id) const;
  /// Fails the transfers to a member that is down.
  void close_connection(const Address& address) { rpc_client_.close_connection(address); }
  /// Asks `members` to remove a file that no entry attaches. One that misses this waits for the
  /// expiry.
  void remove_file(TabletId tablet_id, LoadFileId id, std::span<const Member> members);

 private:
  struct Distribution;
  using StepCallback = std::move_only_function<void(Result<SharedBytes>)>;

  void send_chunk(const std::shared_ptr<Distribution>& distribution, const Member& member,
                  uint64_t offset);
  void finish_copy(const std::shared_ptr<Distribution>& distribution, const Member& member,
                   Result<void> result);
  void finish_member(const std::shared_ptr<Distribution>& distribution, Result<void> result);
  /// Calls `member`, which may be this server. `on_done` runs later.
  void send_step(const Member& member, pb::TransferLoadFileRequest request,
                 CompletionCallback on_done);
  Result<Tablet*> find_tablet(const pb::TransferLoadFileRequest& request) const;
  void run_step(pb::TransferLoadFileRequest request, StepCallback on_done);
  void fetch_chunk(const Tablet& tablet, pb::TransferLoadFileRequest request, StepCallback on_done);
  /// `chunk` is that of a FETCH.
  void submit_step(pb::TransferLoadFileRequest request, SharedBytes chunk, StepCallback on_done);

  Environment& environment_;
  TabletRegistry& registry_;
  const ServerId server_id_;
  const uint64_t chunk_bytes_;
  prometheus::Counter& sent_bytes_;
  std::map<ServerId, uint64_t> pending_bytes_;
  /// Its connections carry nothing else, so that no chunk delays a log entry.
  RpcClient rpc_client_;
};

}  // namespace nyala
