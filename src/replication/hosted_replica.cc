// The data path and the periodic work of a replica.
#include "replication/hosted_replica.h"

#include <algorithm>

#include "common/limits.h"
#include "raft/recovery_epoch.h"

namespace nyala {
namespace {

/// A frame holds one entry of this size and a few megabytes of others.
constexpr size_t kMaxEntryBytes = kMaxMessageBytes / 2;
/// A connection that is only reset is back sooner, and then costs no election.
constexpr size_t kMaxQuorumlessTicks = 2;
constexpr size_t kMaxTransferTicks = kTicksPerFailureTimeout / 2;
constexpr uint64_t kTicksPerCopyOffer = kTicksPerFailureTimeout / 2;
/// A transfer that fails blocks writes meanwhile, so attempts are this far apart.
constexpr uint64_t kTicksPerTransferAttempt = 3 * kTicksPerFailureTimeout;
/// A server above its capacity relieves another only while that stays fuller by this much.
constexpr uint64_t kMinReliefPermille = 100;
/// When a new leader with an apply backlog offers its leadership before that interval has passed.
constexpr std::array<size_t, 3> kEarlyOfferTicks{3, 6, 12};
constexpr size_t kMaxBlockedTicks = 4 * kTicksPerFailureTimeout;
/// An election that has just begun is expected to end within this part of the failure timeout.
constexpr int kExpectationDivisor = 40;
/// A transfer waits for its former leader three times.
constexpr int kSlowExpectationDivisor = 8;
/// Followers keep their recent entries while less than this fraction of the log cache is used.
constexpr size_t kFollowerCacheDivisor = 4;
/// A follower applies when this much has accumulated, and at these intervals.
constexpr size_t kApplyBatchBytes = 32 << 10;
constexpr uint64_t kTicksPerApply = 3;
/// On a full disk, this much of the WAL is kept for votes, deletions and appends of up to
/// kMaxReservedAppendBytes, such as a new leader's first entry.
constexpr uint64_t kReservedWalBytes = 32 << 10;
constexpr size_t kMaxReservedAppendBytes = 1 << 10;
/// ProposalClass::kSchemaChange leaves this fraction of the WAL's reserve.
constexpr uint64_t kSchemaChangeReserveDivisor = 4;

/// A peer reports the congestion from one large entry only after the read of the next has begun.
/// Returns false if that entry must be read again later. At least one is admitted per second.
bool admit_fetched_entry(HostContext& context, ServerId target, const LogEntry& entry) {
  if (entry.payload.get_size() <= 4 * context.options.max_peer_queue_bytes) return true;
  const MonotonicTime now = context.loop.get_monotonic_time();
  if (context.large_send_time && now < *context.large_send_time + std::chrono::seconds(1) &&
      !context.transport->has_send_capacity(target)) {
    return false;
  }
  context.large_send_time = now;
  return true;
}

RaftOptions choose_raft_options(HostContext& context) {
  const uint64_t nonce = context.environment.get_random().draw_uint64();
  if (!context.environment.should_inject_fault("replication.small_appends")) {
    return {.max_append_bytes = context.options.max_peer_queue_bytes / 4,
            .max_unacknowledged_bytes = 2 * context.options.max_peer_queue_bytes,
            .state_request_nonce = nonce};
  }
  return {.max_append_bytes = 1,
          .max_unacknowledged_bytes = 256,
          .max_deferred_bytes = 512,
          .state_request_nonce = nonce};
}

}  // namespace

HostedReplica::HostedReplica(HostContext& context, CopyTarget& copy_target,
                             RecoveredReplica recovered)
    : context_(context),
      copy_target_(copy_target),
      tablet_id_(recovered.record.tablet_id),
      directory_id_(recovered.record.directory_id),
      record_position_(recovered.record_position),
      store_(context, tablet_id_, recovered.record.base.index,
             std::move(recovered.entry_positions)),
      group_(*this, context.options.server_id, recovered.record.hard_state,
             std::move(recovered.log), recovered.record.state == StoredState::kPresent,
             choose_raft_options(context)),
      election_timer_(context, tablet_id_, group_, [this] { start_campaign(); }),
      phase_(recovered.record.state) {
  group_.set_may_campaign(false);
  // A copy may have been in progress before a restart.
  if (group_.has_data()) retain_log({});
}

bool HostedReplica::is_referenced() const {
  return !operations_.is_empty() || is_copying_ || callback_token_.use_count() > 1 || is_queued();
}

ServerId HostedReplica::get_expected_leader() const {
  const bool is_pending =
      (get_term() < expected_term_ || (get_term() == expected_term_ && !has_leader())) &&
      context_.loop.get_monotonic_time() < expectation_end_time_;
  return is_pending ? expected_leader_id_ : ServerId{};
}

bool HostedReplica::has_slow_leader() const {
  return context_.transport->get_condition(group_.get_leader_id()) >
         context_.transport->get_own_condition();
}

void HostedReplica::expect_leader(ServerId server_id, Term term) {
  expected_leader_id_ = server_id;
  expected_term_ = term;
  expectation_end_time_ = context_.loop.get_monotonic_time() +
                          context_.options.failure_timeout /
                              (has_slow_leader() ? kSlowExpectationDivisor : kExpectationDivisor);
}

LeaderHint HostedReplica::get_leader_hint() const {
  ServerId leader_id = is_leader() && group_.get_transfer_target() ? group_.get_transfer_target()
                                                                   : group_.get_leader_id();
  if (!leader_id && !is_about_to_lead()) leader_id = get_expected_leader();
  return {leader_id,
          leader_id == context_.options.server_id ? context_.options.address
                                                  : context_.transport->get_peer_address(leader_id),
          get_term()};
}

LeaderHint HostedReplica::choose_former_peer() {
  if (!phase_.is_in<phase::Tombstone>() || former_peers_.empty()) return {};
  std::ranges::rotate(former_peers_, former_peers_.begin() + 1);
  return {former_peers_.back().server_id, former_peers_.back().address};
}

ReplicaStatus HostedReplica::get_status() const {
  ReplicaStatus status{
      .tablet_id = tablet_id_,
      .state = get_state(),
      .term = get_term(),
      .is_leader = is_leader() && group_.has_data(),
      .leader_id = group_.get_leader_id(),
      .last_index = group_.get_log().get_last_index(),
      .last_term = group_.get_log().get_last_id().term,
      .commit_index = group_.get_commit_index(),
      .applied_index = get_applier() ? get_applier()->get_applied_index() : LogIndex{},
      .is_waiting = group_.is_waiting(),
      .awaits_down_member = group_.awaits_down_member(),
      .is_catching_up = is_catching_up()};
  if (group_.has_data()) {
    status.configuration = group_.get_log().get_configuration_at(status.commit_index);
    status.has_pending_configuration = group_.get_configuration().index > status.commit_index;
  }
  if (!status.is_leader) return status;
  for (const Progress& progress : group_.get_progress()) {
    status.progress.push_back(
        {progress.server_id, progress.match_index, group_.is_caught_up(progress)});
  }
  return status;
}

const Configuration* HostedReplica::find_voter_configuration() const {
  const Configuration& configuration = group_.get_configuration();
  const bool may_have_forgotten_entries =
      !group_.has_data() || group_.is_unverified() ||
      group_.get_log().get_last_id() < group_.get_hard_state().min_candidate_entry_id;
  const bool is_voter = configuration.has_voter(context_.options.server_id);
  return is_voter && !may_have_forgotten_entries ? &configuration : nullptr;
}

bool HostedReplica::has_free_disk_space(uint64_t size_bytes) const {
  const Configuration& configuration = group_.get_configuration();
  const size_t count = std::ranges::count_if(configuration.members, [&](const Member& member) {
    return member.is_voter &&
           context_.transport->get_free_disk_bytes(member.server_id) >= size_bytes;
  });
  return 2 * count > configuration.count_voters();
}

bool HostedReplica::may_lead() const {
  return context_.options.may_lead({tablet_id_, group_.get_configuration().count_voters(),
                                    get_term(), group_.get_log().get_last_id().term});
}

Result<void> HostedReplica::check_leadership() const {
  if (is_running() && is_leader() && !group_.get_transfer_target()) return {};
  return make_error(ErrorCode::kNotLeader, "this replica of tablet_id={} does not lead: term={}",
                    tablet_id_, get_term());
}

Result<void> HostedReplica::check_proposal_capacity(ProposalClass proposal_class,
                                                    size_t size_bytes) const {
  if (proposal_class == ProposalClass::kReserved) return {};
  if (context_.is_disk_full() || needs_full_voters()) {
    const auto is_reserve_low = [&](const Progress& progress) {
      return context_.transport->is_wal_reserve_low(progress.server_id);
    };
    if (proposal_class == ProposalClass::kSchemaChange &&
        context_.wal->has_reserve_after(size_bytes, kSchemaChangeReserveDivisor)) {
      return {};
    }
    if (proposal_class == ProposalClass::kIgnoresBacklog &&
        context_.wal->has_reserve_after(size_bytes) &&
        std::ranges::none_of(group_.get_progress(), is_reserve_low)) {
      return {};
    }
    return make_error(ErrorCode::kDiskFull,
                      "the disk of server={} or of the followers of tablet_id={} is full",
                      context_.options.address, tablet_id_);
  }
  RETURN_IF_ERROR(context_.wal->request_space(size_bytes + kReservedWalBytes));
  if (proposal_class != ProposalClass::kNormal) return {};
  return get_applier()->check_proposal_capacity();
}

Result<LogPosition> HostedReplica::propose_entry(SharedBytes payload, CompletionCallback on_done,
                                                 ProposalClass proposal_class) {
  RETURN_IF_ERROR(check_leadership());
  const size_t size_bytes = payload.get_size();
  if (size_bytes > kMaxEntryBytes) {
    return make_error(ErrorCode::kLimitExceeded, "log entry has {} bytes; the limit is {}",
                      size_bytes, kMaxEntryBytes);
  }
  if (Result<void> capacity = check_proposal_capacity(proposal_class, size_bytes); !capacity) {
    // No lease can be renewed meanwhile, so this time is excluded from their age as a step is.
    if (capacity.error().code == ErrorCode::kDiskFull &&
        proposal_class == ProposalClass::kIgnoresBacklog) {
      clock_step_count_ = UINT64_MAX;
    }
    return std::unexpected(std::move(capacity).error());
  }
  context_.raise_entry_timestamp_floor(
      add_duration(context_.clock->peek_timestamp(), -context_.options.max_entry_timestamp_lag));
  if (const uint64_t step_count = context_.clock->get_step_count();
      std::exchange(clock_step_count_, step_count) != step_count) [[unlikely]] {
    group_.append_no_op();
  }
  const LogPosition position = group_.append_command(std::move(payload));
  get_applier()->add_proposal(position.index, sizeof(LogEntry) + size_bytes, std::move(on_done));
  context_.schedule_worker(*this);
  return position;
}

// Only the clock is known to be above the entries and closed timestamps of earlier leaders. The
// later entries of a term stay as low as they may, which is usually within a tick that is issued
// already.
Timestamp HostedReplica::issue_timestamp() {
  ServerClock& clock = *context_.clock;
  if (std::exchange(last_entry_term_, get_term()) != get_term()) {
    last_entry_timestamp_ = clock.issue_timestamp();
  } else {
    last_entry_timestamp_ = get_next_entry_timestamp();
    clock.observe_timestamp(last_entry_timestamp_);
    clock.extend_clock_upper_bound();
  }
  context_.max_entry_timestamp = std::max(context_.max_entry_timestamp, last_entry_timestamp_);
  return last_entry_timestamp_;
}

void HostedReplica::change_configuration(const ConfigurationChange& change,
                                         CompletionCallback on_done) {
  ConfigurationChange logged_change = change;
  for (const Member& member : group_.get_configuration().members) {
    logged_change.disk_generations.push_back(
        context_.options.get_member_disk_generation(member.server_id));
  }
  const Result<LogIndex> index =
      check_leadership().and_then([&] { return group_.change_configuration(logged_change); });
  context_.schedule_worker(*this);
  if (index) return get_applier()->add_proposal(*index, 0, std::move(on_done));
  context_.defer_error(index.error(), std::move(on_done));
}

void HostedReplica::force_single_voter(LogIndex expected_index, uint64_t min_recovery_epoch,
                                       CompletionCallback on_done) {
  const LogIndex actual_index = get_status().configuration.index;
  if (actual_index != expected_index || group_.get_leader_id()) {
    return context_.defer_error(
        make_error(ErrorCode::kConflict,
                   "tablet_id={} has a leader or another configuration: leader_id={} "
                   "expected_index={} actual_index={}",
                   tablet_id_, group_.get_leader_id(), expected_index, actual_index)
            .error(),
        std::move(on_done));
  }
  get_applier()->add_proposal(
      group_.force_single_voter(context_.options.address, min_recovery_epoch), 0,
      std::move(on_done));
  context_.schedule_worker(*this);
}

Result<void> HostedReplica::transfer_leadership(ServerId target) {
  RETURN_IF_ERROR(check_leadership());
  context_.schedule_worker(*this);
  return group_.start_transfer(target);
}

void HostedReplica::report_applied(LogIndex index) {
  if (get_applier()) get_applier()->report_applied(index);
}

void HostedReplica::set_urgent(bool is_urgent) {
  urgent_commit_index_ = is_urgent ? std::optional(LogIndex{}) : std::nullopt;
  context_.schedule_worker(*this);
}

void HostedReplica::suspend_delivery(LogIndex last_kept_index, Timestamp last_kept_timestamp) {
  if (get_applier()) get_applier()->suspend_delivery(last_kept_index, last_kept_timestamp);
}

void HostedReplica::resume_delivery() {
  if (get_applier()) get_applier()->resume_delivery();
}

bool HostedReplica::fetch_committed_entries(LogIndex first_index, LogStore::FetchCallback on_done) {
  const LogIndex last_index = std::min(group_.get_commit_index(), group_.get_durable_index());
  if (!is_running() || first_index > last_index) return false;
  store_.fetch_entries(first_index, last_index, std::move(on_done));
  return true;
}

bool HostedReplica::admit_append(ServerId sender, const RaftMessage& append) {
  if (append.term != get_term()) return true;
  size_t size_bytes = 0;
  for (const LogEntry& entry : append.entries) size_bytes += get_charged_bytes(entry);
  // A later append would be rejected, and the leader would send the dropped one again at once.
  const bool follows_gap = dropped_append_ && dropped_append_->term == append.term;
  if (!follows_gap && (size_bytes <= kMaxReservedAppendBytes ||
                       (context_.wal->is_disk_full() &&
                        context_.wal->has_reserve_after(size_bytes, kSchemaChangeReserveDivisor)) ||
                       context_.wal->request_space(size_bytes + kReservedWalBytes))) {
    return true;
  }
  dropped_append_ = {
      sender, append.term, {append.entries.back().term, append.entries.back().index}};
  return false;
}

void HostedReplica::track_catch_up(const RaftMessage& append) {
  const LogIndex last_index = group_.get_log().get_last_index();
  if (append.id.index > last_index ||
      (catch_up_target_.index && append.index > last_index + kMaxCaughtUpLagEntries)) {
    catch_up_target_ = {append.term, append.index};
  } else if (!is_catching_up()) {
    catch_up_target_ = {};
  }
}

bool HostedReplica::is_catching_up() const {
  return is_copying_ || (catch_up_target_.term == get_term() &&
                         catch_up_target_.index > group_.get_log().get_last_index());
}

void HostedReplica::handle_message(ServerId sender, const RaftMessage& message) {
  if (phase_.is_in<phase::Dropped>()) return;
  // A recovered group can be at a lower index than the one that has removed this replica.
  if (get_recovery_epoch(message.term) > get_recovery_epoch(get_term())) membership_index_ = {};
  if (!message.entries.empty() && !admit_append(sender, message)) return;
  if (message.kind == MessageKind::kTransferQuery && message.round != 0 &&
      !accept_relief(message.round)) {
    return;
  }
  context_.are_members_changed |= message.kind == MessageKind::kStateResponse;
  group_.handle_message(sender, message);
  context_.schedule_worker(*this);
  if (message.kind == MessageKind::kAppend && message.term == get_term()) track_catch_up(message);
  if (group_.is_unverified()) return;
  switch (message.kind) {
    case MessageKind::kCopyOffer:
      if (message.term == get_term()) handle_copy_offer(sender, message);
      return;
    case MessageKind::kVoteRequest:
      if (message.term == get_term() && expected_term_ < message.term) {
        expect_leader(sender, message.term);
      }
      return;
    case MessageKind::kRetainLog:
      return retain_log(message.index);
    case MessageKind::kTransferQuery:
      if (message.term == get_term() && sender == group_.get_leader_id()) {
        handle_leadership_offer(message.index);
      }
      return;
    case MessageKind::kCloseRequest:
    case MessageKind::kCloseGrant:
    case MessageKind::kCloseRejection:
      if (get_read_waiters()) get_read_waiters()->handle_message(sender, message);
      return;
    default:
      return;
  }
}

void HostedReplica::handle_peer_down(ServerId server_id) {
  if (is_leader() || group_.get_leader_id() == server_id) context_.schedule_worker(*this);
  if (group_.get_leader_id() == server_id) {
    // The clients' backlog goes to the winner of the election before a successor takes over.
    next_transfer_tick_ = context_.tick_count + kTicksPerFailureTimeout;
  }
  group_.handle_peer_down(server_id);
}

void HostedReplica::handle_peer_up(ServerId server_id) {
  if (group_.get_configuration().find_member(server_id) == nullptr) return;
  group_.handle_peer_up(server_id);
  context_.schedule_worker(*this);
}

void HostedReplica::update_durable_index() {
  const LogIndex durable_index = store_.get_durable_index();
  if (durable_index != group_.get_durable_index()) group_.set_durable_index(durable_index);
  if (durable_index < group_.get_log().get_last_index()) context_.schedule_after_sync(*this);
}

// Nothing waits for a follower's apply, so it applies several entries together: the first one
// takes the cache misses of the tablet's state for all of them.
bool HostedReplica::is_apply_due() const {
  return is_leader() || is_apply_tick_ || urgent_commit_index_ || !group_.get_leader_id() ||
         !get_applier()->is_idle() || get_read_waiters()->has_waiters() || has_apply_batch();
}

bool HostedReplica::has_apply_batch() const {
  const RaftLog& log = group_.get_log();
  if (log.get_cached_bytes() < kApplyBatchBytes) return false;
  const LogIndex first_index =
      std::max(get_applier()->get_delivered_index() + 1, log.get_first_cached_index());
  size_t size_bytes = 0;
  take_entries(log.get_cached_entries(first_index), kApplyBatchBytes, size_bytes);
  return size_bytes >= kApplyBatchBytes;
}

void HostedReplica::process_work() {
  if (group_.get_durable_index() < group_.get_log().get_last_index()) update_durable_index();
  if (is_running() && is_apply_due()) get_applier()->process_entries();
  is_apply_tick_ = false;
  if (urgent_commit_index_ && is_leader() &&
      std::exchange(*urgent_commit_index_, get_commit_index()) != get_commit_index()) {
    for (const Progress& progress : group_.get_progress()) {
      if (progress.server_id != context_.options.server_id &&
          progress.mode == Progress::Mode::kReplicating) {
        group_.send_commit_index(progress.server_id);
      }
    }
  }
  group_.flush_messages();
  if (is_leader() && group_.awaits_chosen_followers()) context_.schedule_hedge(*this);
  if (is_running()) get_read_waiters()->process_waiters();
  election_timer_.cancel_if_led();
  evict_entries();
  report_status_change();
}

void HostedReplica::handle_hedge_timeout() {
  if (!is_leader() || !group_.awaits_chosen_followers()) return;
  group_.hedge_majority();
  context_.schedule_hedge(*this);
}

void HostedReplica::evict_entries() {
  const ReplicaHostOptions& options = context_.options;
  const RaftLog& log = group_.get_log();
  LogIndex index = get_applier() ? get_applier()->get_delivered_index() : log.get_last_index();
  const bool is_suspended = get_applier() && get_applier()->is_suspended();
  if (context_.cached_bytes >
      options.log_cache_bytes + (is_suspended ? 0 : options.max_unapplied_bytes)) {
    index = log.get_last_index();
  } else if (is_leader() && context_.cached_bytes <= options.log_cache_bytes) {
    for (const Progress& progress : group_.get_progress()) {
      if (progress.next_index <= index && progress.server_id != options.server_id &&
          progress.mode == Progress::Mode::kReplicating && is_peer_up(progress.server_id)) {
        index = progress.next_index - 1;
      }
    }
  } else if (context_.cached_bytes <= options.log_cache_bytes / kFollowerCacheDivisor) {
    // After a takeover, the deferred follower needs the entries since its leader's last tick.
    index = std::min(index, tick_indexes_.back());
  }
  group_.evict_through(index);
  context_.cached_bytes += log.get_cached_bytes() - accounted_cached_bytes_;
  accounted_cached_bytes_ = log.get_cached_bytes();
}

void HostedReplica::report_status_change() {
  if (std::exchange(reported_leader_epoch_, group_.get_leader_epoch()) ==
          group_.get_leader_epoch() &&
      is_membership_settled_ && get_state() == reported_status_.state &&
      is_catching_up() == reported_status_.is_catching_up && !reported_status_.is_log_empty &&
      is_leader() == reported_status_.is_leader_with_commit) {
    return;
  }
  const auto is_caught_up_learner = [&](const Progress& progress) {
    return !progress.is_voter && group_.is_caught_up(progress);
  };
  const StatusSummary status{
      get_state(),
      get_term(),
      group_.get_leader_id(),
      group_.get_log().get_configuration_at(group_.get_commit_index()).index,
      group_.get_configuration().index,
      is_leader() && std::ranges::any_of(group_.get_progress(), is_caught_up_learner),
      group_.is_waiting(),
      is_catching_up(),
      !group_.get_log().get_last_index(),
      is_leader() && group_.get_commit_index()};
  is_membership_settled_ =
      !status.is_waiting && !group_.is_unverified() &&
      status.committed_configuration_index == status.latest_configuration_index &&
      std::ranges::all_of(group_.get_configuration().members, &Member::is_voter);
  if (status == reported_status_) return;
  const StatusSummary previous = std::exchange(reported_status_, status);
  if (status.leader_id && !is_leader()) previous_leader_id_ = status.leader_id;
  if (status.latest_configuration_index != previous.latest_configuration_index ||
      status.term != previous.term) {
    context_.are_members_changed = true;
  }
  if (is_leader() && (status.term != previous.term || status.leader_id != previous.leader_id)) {
    context_.elections_won.Increment();
  }
  if (context_.options.on_status_change) context_.options.on_status_change(tablet_id_);
}

void HostedReplica::handle_tick() {
  if (auto* failed = phase_.find_phase<phase::Failed>()) {
    if (!group_.has_data()) hand_over_log(*failed);
    reopen_if_due(*failed);
  }
  if (dropped_append_ && !context_.wal->is_disk_full()) {
    // The rejection of this probe has the leader send the entries again.
    const DroppedAppend dropped = *std::exchange(dropped_append_, std::nullopt);
    if (dropped.term == get_term() && dropped.sender == group_.get_leader_id()) {
      handle_message(dropped.sender,
                     {.kind = MessageKind::kAppend, .term = dropped.term, .id = dropped.last_id});
    }
  }
  if (get_read_waiters() && get_read_waiters()->has_waiters()) get_read_waiters()->handle_tick();
  if (group_.is_unverified()) handle_verification_tick();
  tick_indexes_ = {group_.get_log().get_last_index(), tick_indexes_.front()};
  if (is_leader()) {
    handle_leader_tick();
  } else {
    if (accounted_cached_bytes_ != 0) evict_entries();
    quorumless_tick_count_ = transfer_tick_count_ = backlog_tick_count_ = 0;
    is_apply_tick_ = (context_.tick_count + tablet_id_.value) % kTicksPerApply == 0 &&
                     is_running() &&
                     get_applier()->get_delivered_index() < group_.get_commit_index();
    if (is_apply_tick_) context_.schedule_worker(*this);
  }
}

void HostedReplica::handle_leader_tick() {
  quorumless_tick_count_ = group_.has_quorum() ? 0 : quorumless_tick_count_ + 1;
  const bool yields_leadership =
      context_.transport->get_own_condition() == ServerCondition::kStalled &&
      context_.tick_count >= next_transfer_tick_ && has_fast_majority();
  if (yields_leadership) next_transfer_tick_ = context_.tick_count + kTicksPerTransferAttempt;
  const bool is_blocked = is_blocked_by_full_voters();
  if (is_blocked) next_campaign_tick_ = context_.tick_count + kMaxBlockedTicks;
  if (quorumless_tick_count_ >= kMaxQuorumlessTicks || yields_leadership || is_blocked ||
      !may_lead()) {
    group_.step_down();
    return context_.schedule_worker(*this);
  }
  transfer_tick_count_ = group_.get_transfer_target() ? transfer_tick_count_ + 1 : 0;
  if (transfer_tick_count_ > kMaxTransferTicks) {
    group_.abort_transfer();
    transfer_tick_count_ = 0;
  }
  if (std::exchange(has_withheld_entries_, false)) context_.schedule_worker(*this);
  choose_quorum();
  group_.send_commit_index();
  if (context_.tick_count % kTicksPerCopyOffer == 0) group_.send_copy_offers();
  offer_leadership_if_lagging();
  transfer_leadership_if_impaired();
}

void HostedReplica::transfer_leadership_if_impaired() {
  const bool is_disk_full = context_.is_disk_full();
  if (!is_disk_full && !context_.is_isolated_from_masters) return;
  if (context_.tick_count < next_transfer_tick_) return;
  next_transfer_tick_ = context_.tick_count + kTicksPerTransferAttempt;
  for (const Progress& progress : group_.get_progress()) {
    if (!context_.transport->is_peer_disk_full(progress.server_id) &&
        (is_disk_full || context_.transport->has_master_contact(progress.server_id)) &&
        transfer_leadership(progress.server_id)) {
      return;
    }
  }
}

void HostedReplica::offer_leadership_if_lagging() {
  const LogIndex term_start_index = group_.get_term_start_index();
  const bool is_lagging = is_running() && group_.has_committed_in_term() &&
                          get_applier()->get_applied_index() < term_start_index;
  backlog_tick_count_ = is_lagging ? backlog_tick_count_ + 1 : 0;
  if (!is_lagging) return;
  // The previous leader may have left in order to be removed, so it gets no early offer.
  const bool is_early_offer = std::ranges::contains(kEarlyOfferTicks, backlog_tick_count_);
  if (!is_early_offer && backlog_tick_count_ % kTicksPerTransferAttempt != 0) return;
  for (const Progress& progress : group_.get_progress()) {
    if (progress.is_voter && progress.server_id != context_.options.server_id &&
        !(is_early_offer && progress.server_id == previous_leader_id_)) {
      send_message(
          progress.server_id,
          {.kind = MessageKind::kTransferQuery, .term = get_term(), .index = term_start_index});
    }
  }
}

void HostedReplica::handle_leadership_offer(LogIndex term_start_index) {
  // A full, stalled or isolated server would give the leadership up again.
  if (is_running() && get_applier()->get_applied_index() >= term_start_index &&
      !context_.is_disk_full() && !context_.is_isolated_from_masters &&
      context_.transport->get_own_condition() != ServerCondition::kStalled) {
    group_.request_leadership();
  }
}

void HostedReplica::choose_quorum() {
  if (context_.options.hedge_delay == Duration()) return;
  constexpr uint64_t kMaxDelayMs = 1023;
  // All groups that this server leads choose from one order, so that few peers get urgent frames.
  group_.choose_quorum([&](ServerId server_id) {
    const auto tie_breaker = static_cast<uint32_t>(context_.options.server_id - server_id);
    const PeerTransport& transport = *context_.transport;
    const auto delay_ms =
        duration_cast<std::chrono::milliseconds>(transport.get_slow_round_trip(server_id));
    return uint64_t{transport.get_condition(server_id) == ServerCondition::kNormal} << 63 |
           (kMaxDelayMs - std::min<uint64_t>(delay_ms.count(), kMaxDelayMs)) << 53 |
           uint64_t{context_.followed_group_counts[server_id]} << 32 | tie_breaker;
  });
}

bool HostedReplica::has_apply_backlog() const {
  if (!is_running()) return false;
  return get_applier()->is_replaying() || get_applier()->is_suspended() ||
         (get_applier()->get_applied_index() < get_applier()->get_delivered_index() &&
          add_duration(get_applier()->get_applied_timestamp(), context_.options.failure_timeout) <
              context_.clock->get_last_timestamp());
}

bool HostedReplica::is_first_with_capacity() const {
  const Configuration& configuration = group_.get_configuration();
  return std::ranges::none_of(configuration.members, [&](const Member& member) {
    const ServerId voter = member.server_id;
    return member.is_voter && is_peer_up(voter) && is_preceded_by(voter) &&
           (voter == configuration.preferred_leader || voter == group_.get_leader_id() ||
            context_.transport->get_leader_load(voter) == LeaderLoad::kNormal);
  });
}

bool HostedReplica::is_ready_to_succeed() const {
  const PeerTransport& transport = *context_.transport;
  const ServerId leader_id = group_.get_leader_id();
  return group_.get_configuration().preferred_leader && !is_leader() && is_running() && leader_id &&
         context_.tick_count >= next_transfer_tick_ &&
         transport.get_own_condition() <= transport.get_condition(leader_id) &&
         !has_apply_backlog() && group_.can_lead() && may_lead();
}

bool HostedReplica::request_leadership(bool has_capacity) {
  const bool is_preferred =
      group_.get_configuration().preferred_leader == context_.options.server_id;
  if (is_leader() || !(has_capacity || (is_preferred && has_slow_leader())) ||
      !is_first_with_capacity() || !is_ready_to_succeed()) {
    return false;
  }
  next_transfer_tick_ = context_.tick_count +
                        (has_slow_leader() ? kTicksPerFailureTimeout : kTicksPerTransferAttempt);
  expect_leader(context_.options.server_id, get_term() + 1);
  group_.request_leadership();
  return true;
}

bool HostedReplica::offer_relief(uint64_t load_permille) {
  const ServerId leader_id = group_.get_leader_id();
  if (!is_peer_up(leader_id) ||
      context_.transport->get_leader_load(leader_id) != LeaderLoad::kExcessive ||
      !is_ready_to_succeed()) {
    return false;
  }
  expect_leader(context_.options.server_id, get_term() + 1);
  group_.request_leadership(load_permille);
  return true;
}

bool HostedReplica::accept_relief(uint64_t load_permille) {
  size_t& excess_count = context_.excess_leader_count;
  if (excess_count == 0 || !check_leadership()) return false;
  const uint64_t remaining_permille = 1000 + 1000 * (excess_count - 1) / context_.leader_capacity;
  if (load_permille > 1000 && load_permille > remaining_permille - kMinReliefPermille) return false;
  --excess_count;
  return true;
}

bool HostedReplica::may_take_over() const {
  const uint64_t tick_count = context_.tick_count;
  return is_running() && group_.can_lead() && may_lead() && !has_apply_backlog() &&
         !is_catching_up() && context_.stable_tick_count > 0 && tick_count >= next_campaign_tick_ &&
         std::max(takeover_debt_tick_, tick_count) - tick_count <
             context_.options.max_takeover_burst * kTicksPerFailureTimeout;
}

bool HostedReplica::take_over_leadership() {
  if (!may_take_over()) return false;
  takeover_debt_tick_ =
      std::max(takeover_debt_tick_, context_.tick_count) + kTicksPerFailureTimeout;
  expect_leader(context_.options.server_id, get_term() + 1);
  group_.start_election();
  context_.schedule_worker(*this);
  return true;
}

bool HostedReplica::resign_leadership() {
  group_.set_may_campaign(false);
  if (!is_leader()) return false;
  std::ignore = transfer_leadership({});
  return std::ranges::any_of(group_.get_progress(), [&](const Progress& progress) {
    return progress.is_voter && is_peer_up(progress.server_id);
  });
}

bool HostedReplica::is_record_durable() const {
  return !record_position_ || *record_position_ < context_.wal->get_durable_position();
}

void HostedReplica::start_campaign() {
  // While the last vote is being synced, a new term would only void an election that is slow.
  if (!is_record_durable() || context_.tick_count < next_campaign_tick_ ||
      !context_.transport->is_started() || !may_lead())
    return;
  // Any other candidate takes the time of a running cluster from the frames that elect it.
  if (group_.get_configuration().count_voters() == 1 && context_.transport->awaits_peer_clock())
    return;
  if (group_.get_configuration().count_voters() == 1 && !context_.clock->is_synchronized() &&
      context_.request_cluster_time && context_.request_cluster_time(tablet_id_)) {
    return;
  }
  group_.start_campaign();
  context_.schedule_worker(*this);
}

void HostedReplica::send_message(ServerId target, const RaftMessage& message) {
  std::optional<WalPosition> awaited_position;
  if (!is_sent_before_sync(message.kind)) {
    awaited_position =
        context_.clock->find_pending_clock_upper_bound(context_.clock->get_last_timestamp());
    if (!is_record_durable()) awaited_position = std::max(awaited_position, record_position_);
  }
  if (!awaited_position) return context_.transport->send_message(target, tablet_id_, message);
  Task send = [this, token = callback_token_, target, message = message,
               configuration = std::string(message.configuration),
               previous_configuration = std::string(message.previous_configuration)]() mutable {
    if (target == context_.options.server_id) return handle_message(target, message);
    // After kCopyNeeded, this would tell the leader that the replica has data again.
    if (message.kind == MessageKind::kAppendAck && !group_.has_data()) return;
    message.configuration = configuration;
    message.previous_configuration = previous_configuration;
    context_.transport->send_message(target, tablet_id_, message);
  };
  context_.run_when_durable(*awaited_position, std::move(send));
}

void HostedReplica::persist_state() {
  is_membership_settled_ = false;
  const RaftLog& log = group_.get_log();
  record_position_ = context_.wal->append_record(
      encode_replica_record({tablet_id_, phase_.get_stored_state(), directory_id_,
                             group_.get_hard_state(), log.get_base(), log.get_last_index(),
                             log.get_configuration_at(log.get_base().index), log.sum_terms()}));
  context_.schedule_flush();
}

void HostedReplica::persist_entry(const LogEntry& entry) {
  if (entry.kind == EntryKind::kCommand)
    context_.options.on_logged_command(entry.payload.get_view());
  if (entry.kind == EntryKind::kConfiguration) is_membership_settled_ = false;
  store_.append_entry(entry);
}

void HostedReplica::fetch_entries(ServerId target, LogIndex first_index) {
  ++context_.peer_fetch_counts[target];
  store_.fetch_entries(first_index, group_.get_log().get_first_cached_index() - 1,
                       [this, token = callback_token_, target,
                        term = get_term()](Result<std::vector<LogEntry>> entries) {
                         --context_.peer_fetch_counts[target];
                         if (!is_leader() || get_term() != term) return;
                         if (!entries) return report_failure(entries.error());
                         if (!admit_fetched_entry(context_, target, entries->back()))
                           entries->clear();
                         group_.send_fetched_entries(target, *entries);
                         context_.schedule_worker(*this);
                       });
}

bool HostedReplica::is_peer_up(ServerId server_id) const {
  return context_.transport->is_peer_up(server_id);
}

bool HostedReplica::needs_full_voters() const {
  if (!context_.transport->has_full_peer() || !group_.has_quorum()) return false;
  const size_t count = std::ranges::count_if(group_.get_progress(), [&](const Progress& progress) {
    const ServerId server_id = progress.server_id;
    return progress.is_voter &&
           (server_id == context_.options.server_id ||
            (is_peer_up(server_id) && progress.mode != Progress::Mode::kCopying &&
             !context_.transport->is_peer_disk_full(server_id)));
  });
  return 2 * count <= group_.get_configuration().count_voters();
}

bool HostedReplica::is_blocked_by_full_voters() {
  const LogIndex commit_index = group_.get_commit_index();
  if (std::exchange(blocked_commit_index_, commit_index) != commit_index) blocked_tick_count_ = 0;
  if (commit_index >= group_.get_durable_index() || !needs_full_voters()) return false;
  // A voter without WAL space cannot vote, and this leader at least serves the older snapshots.
  const size_t up_count =
      std::ranges::count_if(group_.get_progress(), [&](const Progress& progress) {
        return progress.is_voter && is_peer_up(progress.server_id) &&
               !context_.transport->is_wal_reserve_low(progress.server_id);
      });
  return 2 * up_count > group_.get_configuration().count_voters() &&
         ++blocked_tick_count_ % kMaxBlockedTicks == 0;
}

bool HostedReplica::has_majority_without(ServerId server_id) const {
  const size_t count = std::ranges::count_if(group_.get_progress(), [&](const Progress& progress) {
    return progress.is_voter && progress.server_id != server_id &&
           (progress.server_id == context_.options.server_id ||
            (is_peer_up(progress.server_id) && progress.mode == Progress::Mode::kReplicating));
  });
  return 2 * count > group_.get_configuration().count_voters();
}

bool HostedReplica::has_fast_majority() const {
  const Configuration& configuration = group_.get_configuration();
  const size_t count = std::ranges::count_if(group_.get_progress(), [&](const Progress& progress) {
    return progress.is_voter && is_peer_up(progress.server_id) &&
           progress.mode == Progress::Mode::kReplicating &&
           context_.transport->get_condition(progress.server_id) != ServerCondition::kStalled;
  });
  // The masters' group has no preferred leader, and its leader does most of the work.
  return configuration.preferred_leader && 2 * count > configuration.count_voters();
}

bool HostedReplica::can_send_entries(ServerId server_id) {
  // A full server keeps the rest of its WAL for votes and deletions. If it is needed, proposals are
  // rejected, so it gets only the entries that have to commit before reads can continue.
  if (context_.transport->has_full_peer() && context_.transport->is_peer_disk_full(server_id) &&
      !needs_full_voters()) {
    return false;
  }
  if (context_.transport->is_peer_left_behind(server_id) &&
      server_id != group_.get_transfer_target() && has_majority_without(server_id)) {
    has_withheld_entries_ = true;
    return false;
  }
  // Fetched entries are sent without another check of the capacity, so the fetches are limited.
  constexpr size_t kMaxPeerFetchCount = 4;
  const size_t max_fetch_count =
      std::clamp<size_t>(context_.options.max_unapplied_bytes / (2 * context_.recent_fetch_bytes),
                         1, kMaxPeerFetchCount);
  const auto needs_fetch = [&](const Progress& progress) {
    return progress.server_id == server_id &&
           progress.next_index < group_.get_log().get_first_cached_index();
  };
  if (context_.transport->has_send_capacity(server_id) &&
      (std::ranges::none_of(group_.get_progress(), needs_fetch) ||
       context_.peer_fetch_counts[server_id] < max_fetch_count)) {
    return true;
  }
  if (is_peer_up(server_id)) context_.schedule_send_retry(*this);
  return false;
}

void HostedReplica::schedule_election(ElectionTrigger trigger) {
  election_timer_.schedule_election(trigger);
}

void HostedReplica::handle_leadership_loss() {
  // Stalls come in bursts, so a leader that was replaced does not return at once.
  if (!group_.get_transfer_target()) {
    next_transfer_tick_ =
        std::max(next_transfer_tick_, context_.tick_count + kTicksPerFailureTimeout);
  }
  retain_log(get_anchored_index());
  if (get_applier()) get_applier()->abandon_proposals(group_.get_commit_index());
}

}  // namespace nyala
