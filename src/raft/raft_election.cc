// Pre-votes and votes.
#include <algorithm>

#include "raft/raft_group.h"
#include "raft/recovery_epoch.h"

namespace nyala {

using enum MessageKind;

bool RaftGroup::can_lead() const {
  if (!(has_data_ ? may_campaign_ : is_handing_over_log_) || is_unverified() ||
      log_.get_last_id() < hard_state_.min_candidate_entry_id)
    return false;
  // A voter whose removal has not committed may hold the only log that can win (section 4.2.2),
  // but a leader never removes itself, so the leader that appended the removal has that log too.
  return get_configuration().has_voter(server_id_);
}

EntryId RaftGroup::get_voting_position() const {
  return std::max(log_.get_last_id(), hard_state_.min_candidate_entry_id);
}

bool RaftGroup::has_majority(const std::vector<ServerId>& server_ids) const {
  const Configuration& configuration = get_configuration();
  const size_t vote_count = std::ranges::count_if(configuration.members, [&](const Member& member) {
    return member.is_voter && std::ranges::contains(server_ids, member.server_id);
  });
  return 2 * vote_count > configuration.count_voters();
}

void RaftGroup::request_votes(MessageKind kind, Term term) {
  for (const Member& member : get_configuration().members) {
    if (member.is_voter && member.server_id != server_id_) {
      driver_.send_message(member.server_id,
                           {.kind = kind, .term = term, .id = log_.get_last_id()});
    }
  }
}

void RaftGroup::start_campaign() {
  if (leader_id_ || !can_lead()) return;
  if (!std::holds_alternative<Candidate>(role_)) role_ = Candidate{};
  std::get<Candidate>(role_).pre_votes = {server_id_};
  request_votes(kPreVoteRequest, get_term() + 1);
  count_pre_vote(server_id_);
}

void RaftGroup::handle_pre_vote_request(ServerId sender, const RaftMessage& message) {
  if (message.term <= get_term()) send_in_term(sender, {.kind = kTermNotice});
  if (is_leader()) {
    if (Progress* progress = find_progress(sender)) resynchronize_member(*progress);
    return;
  }
  // A leader that campaigns has stopped leading.
  if (leader_id_ == sender && message.term > get_term()) set_leader({});
  if (message.term <= get_term()) return;
  if (leader_id_) {
    rejected_pre_vote_ = {sender, {.kind = message.kind, .term = message.term, .id = message.id}};
    return;
  }
  if (message.id < get_voting_position()) {
    if (std::holds_alternative<Follower>(role_)) {
      driver_.schedule_election(ElectionTrigger::kCandidateStale);
    }
    return;
  }
  // Of two simultaneous pre-votes only one continues, so that the vote is not split.
  auto* candidate = std::get_if<Candidate>(&role_);
  if (candidate != nullptr && (sender < server_id_ || message.id > log_.get_last_id())) {
    candidate->pre_votes.clear();
  }
  driver_.send_message(sender, {.kind = kPreVoteGrant, .term = message.term});
  driver_.schedule_election(ElectionTrigger::kVoteGranted);
}

void RaftGroup::count_pre_vote(ServerId voter) {
  auto* candidate = std::get_if<Candidate>(&role_);
  if (candidate == nullptr || candidate->pre_votes.empty()) return;
  if (!std::ranges::contains(candidate->pre_votes, voter)) candidate->pre_votes.push_back(voter);
  if (has_majority(candidate->pre_votes) && can_lead()) start_election();
}

void RaftGroup::start_election() {
  advance_term(get_term() + 1);
  hard_state_.voted_for = server_id_;
  driver_.persist_state();
  role_ = Candidate{.votes = {server_id_}};
  driver_.schedule_election(ElectionTrigger::kVoteGranted);
  request_votes(kVoteRequest, get_term());
  // Other voters are asked only once the term is durable. A single voter must wait for that too, or
  // it could lead the term again after a crash, with other entries than its learners have.
  if (has_majority({server_id_})) send_in_term(server_id_, {.kind = kVoteGrant});
}

LogIndex RaftGroup::force_single_voter(std::string address, uint64_t min_recovery_epoch) {
  // No election has granted this term, so it must be one that the lost members never reached.
  if (is_unverified()) finish_verification();
  hard_state_.min_candidate_entry_id = {};
  advance_term(
      std::max(get_term() + kRecoveryTermGap, Term{min_recovery_epoch * kRecoveryTermGap}));
  const LogIndex index = log_.get_last_index() + 1;
  const Configuration configuration{index, {{server_id_, std::move(address)}}, server_id_};
  LogEntry entry{get_term(), index, driver_.issue_timestamp(), EntryKind::kConfiguration,
                 SharedBytes(encode_configuration(configuration))};
  driver_.persist_entry(entry);
  log_.append_entry(std::move(entry));
  start_election();
  return index;
}

void RaftGroup::handle_vote_request(ServerId sender, const RaftMessage& message) {
  // Membership is not checked: the candidate may know a later configuration (section 4.1).
  if (leader_id_) return;
  const EntryId position = get_voting_position();
  // No pre-vote precedes a takeover, so its candidate may have a rival or too short a log.
  if (hard_state_.voted_for == server_id_ &&
      std::pair(message.id, server_id_) < std::pair(position, sender)) {
    return driver_.schedule_election(ElectionTrigger::kSplitVote);
  }
  if (hard_state_.voted_for && hard_state_.voted_for != sender) return;
  if (message.id < position) return driver_.schedule_election(ElectionTrigger::kCandidateStale);
  if (!hard_state_.voted_for) {
    hard_state_.voted_for = sender;
    driver_.persist_state();
  }
  role_ = Follower{};
  send_in_term(sender, {.kind = kVoteGrant, .id = log_.get_last_id()});
  driver_.schedule_election(ElectionTrigger::kVoteGranted);
}

void RaftGroup::count_vote(ServerId voter, EntryId last_id) {
  auto* candidate = std::get_if<Candidate>(&role_);
  if (candidate == nullptr || candidate->votes.empty()) return;
  if (!std::ranges::contains(candidate->votes, voter)) {
    candidate->votes.push_back(voter);
    candidate->last_ids.emplace_back(voter, last_id);
  }
  if (has_majority(candidate->votes)) become_leader();
}

}  // namespace nyala
