// Answers the fetches of clients and servers, on a voter of the timestamp tablet.
#pragma once

#include "protocol/timestamp_protocol.h"
#include "replication/replica_host.h"
#include "server/timestamp_membership.h"

namespace nyala {

/// Invariants:
///
/// 1. Each vote has a greater clock than every earlier one.
/// 2. The server's clock has reached a vote's before the vote is sent, durably. So Raft frames
/// carry
///    it to later voters and to those that verify their disks, and a restart resumes above it.
/// 3. The first vote under a configuration, and that of a process, starts from the server's clock.
///
/// Thread ownership: the event loop.
class TimestampVoter {
 public:
  /// Registers its handlers with `rpc_server`. The references must outlive this object.
  TimestampVoter(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
                 TimestampMembership& membership, ServerId server_id);

  /// Serves kServerVoteMethod or kClientVoteMethod. `on_vote` may run inside this call.
  void handle_request(RpcMethod method, std::string_view encoded, RpcCallback on_vote);
  /// Keeps limit_time from returning the present for a while, because clients issue their commits.
  void hold_time();
  /// Returns the time to which votes should advance when this server's clock is `now`.
  Timestamp limit_time(Timestamp now) const;

 private:
  /// Returns kUnavailable if this server abstains, and kConflict for a tablet that was replaced.
  Result<pb::TimestampVote> cast_vote(RpcMethod method, const pb::TimestampRequest& request);
  /// Without masters, the configuration keeps the former address of a voter that has moved.
  const Address& get_current_address(const Member& member);

  EventLoop& loop_;
  const RpcServer& rpc_server_;
  ReplicaHost& host_;
  TimestampMembership& membership_;
  const ServerId server_id_;
  prometheus::Counter& vote_counter_;
  /// These three are those of the last vote. Unlike the server's clock, clock_ stands still between
  /// votes, so the intervals of two voters' votes overlap and one round trip suffices.
  TabletId tablet_id_;
  Configuration configuration_;
  Timestamp clock_;
  MonotonicTime hold_end_time_;
  /// A copy of ReplicaHost::get_peers.
  std::vector<PeerStatus> peers_;
  MonotonicTime peer_expiry_time_;
};

}  // namespace nyala
