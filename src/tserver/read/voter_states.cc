#include "tserver/read/voter_states.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <ranges>

#include "tserver/transaction/decision_wait.h"

namespace nyala {
namespace {

/// Requires a leader without an undecided prepare or an unapplied transaction entry.
Timestamp bound_visible_time(const Tablet& tablet, const VoterReport& report) {
  const StateSummary& summary = tablet.get_summary();
  if (summary.applied_index >= tablet.get_replica().get_commit_index()) {
    return summary.last_visible_time;
  }
  // A follower may have applied more. Without held work, each entry executes at its own timestamp.
  if (summary.first_unexecuted_time != kMaxTimestamp) return report.timestamp;
  return std::max(summary.last_visible_time, report.commit_bounds.last_committed);
}

}  // namespace

void collect_voter_states(EventLoop& loop, ReplicaHost& host, TabletRegistry& registry,
                          VoterStateRequest request,
                          std::move_only_function<void(VoterStateResponse)> on_done) {
  const std::vector<TabletId>& tablet_ids = request.tablets;
  const VoterReport report = host.report_voter_states(tablet_ids);
  VoterStateResponse response{.server_clock = report.timestamp,
                              .server_id = report.server_id,
                              .last_committed_time = report.commit_bounds.last_committed,
                              .first_uncommitted_time = report.commit_bounds.first_uncommitted};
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
    if (state.is_leader && is_undecided) {
      undecided_ids.push_back(tablet_id);
    } else if (state.is_leader) {
      response.last_visible_time =
          std::max(response.last_visible_time, bound_visible_time(*tablet, report));
    }
    const VoterRole follower_role =
        is_undecided ? VoterRole::kUndecidedFollower : VoterRole::kFollower;
    response.voters.push_back({state.is_leader ? VoterRole::kLeader : follower_role,
                               state.voter_count, state.configuration_index, state.term});
  }
  const WaitTarget target =
      request.covers_whole_tables ? WaitTarget::kExternalDecided : WaitTarget::kDecided;
  wait_for_decisions(
      loop, registry, undecided_ids, {report.timestamp}, target,
      [&registry, undecided_ids, tablet_ids = std::move(request.tablets),
       response = std::move(response),
       on_done = std::move(on_done)](const ReadGrant& grant, Timestamp max_commit_time) mutable {
        absl::flat_hash_set<TabletId> refused_ids;
        for (const TabletRefusal& refusal : grant.refusals) {
          refused_ids.insert(refusal.tablet_id);
        }
        for (auto [id, voter] : std::views::zip(tablet_ids, response.voters)) {
          if (refused_ids.contains(id)) voter = {};
        }
        for (const TabletId id : undecided_ids) {
          if (refused_ids.contains(id)) continue;
          response.first_unexecuted_time =
              std::min(response.first_unexecuted_time,
                       registry.find_tablet(id)->get_summary().first_unexecuted_time);
        }
        response.last_visible_time = std::max(response.last_visible_time, max_commit_time);
        response.server_clock = std::max(response.server_clock, max_commit_time);
        on_done(std::move(response));
      });
}

}  // namespace nyala
