// Exchanges the messages of a ReplicaCheck, and applies its result.
#include <algorithm>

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
  if (has_lost_writes || !check_.is_complete(get_own_state())) hard_state_.is_unverified = true;
}

bool RaftGroup::is_waiting() const {
  if (is_unverified()) {
    return check_.find_newest_configuration(get_own_state()).find_member(server_id_) != nullptr;
  }
  return has_data_ && !leader_id_ && log_.get_last_id() < hard_state_.min_candidate_entry_id;
}

bool RaftGroup::awaits_down_member() const {
  return is_waiting() &&
         std::ranges::any_of(check_.list_required_members(get_own_state()),
                             [&](ServerId server_id) { return !driver_.is_peer_up(server_id); });
}

void RaftGroup::trust_state() {
  if (!is_unverified() && !is_waiting()) return;
  if (has_data_) hard_state_.min_candidate_entry_id = {};
  check_.ignore_down_voters();
  is_unverified() ? advance_verification() : finish_verification();
}

void RaftGroup::repeat_state_requests(bool includes_responders) {
  for (const ServerId server_id : check_.handle_timeout(get_own_state(), includes_responders)) {
    check_.expire_request(server_id);
    send_state_request(server_id);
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
    MemberState state{
        .term = message.term,
        .last_id = message.id,
        .min_candidate_entry_id = message.min_candidate_entry_id,
        .configuration = decode_optional_configuration(message.configuration),
        .previous_configuration = decode_optional_configuration(message.previous_configuration),
        .has_lost_writes = message.has_lost_writes,
        .is_established_leader = message.is_established_leader};
    check_.record_response(sender, std::move(state));
    return advance_verification();
  }
  if (message.kind == kVerified) check_.expire_request(sender);
  // The sender may be a member that this replica does not know.
  send_state_request(sender);
}

void RaftGroup::send_state_request(ServerId target) {
  if (check_.record_request(target)) {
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

MemberState RaftGroup::get_own_state() const {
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

void RaftGroup::advance_verification() {
  const MemberState own_state = get_own_state();
  if (check_.is_complete(own_state)) return finish_verification();
  for (const ServerId server_id : check_.list_required_members(own_state)) {
    send_state_request(server_id);
  }
}

void RaftGroup::finish_verification() {
  const Configuration configuration = check_.find_newest_configuration(get_own_state());
  const ReplicaCheck::Bounds bounds = check_.finish_check();
  if (bounds.term > get_term()) advance_term(bounds.term);
  hard_state_.min_candidate_entry_id =
      std::max(hard_state_.min_candidate_entry_id, bounds.min_candidate_entry_id);
  if (!hard_state_.voted_for) hard_state_.voted_for = server_id_;
  hard_state_.is_unverified = hard_state_.has_lost_writes = false;
  driver_.persist_state();
  for (const Member& member : configuration.members) {
    if (member.server_id != server_id_) send_in_term(member.server_id, {.kind = kVerified});
  }
  driver_.schedule_election(ElectionTrigger::kLeaderLost);
}

}  // namespace nyala
