#include "client/snapshot/snapshot_quorum.h"

#include <algorithm>
#include <ranges>

#include "client/context.h"

namespace nyala::client_internal {
namespace {

/// A server answers within the second for which it waits for decisions.
constexpr Duration kMaxRoundDuration = std::chrono::seconds(2);

}  // namespace

void VoterTally::add_voter(const TabletVoter& voter) {
  if (voter.role == VoterRole::kAbstaining || voter.configuration_index < configuration_index_) {
    return;
  }
  if (voter.configuration_index > configuration_index_) *this = {};
  configuration_index_ = voter.configuration_index;
  voter_count_ = voter.voter_count;
  greatest_term_ = std::max(greatest_term_, voter.term);
  if (voter.role == VoterRole::kLeader) leader_term_ = std::max(leader_term_, voter.term);
  ++response_count_;
  decided_count_ += voter.role == VoterRole::kFollower;
}

bool VoterTally::has_quorum() const {
  const bool has_leader = leader_term_ && leader_term_ == greatest_term_;
  return 2 * (has_leader ? response_count_ : decided_count_) > voter_count_;
}

SnapshotQuorum::SnapshotQuorum(Context& context, std::span<RemoteTablet* const> tablets,
                               Callback<std::vector<RemoteTablet*>> on_done)
    : context_(context),
      tablets_(tablets),
      tallies_(tablets.size()),
      uncovered_count_(tablets.size()),
      calls_(context.servers.get_server_count()),
      start_time_(context.scheduler.get_time()),
      on_done_(std::move(on_done)) {
  send_calls();
  if (pending_call_count_ > 0) {
    ticker_.emplace(context_.scheduler, [this] { check_calls(); });
    return;
  }
  context_.scheduler.get_loop().post_task(
      lifetime_.guard_callback([this] { finish_round(list_remaining_tablets()); }));
}

void SnapshotQuorum::send_calls() {
  std::vector<VoterStateRequest> requests(calls_.size());
  for (const auto& [position, tablet] : std::views::enumerate(tablets_)) {
    for (RemoteServer* server : tablet->replicas) {
      Call& call = calls_[server->index];
      std::vector<TabletId>& tablet_ids = requests[server->index].tablets;
      if (std::exchange(call.server, server) == nullptr) {
        const size_t expected_count = tablets_.size() * 4 / calls_.size() + 1;
        call.positions.reserve(expected_count);
        tablet_ids.reserve(expected_count);
      }
      // A wiped server's old and new identities have one address, and only the new one answers.
      if (!call.positions.empty() && call.positions.back() == position) continue;
      call.positions.push_back(static_cast<uint32_t>(position));
      tablet_ids.push_back(tablet->id);
    }
  }
  for (auto [call, request] : std::views::zip(calls_, requests)) {
    if (call.server == nullptr || context_.servers.is_unresponsive(*call.server)) continue;
    ++pending_call_count_;
    call.rpc_id = context_.servers.send_call(
        *call.server, kVoterStateMethod, encode_message(request),
        lifetime_.guard_callback(
            [this, &call](const Result<SharedBytes>& bytes) { finish_call(call, bytes); }));
  }
}

void SnapshotQuorum::finish_call(Call& call, const Result<SharedBytes>& bytes) {
  if (!on_done_) return;
  const RpcCallId rpc_id = std::exchange(call.rpc_id, {});
  --pending_call_count_;
  const auto response = context_.servers.decode_response<VoterStateResponse>(bytes);
  if (!response && !is_transient(response.error().code)) {
    return finish_round(std::unexpected(response.error()));
  }
  if (response && response->voters.size() == call.positions.size()) {
    has_overloaded_server_ |= call.is_overloaded = response->is_overloaded;
    if (counted_server_ids_.insert(response->server_id).second) {
      count_voters(call, rpc_id, *response);
    }
  }
  if (uncovered_count_ == 0 || pending_call_count_ == 0) finish_round(list_remaining_tablets());
}

void SnapshotQuorum::count_voters(const Call& call, RpcCallId rpc_id,
                                  const VoterStateResponse& response) {
  const size_t previous_uncovered_count = uncovered_count_;
  for (const auto& [position, voter] : std::views::zip(call.positions, response.voters)) {
    VoterTally& tally = tallies_[position];
    if (voter.role == VoterRole::kLeader && voter.term >= tally.get_greatest_term()) {
      context_.router.set_leader(*tablets_[position], *call.server);
    }
    if (voter.role == VoterRole::kAbstaining || tally.has_quorum()) continue;
    timestamp_ = std::max(timestamp_, response.server_clock);
    tally.add_voter(voter);
    if (!tally.has_quorum()) continue;
    --uncovered_count_;
    context_.router.observe_configuration(*tablets_[position], tally.get_configuration_index());
  }
  if (uncovered_count_ != previous_uncovered_count) context_.servers.record_confirmed_call(rpc_id);
}

void SnapshotQuorum::check_calls() {
  const Duration elapsed = context_.scheduler.get_time() - start_time_;
  if (elapsed < ServerPool::kCheckDelay) return;
  bool expects_response = false;
  for (const Call& call : calls_) {
    if (!call.rpc_id) continue;
    context_.servers.check_server(*call.server);
    expects_response |= !context_.servers.is_unresponsive(*call.server);
  }
  if (!expects_response || elapsed >= kMaxRoundDuration) finish_round(list_remaining_tablets());
}

std::vector<RemoteTablet*> SnapshotQuorum::list_remaining_tablets() const {
  std::vector<RemoteTablet*> tablets;
  if (uncovered_count_ == 0 && !has_overloaded_server_) return tablets;
  for (const auto& [tablet, tally] : std::views::zip(tablets_, tallies_)) {
    const size_t leader_index = tablet->leader->index;
    if (!tally.has_quorum() ||
        (leader_index < calls_.size() && calls_[leader_index].is_overloaded)) {
      tablets.push_back(tablet);
    }
  }
  return tablets;
}

void SnapshotQuorum::cancel_calls() {
  for (Call& call : calls_) {
    if (call.rpc_id) context_.servers.cancel_call(*call.server, std::exchange(call.rpc_id, {}));
  }
}

void SnapshotQuorum::finish_round(Result<std::vector<RemoteTablet*>> result) {
  cancel_calls();
  ticker_.reset();
  std::exchange(on_done_, nullptr)(std::move(result));
}

}  // namespace nyala::client_internal
