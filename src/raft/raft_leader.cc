// The leader's side: replication, commitment, confirmation rounds, membership and transfers.
#include <algorithm>
#include <array>

#include "common/check.h"
#include "raft/raft_group.h"

namespace nyala {
namespace {

using enum MessageKind;

/// Returns the highest value of `field` that a majority of the voters has reached.
template <class Value>
Value get_majority_value(std::span<const Progress> members, Value Progress::* field) {
  std::array<Value, kMaxMemberCount> descending;
  size_t voter_count = 0;
  for (const Progress& progress : members) {
    if (!progress.is_voter) continue;
    size_t slot = voter_count++;
    for (; slot > 0 && descending[slot - 1] < progress.*field; --slot) {
      descending[slot] = descending[slot - 1];
    }
    descending[slot] = progress.*field;
  }
  return descending[voter_count / 2];
}

void set_mode(Progress& progress, Progress::Mode mode) {
  progress.mode = mode;
  progress.is_deferred = false;
  progress.unacknowledged_bytes = progress.marked_bytes = 0;
  progress.marked_index = {};
}

}  // namespace

void RaftGroup::become_leader() {
  const auto last_ids = std::move(std::get<Candidate>(role_).last_ids);
  role_ = Leader{.first_index = log_.get_last_index() + 1};
  set_leader(server_id_);
  update_members();
  // The members probably match already, and a rejection costs no more than a probe.
  for (Progress& progress : get_leader().progress) progress.mode = Progress::Mode::kReplicating;
  // A voter that the previous leader has deferred gets its missing entries in the first append.
  for (const auto& [voter, last_id] : last_ids) {
    Progress* progress = find_progress(voter);
    if (progress != nullptr && last_id.index && log_.has_entry(last_id)) {
      progress->next_index = last_id.index + 1;
    }
  }
  append_own_entry(EntryKind::kNoOp, {});
}

Progress* RaftGroup::find_progress(ServerId server_id) {
  std::vector<Progress>& members = get_leader().progress;
  const auto progress = std::ranges::find(members, server_id, &Progress::server_id);
  return progress == members.end() ? nullptr : &*progress;
}

void RaftGroup::update_members() {
  std::vector<Progress> members;
  for (const Member& member : get_configuration().members) {
    const Progress* known = find_progress(member.server_id);
    members.push_back(known != nullptr ? *known
                                       : Progress{.server_id = member.server_id,
                                                  .next_index = log_.get_last_index() + 1});
    members.back().is_voter = member.is_voter;
  }
  get_leader().progress = std::move(members);
  find_progress(server_id_)->match_index = durable_index_;
  clear_deferrals();
}

void RaftGroup::clear_deferrals() {
  for (Progress& progress : get_leader().progress) progress.is_deferred = false;
}

void RaftGroup::choose_quorum(const std::function<uint64_t(ServerId)>& get_priority) {
  send_deferred_messages();
  clear_deferrals();
  if (get_transfer_target()) return;
  std::array<Progress*, kMaxMemberCount> storage;
  size_t follower_count = 0;
  for (Progress& progress : get_leader().progress) {
    if (progress.is_voter && progress.server_id != server_id_ && is_caught_up(progress)) {
      storage[follower_count++] = &progress;
    }
  }
  const std::span<Progress*> followers = std::span(storage).first(follower_count);
  std::ranges::sort(followers, std::greater(),
                    [&](const Progress* follower) { return get_priority(follower->server_id); });
  const size_t needed_count = get_configuration().count_voters() / 2;
  if (followers.size() <= needed_count) return;
  for (const Progress* chosen : followers.first(needed_count)) {
    for (const Progress* other : followers.subspan(needed_count)) {
      if (chosen->match_index < other->match_index ||
          chosen->acknowledged_round < other->acknowledged_round) {
        return;
      }
    }
  }
  for (Progress* other : followers.subspan(needed_count)) other->is_deferred = true;
}

bool RaftGroup::awaits_chosen_followers() const {
  return (commit_index_ < log_.get_last_index() || get_confirmed_round() < get_leader().round) &&
         std::ranges::any_of(get_progress(), &Progress::is_deferred);
}

void RaftGroup::hedge_majority() {
  Leader& leader = get_leader();
  if (commit_index_ < leader.awaited_index || get_confirmed_round() < leader.awaited_round) {
    send_deferred_messages();
    clear_deferrals();
  }
  leader.awaited_index = log_.get_last_index();
  leader.awaited_round = leader.round;
}

void RaftGroup::send_deferred_messages() {
  get_leader().deferred_bytes = 0;
  for (Progress& progress : get_leader().progress) {
    if (progress.is_deferred) send_pending_messages(progress);
  }
}

LogPosition RaftGroup::append_own_entry(EntryKind kind, SharedBytes payload) {
  const LogPosition position{get_term(), log_.get_last_index() + 1, driver_.issue_timestamp()};
  LogEntry entry{position.term, position.index, position.timestamp, kind, std::move(payload)};
  get_leader().last_timestamp = position.timestamp;
  get_leader().deferred_bytes += get_charged_bytes(entry);
  driver_.persist_entry(entry);
  log_.append_entry(std::move(entry));
  return position;
}

LogPosition RaftGroup::append_command(SharedBytes payload) {
  return append_own_entry(EntryKind::kCommand, std::move(payload));
}

void RaftGroup::handle_follower_message(Progress& progress, const RaftMessage& message) {
  switch (message.kind) {
    case kAppendAck:
      return handle_append_ack(progress, message.index);
    case kAppendReject:
      return handle_append_reject(progress, message);
    case kHeartbeatAck:
      if (message.round > get_leader().round) return;
      progress.acknowledged_round = std::max(progress.acknowledged_round, message.round);
      progress.promised_time = std::max(progress.promised_time, message.timestamp);
      return;
    case kCopyNeeded:
      progress.match_index = {};
      return set_mode(progress, Progress::Mode::kCopying);
    case kTransferQuery:
      // A member that lags is rejected, and asks again.
      if (!get_transfer_target()) std::ignore = start_transfer(progress.server_id);
      return;
    default:
      return;
  }
}

void RaftGroup::handle_append_ack(Progress& progress, LogIndex index) {
  if (index > log_.get_last_index()) return;
  progress.match_index = std::max(progress.match_index, index);
  if (progress.mode == Progress::Mode::kReplicating) {
    progress.next_index = std::max(progress.next_index, index + 1);
    if (index + 1 == progress.next_index) {
      progress.unacknowledged_bytes = progress.marked_bytes = 0;
    } else if (index >= progress.marked_index) {
      progress.marked_bytes = progress.unacknowledged_bytes -= progress.marked_bytes;
      progress.marked_index = progress.next_index - 1;
    }
  } else if (progress.mode == Progress::Mode::kProbing ? index + 1 >= progress.next_index
                                                       : index >= log_.get_base().index) {
    set_mode(progress, Progress::Mode::kReplicating);
    progress.next_index = index + 1;
  }
  advance_commit_index();
}

void RaftGroup::handle_append_reject(Progress& progress, const RaftMessage& message) {
  const bool is_current = progress.mode == Progress::Mode::kProbing
                              ? message.index + 1 == progress.next_index
                              : progress.mode == Progress::Mode::kReplicating;
  if (!is_current) return;
  const LogIndex previous_index = log_.find_possible_match(message.id);
  // A rebuilt member has fewer entries than it once acknowledged.
  progress.match_index = std::min(progress.match_index, previous_index);
  probe_member(progress, previous_index);
}

void RaftGroup::probe_member(Progress& progress, LogIndex previous_index) {
  if (previous_index < log_.get_base().index) return set_mode(progress, Progress::Mode::kCopying);
  set_mode(progress, Progress::Mode::kProbing);
  progress.next_index = previous_index + 1;
  send_entries(progress, {});
}

void RaftGroup::resynchronize_member(Progress& progress) {
  probe_member(progress, log_.get_last_index());
  progress.sent_round = 0;
  send_pending_messages(progress);
}

void RaftGroup::send_entries(Progress& progress, std::span<const LogEntry> entries) {
  const LogIndex previous_index = progress.next_index - 1;
  entries = take_entries(entries, options_.max_append_bytes, progress.unacknowledged_bytes);
  send_in_term(progress.server_id, {.kind = kAppend,
                                    .id = {log_.get_term(previous_index), previous_index},
                                    .index = commit_index_,
                                    .entries = entries});
  progress.next_index = progress.next_index + entries.size();
  progress.sent_commit_index = std::min(commit_index_, progress.next_index - 1);
}

void RaftGroup::replicate_entries(Progress& progress) {
  while (progress.mode == Progress::Mode::kReplicating && !progress.is_fetching &&
         progress.next_index <= log_.get_last_index() &&
         progress.unacknowledged_bytes < options_.max_unacknowledged_bytes &&
         driver_.can_send_entries(progress.server_id)) {
    if (progress.next_index <= log_.get_base().index) {
      set_mode(progress, Progress::Mode::kCopying);
    } else if (progress.next_index < log_.get_first_cached_index()) {
      progress.is_fetching = true;
      driver_.fetch_entries(progress.server_id, progress.next_index);
    } else {
      send_entries(progress, log_.get_cached_entries(progress.next_index));
    }
  }
}

void RaftGroup::send_fetched_entries(ServerId target, std::span<const LogEntry> entries) {
  Progress* progress = find_progress(target);
  if (progress == nullptr) return;
  progress->is_fetching = false;
  while (progress->mode == Progress::Mode::kReplicating && !entries.empty() &&
         entries.front().index == progress->next_index &&
         progress->next_index > log_.get_base().index) {
    send_entries(*progress, entries);
    entries = entries.subspan(progress->next_index - entries.front().index);
  }
}

void RaftGroup::send_heartbeat(Progress& progress, uint64_t round) {
  send_in_term(
      progress.server_id,
      {.kind = kHeartbeat,
       .index = commit_index_,
       .round = round,
       .timestamp = round != 0 ? get_leader().requested_closed_timestamp_limit : Timestamp{}});
  progress.sent_commit_index = std::min(commit_index_, progress.next_index - 1);
}

void RaftGroup::send_pending_messages(Progress& progress) {
  replicate_entries(progress);
  const uint64_t round = get_leader().round;
  if (progress.is_voter && progress.sent_round < round) {
    progress.sent_round = round;
    if (get_confirmed_round() < round) send_heartbeat(progress, round);
  }
}

void RaftGroup::flush_leader_messages() {
  Leader& leader = get_leader();
  if (std::exchange(leader.is_round_requested, false)) ++leader.round;
  if (leader.deferred_bytes >= options_.max_deferred_bytes) send_deferred_messages();
  for (Progress& progress : leader.progress) {
    if (progress.server_id == server_id_) {
      progress.acknowledged_round = leader.round;
      continue;
    }
    if (!progress.is_deferred) send_pending_messages(progress);
    if (progress.server_id == leader.transfer_target && !leader.has_sent_campaign_now &&
        std::min(progress.match_index, commit_index_) == log_.get_last_index()) {
      leader.has_sent_campaign_now = true;
      send_in_term(progress.server_id, {.kind = kCampaignNow, .index = commit_index_});
    }
  }
}

void RaftGroup::advance_commit_index() {
  Leader& leader = get_leader();
  const LogIndex index = get_majority_value(leader.progress, &Progress::match_index);
  // Replicas are counted only for entries of the current term (section 3.6.2).
  if (index <= commit_index_ || index < leader.first_index) return;
  // A promoted member counts only once its own log shows it as a voter (see finish_verification).
  if (index < get_configuration().index) return;
  commit_index_ = index;
  if (record_committed_configuration()) driver_.persist_state();
}

void RaftGroup::send_commit_index() {
  for (Progress& progress : get_leader().progress) {
    if (progress.server_id != server_id_ && progress.mode == Progress::Mode::kReplicating &&
        progress.sent_commit_index < std::min(commit_index_, progress.next_index - 1)) {
      send_heartbeat(progress, 0);
    }
  }
}

void RaftGroup::send_commit_index(ServerId target) {
  if (Progress* progress = find_progress(target)) {
    replicate_entries(*progress);
    send_heartbeat(*progress, 0);
  }
}

void RaftGroup::send_copy_offers() {
  const auto needs_copy = [&](const Progress& progress) {
    return progress.mode == Progress::Mode::kCopying && driver_.is_peer_up(progress.server_id);
  };
  if (std::ranges::none_of(get_progress(), needs_copy)) return;
  const std::string configuration = encode_configuration(get_configuration());
  for (const Progress& progress : get_progress()) {
    if (needs_copy(progress)) {
      send_in_term(progress.server_id,
                   {.kind = kCopyOffer, .id = log_.get_base(), .configuration = configuration});
    } else if (progress.server_id != server_id_) {
      send_in_term(progress.server_id, {.kind = kRetainLog, .index = log_.get_base().index});
    }
  }
}

uint64_t RaftGroup::request_round() {
  get_leader().is_round_requested = true;
  return get_leader().round + 1;
}

uint64_t RaftGroup::get_confirmed_round() const {
  if (!has_committed_in_term()) return 0;
  return get_majority_value(get_progress(), &Progress::acknowledged_round);
}

void RaftGroup::request_closed_timestamp_limit(Timestamp timestamp) {
  Leader& leader = get_leader();
  leader.requested_closed_timestamp_limit =
      std::max(leader.requested_closed_timestamp_limit, timestamp);
  greatest_closed_timestamp_limit_ = std::max(greatest_closed_timestamp_limit_, timestamp);
  find_progress(server_id_)->promised_time = leader.requested_closed_timestamp_limit;
  request_round();
}

Timestamp RaftGroup::get_promised_time() const {
  if (!has_committed_in_term()) return {};
  return get_majority_value(get_progress(), &Progress::promised_time);
}

LogIndex RaftGroup::find_closing_index(Timestamp timestamp) const {
  const LogIndex first_index = std::max(commit_index_ + 1, log_.get_first_cached_index());
  const std::span<const LogEntry> entries = log_.get_cached_entries(first_index);
  const auto above = std::ranges::upper_bound(entries, timestamp, {}, &LogEntry::timestamp);
  return first_index - 1 + static_cast<uint64_t>(above - entries.begin());
}

bool RaftGroup::is_caught_up(const Progress& progress) const {
  if (progress.server_id == server_id_) return true;
  return progress.mode == Progress::Mode::kReplicating && driver_.is_peer_up(progress.server_id) &&
         progress.match_index >= get_term_start_index() &&
         progress.match_index + kMaxCaughtUpLagEntries >= commit_index_ &&
         (progress.is_deferred || progress.next_index > commit_index_);
}

bool RaftGroup::is_majority_up(const Configuration& configuration) const {
  const size_t up_count = std::ranges::count_if(configuration.members, [&](const Member& member) {
    return member.is_voter &&
           (member.server_id == server_id_ || driver_.is_peer_up(member.server_id));
  });
  return 2 * up_count > configuration.count_voters();
}

Result<LogIndex> RaftGroup::change_configuration(const ConfigurationChange& change) {
  using enum ConfigurationChange::Kind;
  if (!has_committed_in_term() || get_configuration().index > commit_index_ ||
      get_transfer_target()) {
    return make_error(ErrorCode::kUnavailable,
                      "an election, a transfer or another change is not complete: "
                      "commit_index={} term_start_index={} configuration_index={}",
                      commit_index_, get_term_start_index(), get_configuration().index);
  }
  ASSIGN_OR_RETURN(Configuration changed, apply_configuration_change(get_configuration(), change));
  if (change.kind == kRemoveMember && change.server_id == server_id_) {
    RETURN_IF_ERROR(start_transfer({}));
    return make_error(ErrorCode::kNotLeader, "leadership is being transferred: target={}",
                      get_transfer_target());
  }
  if (change.kind == kPromoteLearner && !is_caught_up(*find_progress(change.server_id))) {
    return make_error(ErrorCode::kReplicaLagging, "learner is not caught up: server_id={}",
                      change.server_id);
  }
  if (!is_majority_up(changed)) {
    return make_error(ErrorCode::kUnavailable,
                      "the new voters have no reachable majority: voter_count={}",
                      changed.count_voters());
  }
  changed.index = log_.get_last_index() + 1;
  append_own_entry(EntryKind::kConfiguration, SharedBytes(encode_configuration(changed)));
  update_members();
  if (change.kind == kAddLearner) resynchronize_member(*find_progress(change.server_id));
  // The new majority may lack members that acknowledged the last round, or never got it.
  if (get_confirmed_round() < get_leader().round) request_round();
  advance_commit_index();
  return changed.index;
}

Result<void> RaftGroup::start_transfer(ServerId target) {
  const auto get_rank = [&](const Progress& progress) {
    return std::pair(progress.server_id == get_configuration().preferred_leader,
                     progress.match_index);
  };
  const Progress* best = nullptr;
  for (const Progress& progress : get_progress()) {
    if (progress.server_id != server_id_ && progress.is_voter && is_caught_up(progress) &&
        (!target || progress.server_id == target) &&
        (best == nullptr || get_rank(progress) > get_rank(*best))) {
      best = &progress;
    }
  }
  if (best == nullptr) {
    return make_error(ErrorCode::kReplicaLagging,
                      "no other voter is caught up and matches target={}", target);
  }
  get_leader().transfer_target = best->server_id;
  get_leader().has_sent_campaign_now = false;
  clear_deferrals();
  return {};
}

}  // namespace nyala
