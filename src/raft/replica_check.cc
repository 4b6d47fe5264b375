#include "raft/replica_check.h"

#include <algorithm>
#include <ranges>
#include <span>
#include <utility>

namespace nyala {
namespace {

/// True if `holders`, the voters whose last configuration is `configuration`, show that every later
/// leader has it.
bool is_irrevocable(const Configuration& configuration,
                    std::span<const MemberState* const> holders) {
  return std::ranges::any_of(holders, [&](const MemberState* holder) {
    if (holder->previous_configuration.members.empty()) return true;
    // A majority alone is not enough (section 3.6.2). These voters got an entry of `term` before
    // they could vote for a leader that lacks it, since only a leader of `term` + 1 is later.
    const Term term = holder->last_id.term;
    const size_t count = std::ranges::count_if(holders, [&](const MemberState* other) {
      return other->last_id.term >= term && other->term <= term + 1;
    });
    return 2 * count > configuration.count_voters();
  });
}

bool has_learner(const Configuration& configuration, ServerId server_id) {
  const Member* member = configuration.find_member(server_id);
  return member != nullptr && !member->is_voter;
}

}  // namespace

ReplicaCheck::ReplicaCheck(ServerId server_id, std::function<bool(ServerId)> is_peer_up)
    : server_id_(server_id), is_peer_up_(std::move(is_peer_up)) {}

bool ReplicaCheck::record_request(ServerId target) {
  return target != server_id_ && requested_ids_.insert(target).second;
}

std::vector<ServerId> ReplicaCheck::handle_timeout(const MemberState& own_state,
                                                   bool includes_responders) {
  std::vector<ServerId> pending_ids;
  for (const ServerId server_id : requested_ids_) {
    if (!states_.contains(server_id)) pending_ids.push_back(server_id);
  }
  // The leader may have responded to a learner before its addition had committed.
  if (includes_responders || has_learner(find_newest_configuration(own_state), server_id_)) {
    requested_ids_ = {pending_ids.begin(), pending_ids.end()};
  }
  return pending_ids;
}

ReplicaCheck::Bounds ReplicaCheck::finish_check() {
  Bounds bounds;
  for (const auto& [server_id, state] : std::exchange(states_, {})) {
    bounds.term = std::max(bounds.term, state.term);
    if (is_ignored(server_id)) continue;
    // After a power loss a learner can have the longest log, with which nobody could campaign. No
    // entry has committed by its acknowledgement (see advance_commit_index).
    bounds.min_candidate_entry_id =
        std::max({bounds.min_candidate_entry_id, state.min_candidate_entry_id,
                  has_learner(state.configuration, server_id) ? EntryId{} : state.last_id});
  }
  requested_ids_.clear();
  ignores_down_voters_ = false;
  return bounds;
}

bool ReplicaCheck::is_complete(const MemberState& own_state) const {
  if (find_newest_configuration(own_state).members.empty()) return false;
  if (is_verified_by_leader()) return true;
  if (!ignores_down_voters_ &&
      (has_majority_lost_writes(own_state) || has_unknown_entries(own_state))) {
    return false;
  }
  // A majority is not enough: a missing voter may still count a lost vote or acknowledgement.
  return std::ranges::all_of(list_required_members(own_state), [&](ServerId server_id) {
    return states_.contains(server_id) || is_ignored(server_id);
  });
}

std::set<ServerId> ReplicaCheck::list_required_members(const MemberState& own_state) const {
  const Configuration newest = find_newest_configuration(own_state);
  std::vector<const Configuration*> configurations{&newest, &own_state.configuration};
  std::vector<const MemberState*> holders;
  const auto add_state = [&](ServerId server_id, const MemberState& state) {
    if (!newest.has_voter(server_id)) return;
    const bool is_holder = state.configuration == newest;
    if (is_holder) holders.push_back(&state);
    configurations.push_back(is_holder ? &state.previous_configuration : &state.configuration);
  };
  add_state(server_id_, own_state);
  for (const auto& [server_id, state] : states_) add_state(server_id, state);
  // While a removal can be overwritten, the removed voter can lead under the previous
  // configuration.
  if (is_irrevocable(newest, holders)) configurations.resize(1);
  std::set<ServerId> member_ids;
  for (const Configuration* configuration : configurations) {
    // This replica and a learner that it has promoted can then be a majority by themselves.
    const bool includes_learners =
        configuration->count_voters() <= 2 && configuration->has_voter(server_id_);
    for (const Member& member : configuration->members) {
      if (member.is_voter || includes_learners) member_ids.insert(member.server_id);
    }
  }
  member_ids.erase(server_id_);
  return member_ids;
}

Configuration ReplicaCheck::find_newest_configuration(const MemberState& own_state) const {
  const MemberState* newest = &own_state;
  for (const auto& [server_id, state] : states_) {
    if (state.configuration.members.empty()) continue;
    if (newest->configuration.members.empty() || state.last_id > newest->last_id) newest = &state;
  }
  return newest->configuration;
}

std::vector<const Configuration*> ReplicaCheck::list_reported_configurations() const {
  std::vector<const Configuration*> configurations;
  for (const auto& [server_id, state] : states_) {
    configurations.insert(configurations.end(),
                          {&state.configuration, &state.previous_configuration});
  }
  return configurations;
}

// Every response was sent after this process started. So the majority shows that no later leader
// has a lost vote or acknowledgement, and this leader counts none from a learner.
bool ReplicaCheck::is_verified_by_leader() const {
  return std::ranges::any_of(states_ | std::views::values, [&](const MemberState& leader) {
    if (!leader.is_established_leader || leader.configuration.has_voter(server_id_)) return false;
    const size_t count = std::ranges::count_if(states_, [&](const auto& entry) {
      const auto& [server_id, state] = entry;
      return leader.configuration.has_voter(server_id) && state.term <= leader.term &&
             !state.has_lost_writes;
    });
    return 2 * count > leader.configuration.count_voters();
  });
}

bool ReplicaCheck::has_majority_lost_writes(const MemberState& own_state) const {
  const Configuration configuration = find_newest_configuration(own_state);
  if (!own_state.has_lost_writes || !configuration.has_voter(server_id_)) return false;
  const size_t other_count = std::ranges::count_if(states_, [&](const auto& entry) {
    return entry.second.has_lost_writes && configuration.has_voter(entry.first);
  });
  return 2 * (other_count + 1) > configuration.count_voters();
}

bool ReplicaCheck::has_unknown_entries(const MemberState& own_state) const {
  EntryId last_id = own_state.last_id;
  EntryId min_candidate_entry_id;
  for (const auto& [server_id, state] : states_) {
    last_id = std::max(last_id, state.last_id);
    min_candidate_entry_id = std::max(min_candidate_entry_id, state.min_candidate_entry_id);
  }
  return min_candidate_entry_id > last_id;
}

}  // namespace nyala
