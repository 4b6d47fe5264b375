#include "replication/log/log_applier.h"

#include <algorithm>
#include <ranges>

#include "common/check.h"

namespace nyala {
namespace {

constexpr size_t kMaxDeliveryBytes = 4 << 20;
/// Above the server's limit, a larger delivery of cached entries needs a replay ticket too.
constexpr size_t kSmallDeliveryBytes = 32 << 10;
/// One replica may replay at a time for this much of ReplicaHostOptions::max_unapplied_bytes,
/// and fewer while the entries are larger.
constexpr size_t kBytesPerReplay = 2 << 20;
constexpr size_t kMinReplayCount = 4;

}  // namespace

LogApplier::LogApplier(HostContext& context, BatchedWorker& owner, Replica& replica,
                       const RaftGroup& group, const LogStore& store, StateMachine& state_machine)
    : context_(context),
      owner_(owner),
      replica_(replica),
      group_(group),
      store_(store),
      state_machine_(state_machine),
      delivered_index_(state_machine.get_flushed_index()),
      applied_index_(delivered_index_) {}

LogApplier::~LogApplier() {
  release_replay_ticket();
  context_.applying_bytes -= applying_bytes_;
  if (!is_suspended_) context_.proposed_bytes -= proposed_bytes_;
}

void LogApplier::process_entries() {
  // A loss of leadership is reported before entries of a later term are delivered.
  report_leadership();
  is_delivering_ = true;
  deliver_committed_entries();
  is_delivering_ = false;
  complete_proposals();
  report_leadership();
}

bool LogApplier::is_replaying() const {
  return delivered_index_ < group_.get_commit_index() &&
         delivered_index_ + 1 < group_.get_log().get_first_cached_index();
}

void LogApplier::deliver_committed_entries() {
  const LogIndex last_index = std::min(group_.get_commit_index(), group_.get_durable_index());
  while (delivered_index_ < last_index && !fetch_lifetime_ && !is_suspended_) {
    if (applying_bytes_ >= get_replica_byte_limit() ||
        (applying_bytes_ > 0 && context_.applying_bytes >= context_.options.max_unapplied_bytes)) {
      break;
    }
    if (is_replaying()) {
      if (admit_replay()) fetch_entries(last_index);
      return;
    }
    size_t size_bytes = 0;
    const std::span<const LogEntry> entries =
        take_entries(group_.get_log()
                         .get_cached_entries(delivered_index_ + 1)
                         .first(last_index - delivered_index_),
                     kMaxDeliveryBytes, size_bytes);
    if (size_bytes > kSmallDeliveryBytes &&
        context_.applying_bytes >= context_.options.max_unapplied_bytes) {
      if (!admit_replay()) return;
      replay_index_ = entries.back().index;
    }
    // The state machine may propose while it applies, which would move the cached entries.
    context_.delivered_entries.assign(entries.begin(), entries.end());
    deliver_entries(context_.delivered_entries, size_bytes);
    context_.delivered_entries.clear();
  }
  // A replica that no longer polls leaves the queue.
  if (!fetch_lifetime_ && !replay_index_) release_replay_ticket();
}

bool LogApplier::admit_replay() {
  std::set<uint64_t>& tickets = context_.replay_tickets;
  const size_t max_bytes =
      std::max(context_.options.max_unapplied_bytes, kMinReplayCount * kBytesPerReplay);
  const size_t max_count =
      std::max<size_t>(max_bytes / std::max(kBytesPerReplay, context_.recent_fetch_bytes), 1);
  // While others wait, a ticket covers one delivery. report_applied schedules the next attempt.
  if (replay_index_) return tickets.size() <= max_count;
  if (replay_ticket_ == 0) {
    replay_ticket_ = tickets.empty() ? 1 : *tickets.rbegin() + 1;
    tickets.insert(replay_ticket_);
  }
  if (std::ranges::contains(tickets | std::views::take(max_count), replay_ticket_)) return true;
  context_.schedule_send_retry(owner_);
  return false;
}

void LogApplier::release_replay_ticket() {
  if (replay_ticket_ != 0) context_.replay_tickets.erase(std::exchange(replay_ticket_, 0));
  replay_index_ = {};
}

void LogApplier::deliver_entries(std::span<const LogEntry> entries, size_t size_bytes) {
  delivered_index_ = entries.back().index;
  deliveries_.push_back({delivered_index_, entries.back().timestamp, size_bytes});
  applying_bytes_ += size_bytes;
  context_.applying_bytes += size_bytes;
  state_machine_.apply_entries(entries);
}

void LogApplier::fetch_entries(LogIndex last_index) {
  fetch_lifetime_.emplace();
  store_.fetch_entries(
      delivered_index_ + 1, std::min(last_index, group_.get_log().get_first_cached_index() - 1),
      fetch_lifetime_->guard_callback([this](Result<std::vector<LogEntry>> entries) {
        if (!entries) return replica_.report_failure(entries.error());
        fetch_lifetime_.reset();
        replay_index_ = entries->back().index;
        context_.schedule_worker(owner_);
        size_t size_bytes = 0;
        for (const LogEntry& entry : *entries) size_bytes += get_charged_bytes(entry);
        report_leadership();
        deliver_entries(*entries, size_bytes);
      }));
}

void LogApplier::report_applied(LogIndex index) {
  NYALA_CHECK(index <= delivered_index_, "index={} delivered_index={}", index, delivered_index_);
  applied_index_ = std::max(applied_index_, index);
  while (!deliveries_.is_empty() && deliveries_.get_front().last_index <= index) {
    applied_timestamp_ = deliveries_.get_front().last_timestamp;
    applying_bytes_ -= deliveries_.get_front().size_bytes;
    context_.applying_bytes -= deliveries_.get_front().size_bytes;
    deliveries_.remove_prefix(1);
  }
  if (!fetch_lifetime_ && replay_index_ && applied_index_ >= replay_index_) release_replay_ticket();
  if (!is_delivering_) context_.schedule_worker(owner_);
}

void LogApplier::suspend_delivery(LogIndex last_kept_index, Timestamp last_kept_timestamp) {
  NYALA_CHECK(
      !is_suspended_ && applied_index_ <= last_kept_index && last_kept_index <= delivered_index_,
      "last_kept_index={} applied_index={} delivered_index={}", last_kept_index, applied_index_,
      delivered_index_);
  is_suspended_ = true;
  fetch_lifetime_.reset();
  release_replay_ticket();
  context_.proposed_bytes -= proposed_bytes_;
  context_.applying_bytes -= std::exchange(applying_bytes_, 0);
  deliveries_.remove_prefix(deliveries_.get_size());
  deliveries_.push_back({last_kept_index, last_kept_timestamp});
  delivered_index_ = last_kept_index;
  report_applied(applied_index_);
}

void LogApplier::resume_delivery() {
  is_suspended_ = false;
  context_.proposed_bytes += proposed_bytes_;
  context_.schedule_worker(owner_);
}

Result<void> LogApplier::check_proposal_capacity() const {
  if (is_suspended_) {
    return make_error(ErrorCode::kResourceExhausted,
                      "tablet {} is checking or executing a large transaction",
                      replica_.get_tablet_id());
  }
  if (proposed_bytes_ < get_replica_byte_limit() &&
      context_.proposed_bytes < context_.options.max_unapplied_bytes) {
    return {};
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "too many proposed bytes are not applied: replica_bytes={} server_bytes={} "
                    "max_unapplied_bytes={}",
                    proposed_bytes_, context_.proposed_bytes, context_.options.max_unapplied_bytes);
}

void LogApplier::add_proposal(LogIndex index, size_t size_bytes, CompletionCallback on_done) {
  proposals_.push_back({index, size_bytes, std::move(on_done)});
  proposed_bytes_ += size_bytes;
  if (!is_suspended_) context_.proposed_bytes += size_bytes;
}

LogApplier::Proposal LogApplier::take_proposal() {
  Proposal proposal = std::move(proposals_.get_front());
  proposals_.remove_prefix(1);
  proposed_bytes_ -= proposal.size_bytes;
  if (!is_suspended_) context_.proposed_bytes -= proposal.size_bytes;
  return proposal;
}

void LogApplier::complete_proposals() {
  while (!proposals_.is_empty() && proposals_.get_front().index <= applied_index_) {
    Proposal proposal = take_proposal();
    if (proposal.on_done) proposal.on_done({});
  }
}

void LogApplier::abandon_proposals(LogIndex index) {
  for (size_t count = proposals_.get_size(); count > 0; --count) {
    Proposal proposal = take_proposal();
    if (proposal.index <= index) {
      add_proposal(proposal.index, proposal.size_bytes, std::move(proposal.on_done));
    } else {
      context_.defer_error(
          {ErrorCode::kOutcomeUnknown,
           fmt::format("the replica stopped leading before it applied index={}", proposal.index)},
          std::move(proposal.on_done));
    }
  }
}

void LogApplier::report_leadership() {
  const bool is_ready = group_.is_leader() && applied_index_ >= group_.get_term_start_index();
  const Term leader_term = is_ready ? group_.get_term() : Term{};
  const Term reported_term = std::exchange(reported_leader_term_, leader_term);
  if (reported_term == leader_term) return;
  if (reported_term) state_machine_.handle_leadership_change(false);
  if (leader_term) state_machine_.handle_leadership_change(true);
}

}  // namespace nyala
