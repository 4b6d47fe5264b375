// Has a tablet's present leader log the AttachCommand of any member.
#pragma once

#include <memory>

#include "tserver/write/command_batch.h"

namespace nyala {

namespace pb {
class ProposeAttachRequest;
}

/// Returns an error unless `tablet` exists, and may still get a load file.
Result<void> check_loadable_tablet(const Tablet* tablet);

struct AttachResult {
  /// That of the last attempt. After kConflict, an entry has rejected the file for all attempts,
  /// and the next flush removes it. After kReplicaLagging, the leader has another configuration.
  Result<Timestamp> commit_timestamp;
  /// An attempt may be in the log, or may still reach it.
  bool has_unknown_attempt = false;
};

/// Both ends of the proposals of one server. A command applies at most once, so it is repeated
/// through any change of the leader. Thread ownership: the event loop.
class AttachProposer {
 public:
  using ResultCallback = std::move_only_function<void(AttachResult)>;

  /// Registers its handler with `rpc_server`.
  AttachProposer(Environment& environment, RpcServer& rpc_server, const CommandTarget& target);

  /// Requires that each member of `configuration` has confirmed the file. `on_result` runs later.
  void propose_attach(TabletId tablet_id, const Configuration& configuration,
                      const AttachCommand& command, ResultCallback on_result);

 private:
  struct Proposal;
  using TimestampCallback = std::move_only_function<void(Result<Timestamp>)>;

  void send_attempt(const std::shared_ptr<Proposal>& proposal);
  void finish_attempt(const std::shared_ptr<Proposal>& proposal, Result<Timestamp> result);
  /// These run on the leader.
  void handle_request(pb::ProposeAttachRequest request, TimestampCallback on_done);
  Result<Tablet*> find_leader(const pb::ProposeAttachRequest& request) const;
  void append_command(const pb::ProposeAttachRequest& request, TimestampCallback on_done);

  const CommandTarget target_;
  RpcClient rpc_client_;
};

}  // namespace nyala
