// Decides when a replica whose disk may be an old image can take part in its group again. It
// performs no I/O. See journal/design/server-identity.md.
//
// Every vote that the replica has lost went to a candidate that stored the term, and every
// committed entry that it has lost is in another voter's log. So it adopts the highest term of the
// other voters, in which it no longer votes, and the end of their best log as its minimum candidate
// entry ID.
//
// Invariants, unless the operator has called ignore_down_voters:
// 1. Once is_complete(), every server that may count a lost vote or acknowledgement has responded,
//    or a leader has shown that no such server exists.
// 2. Voters that are known to have lost writes and form a majority never complete each other's
// check.
// 3. The result's minimum candidate entry ID never comes from a learner's log.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <vector>

#include "raft/configuration.h"
#include "raft/log_entry.h"

namespace nyala {

/// The contents of a kStateResponse.
struct MemberState {
  Term term;
  EntryId last_id;
  EntryId min_candidate_entry_id;
  /// Has no members if the replica has no log.
  Configuration configuration;
  /// Has no members if `configuration` is known to be committed.
  Configuration previous_configuration;
  bool has_lost_writes = false;
  bool is_established_leader = false;
};

/// Each `own_state` is the current state of the replica that is being checked.
class ReplicaCheck {
 public:
  /// Lower bounds for the replica's hard state.
  struct Bounds {
    Term term;
    EntryId min_candidate_entry_id;
  };

  ReplicaCheck(ServerId server_id, std::function<bool(ServerId)> is_peer_up);

  /// Returns true if a kStateRequest must be sent, because none to `target` is recorded.
  [[nodiscard]] bool record_request(ServerId target);
  /// For a request that may have been lost, or whose response is stale.
  void expire_request(ServerId target) { requested_ids_.erase(target); }
  /// Returns the servers that have not responded. The requests of the others expire if
  /// `includes_responders`, or if this replica is a learner.
  std::vector<ServerId> handle_timeout(const MemberState& own_state, bool includes_responders);
  /// Requires that the response was sent after this process started.
  void record_response(ServerId sender, MemberState state) { states_[sender] = std::move(state); }
  void ignore_down_voters() { ignores_down_voters_ = true; }
  /// Ends the check, complete or not, and resets this object.
  Bounds finish_check();

  bool is_complete(const MemberState& own_state) const;
  /// Returns the other servers whose response is needed.
  std::set<ServerId> list_required_members(const MemberState& own_state) const;
  /// Returns that of the best known log.
  Configuration find_newest_configuration(const MemberState& own_state) const;
  std::vector<const Configuration*> list_reported_configurations() const;

 private:
  bool is_ignored(ServerId server_id) const {
    return ignores_down_voters_ && !is_peer_up_(server_id);
  }
  /// True if a leader that a majority has confirmed does not count this replica as a voter.
  bool is_verified_by_leader() const;
  /// True if the voters that have lost writes, this one included, can have committed by themselves.
  bool has_majority_lost_writes(const MemberState& own_state) const;
  /// True if a responder has discarded entries that no known log has. They may have added voters.
  bool has_unknown_entries(const MemberState& own_state) const;

  const ServerId server_id_;
  const std::function<bool(ServerId)> is_peer_up_;
  std::map<ServerId, MemberState> states_;
  /// A replica without a configuration knows its group only by these IDs.
  std::set<ServerId> requested_ids_;
  bool ignores_down_voters_ = false;
};

}  // namespace nyala
