#include "tserver/read/voter_states.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "tserver/transaction/decision_wait.h"

namespace nyala {

void collect_voter_states(EventLoop& loop, ReplicaHost& host, TabletRegistry& registry,
                          std::vector<TabletId> tablet_ids,
                          std::move_only_function<void(VoterStateResponse)> on_done) {
  const VoterReport report = host.report_voter_states(tablet_ids);
  VoterStateResponse response{.server_clock = report.timestamp, .server_id = report.server_id};
  response.voters.reserve(tablet_ids.size());
  std::vector<TabletId> undecided_ids;
  for (const auto& [tablet_id, state] : std::views::zip(tablet_ids, report.states)) {
    const Tablet* tablet = state.voter_count != 0 ? registry.find_tablet(tablet_id) : nullptr;
    if (tablet == nullptr || tablet->get_summary().close_time != kMaxTimestamp) {
      response.voters.emplace_back();
      continue;
    }
    const bool is_undecided =
        state.has_unapplied_barrier || tablet->get_summary().first_undecided_time != kMaxTimestamp;
    if (state.is_leader && is_undecided) undecided_ids.push_back(tablet_id);
    const VoterRole follower_role =
        is_undecided ? VoterRole::kUndecidedFollower : VoterRole::kFollower;
    response.voters.push_back({state.is_leader ? VoterRole::kLeader : follower_role,
                               state.voter_count, state.configuration_index, state.term});
  }
  wait_for_decisions(
      loop, registry, undecided_ids, {report.timestamp}, WaitTarget::kDecided,
      [tablet_ids = std::move(tablet_ids), response = std::move(response),
       on_done = std::move(on_done)](const ReadGrant& grant, Timestamp max_commit_time) mutable {
        absl::flat_hash_set<TabletId> rejected_ids;
        for (const TabletRejection& rejection : grant.rejections) {
          rejected_ids.insert(rejection.tablet_id);
        }
        for (auto [id, voter] : std::views::zip(tablet_ids, response.voters)) {
          if (rejected_ids.contains(id)) voter = {};
        }
        response.server_clock = std::max(response.server_clock, max_commit_time);
        on_done(std::move(response));
      });
}

}  // namespace nyala
