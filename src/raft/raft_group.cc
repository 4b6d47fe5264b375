// Terms, message dispatch and the follower's side of replication.
#include "raft/raft_group.h"

#include <algorithm>

#include "common/check.h"

#include "raft/recovery_epoch.h"

namespace nyala {

using enum MessageKind;

bool is_sent_before_sync(MessageKind kind) {
  // A pre-vote promises nothing either. It waits so that it cannot overtake a vote, which would
  // make a candidate with slow voters start one term after another.
  return kind != kVoteRequest && kind != kVoteGrant && kind != kAppendAck &&
         kind != kHeartbeatAck && kind != kPreVoteRequest && kind != kPreVoteGrant &&
         kind != kStateResponse;
}

RaftGroup::RaftGroup(RaftDriver& driver, ServerId server_id, HardState hard_state, RaftLog log,
                     bool has_data, RaftOptions options)
    : driver_(driver),
      server_id_(server_id),
      options_(options),
      hard_state_(hard_state),
      log_(std::move(log)),
      has_data_(has_data),
      commit_index_(log_.get_base().index),
      durable_index_(log_.get_last_index()) {}

void RaftGroup::send_in_term(ServerId target, RaftMessage message) {
  message.term = get_term();
  driver_.send_message(target, message);
}

void RaftGroup::set_leader(ServerId leader_id) {
  if (leader_id == leader_id_) return;
  leader_id_ = leader_id;
  ++leader_epoch_;
  if (!leader_id) driver_.schedule_election(ElectionTrigger::kLeaderLost);
}

void RaftGroup::become_follower() {
  if (is_leader()) {
    // Followers have no timeout of their own, so they have to be told.
    for (const Progress& progress : get_leader().progress) {
      if (progress.server_id != server_id_) send_in_term(progress.server_id, {.kind = kStepDown});
    }
    driver_.handle_leadership_loss();
  }
  role_ = Follower{};
  set_leader({});
}

void RaftGroup::advance_term(Term term) {
  become_follower();
  driver_.advance_clock(greatest_closed_timestamp_limit_);
  hard_state_.term = term;
  hard_state_.voted_for = {};
  matched_index_ = acknowledged_index_ = {};
  is_ack_requested_ = false;
  record_committed_configuration();
  driver_.persist_state();
}

bool RaftGroup::record_committed_configuration() {
  const LogIndex index = get_configuration().index;
  if (index <= hard_state_.committed_configuration_index || index > commit_index_) return false;
  hard_state_.committed_configuration_index = index;
  return true;
}

void RaftGroup::handle_message(ServerId sender, const RaftMessage& message) {
  if (is_unverified() || message.kind >= kStateRequest) [[unlikely]] {
    return handle_verification_message(sender, message);
  }
  // An abandoned majority that learned this term would elect a leader of this replica too.
  if (get_recovery_epoch(message.term) < get_recovery_epoch(get_term()) &&
      !get_configuration().find_member(sender)) [[unlikely]] {
    return;
  }
  if (message.kind == kPreVoteRequest) return handle_pre_vote_request(sender, message);
  if (message.kind == kPreVoteGrant) {
    if (message.term == get_term() + 1) count_pre_vote(sender);
    return;
  }
  if (message.term < get_term()) {
    if (message.kind != kTermNotice && message.kind != kStepDown) {
      send_in_term(sender, {.kind = kTermNotice});
    }
    return;
  }
  if (message.term > get_term()) {
    const bool was_leader = is_leader();
    advance_term(message.term);
    if (was_leader) driver_.schedule_election(ElectionTrigger::kDeposed);
  }

  switch (message.kind) {
    case kVoteRequest:
      return handle_vote_request(sender, message);
    case kVoteGrant:
      return count_vote(sender, message.id);
    case kStepDown:
      if (leader_id_ == sender) set_leader({});
      return;
    case kAppend:
    case kHeartbeat:
    case kCopyOffer:
    case kRetainLog:
    case kCampaignNow:
      if (!is_leader()) handle_leader_message(sender, message);
      return;
    default:
      if (Progress* progress = is_leader() ? find_progress(sender) : nullptr) {
        handle_follower_message(*progress, message);
      }
  }
}

void RaftGroup::handle_leader_message(ServerId sender, const RaftMessage& message) {
  rejected_pre_vote_.reset();
  if (leader_id_ != sender) {
    role_ = Follower{};
    set_leader(sender);
  }
  switch (message.kind) {
    case kAppend:
      if (!has_data_) return send_in_term(sender, {.kind = kCopyNeeded});
      return handle_append(message);
    case kHeartbeat:
      follow_commit_index(message.index);
      if (message.round != 0) acknowledge_round(message);
      return;
    case kCopyOffer:
      if (can_continue_from(message.id)) handle_append({.kind = kAppend, .id = message.id});
      return;
    case kCampaignNow:
      follow_commit_index(message.index);
      if (can_lead()) start_election();
      return;
    default:
      return;
  }
}

void RaftGroup::acknowledge_round(const RaftMessage& heartbeat) {
  const Timestamp promise = std::min(heartbeat.timestamp, driver_.get_clock_upper_bound());
  greatest_closed_timestamp_limit_ = std::max(greatest_closed_timestamp_limit_, promise);
  send_in_term(leader_id_, {.kind = kHeartbeatAck, .round = heartbeat.round, .timestamp = promise});
}

bool RaftGroup::can_continue_from(EntryId id) const {
  return has_data_ && (id.index <= commit_index_ || log_.has_entry(id));
}

void RaftGroup::handle_append(const RaftMessage& message) {
  if (!can_continue_from(message.id)) {
    const LogIndex hint = std::max(log_.find_possible_match(message.id), commit_index_);
    return send_in_term(
        leader_id_,
        {.kind = kAppendReject, .id = {log_.get_term(hint), hint}, .index = message.id.index});
  }
  for (const LogEntry& entry : message.entries) {
    if (entry.index <= log_.get_last_index()) {
      if (entry.index <= commit_index_ || log_.get_term(entry.index) == entry.term) continue;
      log_.truncate_after(entry.index - 1);
      durable_index_ = std::min(durable_index_, entry.index - 1);
    }
    // Only a malformed message contradicts the terms of the committed entries.
    if (entry.term < log_.get_last_id().term) return;
    driver_.persist_entry(entry);
    log_.append_entry(entry);
  }
  matched_index_ = std::max(matched_index_, message.id.index + message.entries.size());
  is_ack_requested_ = true;
  follow_commit_index(message.index);
}

void RaftGroup::follow_commit_index(LogIndex leader_commit_index) {
  // Entries after matched_index may be the stale tail of an earlier term.
  commit_index_ = std::max(commit_index_, std::min(leader_commit_index, matched_index_));
}

void RaftGroup::acknowledge_entries() {
  const LogIndex index = std::min(matched_index_, durable_index_);
  const bool is_complete = index == matched_index_;
  if (index <= acknowledged_index_ && !(is_ack_requested_ && is_complete)) return;
  send_in_term(leader_id_, {.kind = kAppendAck, .index = index});
  acknowledged_index_ = index;
  if (is_complete) is_ack_requested_ = false;
}

void RaftGroup::flush_messages() {
  if (is_leader()) {
    flush_leader_messages();
  } else if (leader_id_ && has_data_) {
    acknowledge_entries();
  }
}

void RaftGroup::handle_peer_down(ServerId server_id) {
  if (is_leader()) clear_deferrals();
  if (leader_id_ != server_id) return;
  set_leader({});
  if (const auto request = std::exchange(rejected_pre_vote_, std::nullopt)) {
    handle_pre_vote_request(request->first, request->second);
  }
}

void RaftGroup::handle_peer_up(ServerId server_id) {
  if (is_unverified()) {
    check_.expire_request(server_id);
    send_state_request(server_id);
  } else if (is_leader()) {
    if (Progress* progress = find_progress(server_id)) resynchronize_member(*progress);
  } else if (!leader_id_ && get_configuration().has_voter(server_id)) {
    driver_.schedule_election(ElectionTrigger::kLeaderLost);
  }
}

void RaftGroup::set_durable_index(LogIndex index) {
  NYALA_CHECK(index <= log_.get_last_index(), "index={} last_index={}", index,
              log_.get_last_index());
  durable_index_ = index;
  if (!is_leader()) return;
  find_progress(server_id_)->match_index = index;
  advance_commit_index();
}

void RaftGroup::restore_commit_index(LogIndex index) {
  NYALA_CHECK(index <= durable_index_, "index={} durable_index={}", index, durable_index_);
  commit_index_ = std::max(commit_index_, index);
}

void RaftGroup::request_leadership(uint64_t load_permille) {
  if (leader_id_ && !is_leader() && can_lead())
    send_in_term(leader_id_, {.kind = kTransferQuery, .round = load_permille});
}

void RaftGroup::discard_through(LogIndex index) {
  NYALA_CHECK(index <= commit_index_, "index={} commit_index={}", index, commit_index_);
  log_.discard_through(index);
  driver_.persist_state();
}

void RaftGroup::abandon_data() {
  has_data_ = false;
  if (is_leader() || !leader_id_) {
    become_follower();
  } else {
    send_in_term(leader_id_, {.kind = kCopyNeeded});
  }
}

void RaftGroup::end_log_transfer() {
  if (std::exchange(is_handing_over_log_, false) && (is_leader() || !leader_id_)) become_follower();
}

void RaftGroup::replace_log(RaftLog log, bool has_data) {
  end_log_transfer();
  if (has_data_) abandon_data();
  hard_state_.min_candidate_entry_id = get_voting_position();
  hard_state_.committed_configuration_index = {};
  log_ = std::move(log);
  has_data_ = has_data;
  commit_index_ = durable_index_ = log_.get_last_index();
  if (log_.get_base().term > get_term()) {
    advance_term(log_.get_base().term);
  } else {
    driver_.persist_state();
  }
  // The base is committed, so it matches the log of every leader from its term on.
  matched_index_ = commit_index_;
  acknowledged_index_ = {};
  is_ack_requested_ = true;
}

}  // namespace nyala
