// Chooses the latest snapshot in one round trip, without waiting for the slowest server.
// docs/internals/replication.md has the argument, and journal/design/quorum-snapshots.md the
// alternatives.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <optional>
#include <span>
#include <vector>

#include "client/routing/router.h"

namespace nyala::client_internal {

struct Context;

/// The responses of distinct servers for one tablet.
class VoterTally {
 public:
  /// Counts only the voters with the latest configuration that any has reported.
  void add_voter(const TabletVoter& voter);
  /// True if the greatest clock of the voters covers every commit that preceded their requests.
  /// A majority has every committed entry, but a commit timestamp can be above the participant's
  /// prepare. So either none of that majority has an undecided prepare, or one is a leader that has
  /// waited for the decisions, and whose term no other exceeds.
  bool has_quorum() const;
  LogIndex get_configuration_index() const { return configuration_index_; }
  Term get_greatest_term() const { return greatest_term_; }

 private:
  LogIndex configuration_index_;
  Term greatest_term_;
  Term leader_term_;
  uint32_t voter_count_ = 0;
  uint32_t response_count_ = 0;
  uint32_t decided_count_ = 0;
};

/// Asks every replica once, and ends as soon as each tablet has a quorum. Also learns the leaders.
class SnapshotQuorum {
 public:
  /// `on_done` gets the tablets that still need a LeaderConfirmation: those without a quorum, and
  /// those whose leader delays new queries. It never runs inside this call, and may destroy the
  /// object. `tablets` must outlive the object.
  SnapshotQuorum(Context& context, std::span<RemoteTablet* const> tablets,
                 Callback<std::vector<RemoteTablet*>> on_done);
  ~SnapshotQuorum() { cancel_calls(); }

  /// Covers every earlier acknowledged write to the tablets that have a quorum.
  Timestamp get_timestamp() const { return timestamp_; }

 private:
  struct Call {
    RemoteServer* server = nullptr;
    std::vector<uint32_t> positions;
    /// Zero unless the call is pending.
    RpcCallId rpc_id;
    bool is_overloaded = false;
  };

  void send_calls();
  void finish_call(Call& call, const Result<SharedBytes>& bytes);
  void count_voters(const Call& call, RpcCallId rpc_id, const VoterStateResponse& response);
  void check_calls();
  std::vector<RemoteTablet*> list_remaining_tablets() const;
  void cancel_calls();
  void finish_round(Result<std::vector<RemoteTablet*>> result);

  Context& context_;
  const std::span<RemoteTablet* const> tablets_;
  std::vector<VoterTally> tallies_;
  size_t uncovered_count_;
  /// Indexed by RemoteServer::index.
  std::vector<Call> calls_;
  size_t pending_call_count_ = 0;
  /// Two addresses may name one server.
  absl::flat_hash_set<ServerId> counted_server_ids_;
  bool has_overloaded_server_ = false;
  Timestamp timestamp_;
  const MonotonicTime start_time_;
  std::optional<Ticker> ticker_;
  Callback<std::vector<RemoteTablet*>> on_done_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
