// Recovery of a replica whose disk may be an old image. See journal/design/server-identity.md.
//
// Every vote that the replica has forgotten went to a candidate that stored the term, and every
// committed entry that it has forgotten is in another voter's log. So it adopts the highest term of
// the other voters, in which it no longer votes, and the end of their best log as its minimum
// candidate entry ID.
#include <algorithm>
#include <ranges>

#include "raft/raft_group.h"

namespace nyala {

using enum MessageKind;

namespace {

std::string encode_optional_configuration(const Configuration& configuration) {
  return configuration.members.empty() ? "" : encode_configuration(configuration);
}

Configuration decode_optional_configuration(std::string_view encoded) {
  return decode_configuration(encoded).value_or(Configuration{});
}

}  // namespace

void RaftGroup::begin_verification(bool has_lost_writes) {
  hard_state_.has_lost_writes |= has_lost_writes;
  if (has_lost_writes || !has_verification_quorum()) hard_state_.is_unverified = true;
}

bool RaftGroup::is_waiting() const {
  if (is_unverified()) return find_newest_configuration().find_member(server_id_) != nullptr;
  return has_data_ && !leader_id_ && log_.get_last_id() < hard_state_.min_candidate_entry_id;
}

bool RaftGroup::awaits_down_member() const {
  return is_waiting() && std::ranges::any_of(list_required_members(), [&](ServerId server_id) {
           return !driver_.is_peer_up(server_id);
         });
}

std::vector<const Configuration*> RaftGroup::list_reported_configurations() const {
  std::vector<const Configuration*> configurations;
  for (const auto& [server_id, state] : member_states_) {
    configurations.insert(configurations.end(),
                          {&state.configuration, &state.previous_configuration});
  }
  return configurations;
}

void RaftGroup::trust_state() {
  if (!is_unverified() && !is_waiting()) return;
  if (has_data_) hard_state_.min_candidate_entry_id = {};
  ignores_down_voters_ = true;
  is_unverified() ? advance_verification() : finish_verification();
}

void RaftGroup::repeat_state_requests(bool includes_responders) {
  // The leader may have responded to a learner before its addition had committed.
  const Member* member = find_newest_configuration().find_member(server_id_);
  includes_responders |= member != nullptr && !member->is_voter;
  // A replica without a configuration knows its group only by these IDs.
  for (const ServerId server_id : std::exchange(requested_ids_, {})) {
    if (!member_states_.contains(server_id)) {
      send_state_request(server_id);
    } else if (!includes_responders) {
      requested_ids_.insert(server_id);
    }
  }
  if (is_unverified()) advance_verification();
}

void RaftGroup::handle_verification_message(ServerId sender, const RaftMessage& message) {
  if (message.kind == kStateRequest) send_state_response(sender, message.round);
  if (!is_unverified()) {
    if (message.kind == kVerified) handle_peer_up(sender);
    return;
  }
  if (message.kind == kStateResponse && message.round == options_.state_request_nonce) {
    member_states_[sender] = {
        .term = message.term,
        .last_id = message.id,
        .min_candidate_entry_id = message.min_candidate_entry_id,
        .configuration = decode_optional_configuration(message.configuration),
        .previous_configuration = decode_optional_configuration(message.previous_configuration),
        .has_lost_writes = message.has_lost_writes,
        .is_established_leader = message.is_established_leader};
    return advance_verification();
  }
  if (message.kind == kVerified) requested_ids_.erase(sender);
  // The sender may be a member that this replica does not know.
  send_state_request(sender);
}

void RaftGroup::send_state_request(ServerId target) {
  if (target != server_id_ && requested_ids_.insert(target).second) {
    driver_.send_message(target, {.kind = kStateRequest, .round = options_.state_request_nonce});
  }
}

void RaftGroup::send_state_response(ServerId target, uint64_t nonce) {
  // The target may have forgotten its promises, and adopts this clock instead.
  driver_.advance_clock(greatest_closed_timestamp_limit_);
  // It may have forgotten its acknowledgements too.
  if (Progress* progress = is_leader() ? find_progress(target) : nullptr)
    progress->match_index = {};
  // The response waits for this record, and so for all entries. A minimum candidate entry ID at an
  // entry that a power loss then removes would block elections forever.
  driver_.persist_state();
  const MemberState state = get_own_state();
  const std::string configuration = encode_optional_configuration(state.configuration);
  const std::string previous = encode_optional_configuration(state.previous_configuration);
  send_in_term(target, {.kind = kStateResponse,
                        .id = state.last_id,
                        .round = nonce,
                        .configuration = configuration,
                        .previous_configuration = previous,
                        .min_candidate_entry_id = state.min_candidate_entry_id,
                        .has_lost_writes = state.has_lost_writes,
                        .is_established_leader = state.is_established_leader});
}

RaftGroup::MemberState RaftGroup::get_own_state() const {
  const LogIndex index = get_configuration().index;
  const bool is_committed =
      index <= std::max(commit_index_, hard_state_.committed_configuration_index);
  return {.term = get_term(),
          .last_id = log_.get_last_id(),
          .min_candidate_entry_id = hard_state_.min_candidate_entry_id,
          .configuration = get_configuration(),
          .previous_configuration =
              is_committed ? Configuration{} : log_.get_configuration_at(index - 1),
          .has_lost_writes = hard_state_.has_lost_writes,
          .is_established_leader = is_leader() && has_committed_in_term() && is_committed};
}

const Configuration& RaftGroup::find_newest_configuration() const {
  const Configuration* configuration = &get_configuration();
  EntryId last_id = log_.get_last_id();
  for (const auto& [server_id, state] : member_states_) {
    if (state.configuration.members.empty()) continue;
    if (configuration->members.empty() || state.last_id > last_id) {
      configuration = &state.configuration;
      last_id = state.last_id;
    }
  }
  return *configuration;
}

bool RaftGroup::is_irrevocable(const Configuration& configuration,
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

std::set<ServerId> RaftGroup::list_required_members() const {
  const Configuration& newest = find_newest_configuration();
  const MemberState own_state = get_own_state();
  std::vector<const Configuration*> configurations{&newest, &own_state.configuration};
  std::vector<const MemberState*> holders;
  const auto add_state = [&](ServerId server_id, const MemberState& state) {
    if (!newest.has_voter(server_id)) return;
    const bool is_holder = state.configuration == newest;
    if (is_holder) holders.push_back(&state);
    configurations.push_back(is_holder ? &state.previous_configuration : &state.configuration);
  };
  add_state(server_id_, own_state);
  for (const auto& [server_id, state] : member_states_) add_state(server_id, state);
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

// Every response was sent after this process started. So the majority shows that no later leader
// has a forgotten vote or acknowledgement, and this leader counts none from a learner.
bool RaftGroup::is_verified_by_leader() const {
  return std::ranges::any_of(member_states_ | std::views::values, [&](const MemberState& leader) {
    if (!leader.is_established_leader || leader.configuration.has_voter(server_id_)) return false;
    const size_t count = std::ranges::count_if(member_states_, [&](const auto& entry) {
      const auto& [server_id, state] = entry;
      return leader.configuration.has_voter(server_id) && state.term <= leader.term &&
             !state.has_lost_writes;
    });
    return 2 * count > leader.configuration.count_voters();
  });
}

bool RaftGroup::has_majority_lost_writes() const {
  const Configuration& configuration = find_newest_configuration();
  if (!hard_state_.has_lost_writes || !configuration.has_voter(server_id_)) return false;
  const size_t other_count = std::ranges::count_if(member_states_, [&](const auto& entry) {
    return entry.second.has_lost_writes && configuration.has_voter(entry.first);
  });
  return 2 * (other_count + 1) > configuration.count_voters();
}

bool RaftGroup::has_verification_quorum() const {
  if (find_newest_configuration().members.empty()) return false;
  if (is_verified_by_leader()) return true;
  if (has_majority_lost_writes() && !ignores_down_voters_) return false;
  EntryId last_id = log_.get_last_id();
  EntryId min_candidate_entry_id;
  for (const auto& [server_id, state] : member_states_) {
    last_id = std::max(last_id, state.last_id);
    min_candidate_entry_id = std::max(min_candidate_entry_id, state.min_candidate_entry_id);
  }
  // A responder has discarded entries that no known log has, and they may have added voters.
  if (min_candidate_entry_id > last_id && !ignores_down_voters_) return false;
  // A majority is not enough: a missing voter may still count a forgotten vote or acknowledgement.
  return std::ranges::all_of(list_required_members(), [&](ServerId server_id) {
    return member_states_.contains(server_id) ||
           (ignores_down_voters_ && !driver_.is_peer_up(server_id));
  });
}

void RaftGroup::advance_verification() {
  if (has_verification_quorum()) return finish_verification();
  for (const ServerId server_id : list_required_members()) send_state_request(server_id);
}

void RaftGroup::finish_verification() {
  std::set<ServerId> notified_ids;
  for (const Member& member : find_newest_configuration().members) {
    if (member.server_id != server_id_) notified_ids.insert(member.server_id);
  }
  for (const auto& [server_id, state] : std::exchange(member_states_, {})) {
    if (state.term > get_term()) advance_term(state.term);
    if (ignores_down_voters_ && !driver_.is_peer_up(server_id)) continue;
    hard_state_.min_candidate_entry_id =
        std::max(hard_state_.min_candidate_entry_id, state.min_candidate_entry_id);
    // After a power loss a learner can have the longest log, with which nobody could campaign. No
    // entry has committed by its acknowledgement (see advance_commit_index).
    const Member* member = state.configuration.find_member(server_id);
    if (member != nullptr && !member->is_voter) continue;
    hard_state_.min_candidate_entry_id =
        std::max(hard_state_.min_candidate_entry_id, state.last_id);
  }
  requested_ids_.clear();
  ignores_down_voters_ = false;
  if (!hard_state_.voted_for) hard_state_.voted_for = server_id_;
  hard_state_.is_unverified = hard_state_.has_lost_writes = false;
  driver_.persist_state();
  for (const ServerId server_id : notified_ids) send_in_term(server_id, {.kind = kVerified});
  driver_.schedule_election(ElectionTrigger::kLeaderLost);
}

}  // namespace nyala
