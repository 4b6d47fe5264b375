#include "tserver/transaction/transaction_resolver.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <ranges>

#include "tserver/timestamp/catalog_command.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kPollInterval = 20ms;
/// Replaces it while a tablet has only prepares that are too recent to be due.
constexpr Duration kSampleInterval = 50ms;
/// The home usually finishes within this time, which spares it a request from each participant.
constexpr Duration kHomeHeadStart = 250ms;
/// A coordinator's next attempt ends the earlier commit without a message. This is the wait for it.
constexpr Duration kForgetDelay = kRetryWindow / 2;
/// Replaces kCoordinatorTimeout during a dry run, which the next attempt repeats. It grows with the
/// attempts, so that a coordinator with a lossy link still commits.
constexpr Duration kDryRunTimeout = 2s;
constexpr uint64_t kMaxDryRunTimeoutFactor = 4;
/// kCoordinatorTimeout grows likewise for a prepared attempt that is slow enough to send pings,
/// because it may wait for the dry run of another participant.
constexpr uint64_t kMaxPreparedTimeoutFactor = 10;
constexpr Duration kCommitPollInterval = 2s;
constexpr Duration kMaxDrainWait = 5s;
constexpr size_t kMaxRecoveryCount = 1024;
constexpr size_t kMaxForgettingCount = 256;
constexpr size_t kMaxPingCount = 1 << 16;

bool is_closed(const StateSummary& summary) { return summary.close_time != kMaxTimestamp; }

/// True if only a leader has to act, and only after kCoordinatorTimeout.
bool has_only_plain_prepares(const StateSummary& summary) {
  return summary.has_only_plain_prepares && !is_closed(summary);
}

bool is_drained(const StateSummary& summary) {
  // The client of parked work learns only from its execution that it has had no effect.
  return summary.first_undecided_time == kMaxTimestamp && summary.unpurged_count == 0 &&
         !summary.has_parked_work;
}

}  // namespace

TransactionResolver::TransactionResolver(Environment& environment, const CommandTarget& target,
                                         TabletServerMetrics& metrics, Address local_address,
                                         std::vector<Address> master_addresses,
                                         const RpcServer& rpc_server)
    : environment_(environment),
      target_(target),
      metrics_(metrics),
      local_address_(std::move(local_address)),
      master_addresses_(std::move(master_addresses)),
      rpc_server_(rpc_server) {}

void TransactionResolver::watch_tablet(const Tablet& tablet) {
  // A follower that becomes the leader applies another entry.
  if (!has_only_plain_prepares(tablet.get_summary()) ||
      (tablet.get_replica().is_leader() && !watched_ids_.contains(tablet.get_tablet_id()))) {
    start_polling(tablet.get_tablet_id());
  }
}

TransactionResolver::WatchedTablet& TransactionResolver::start_polling(TabletId tablet_id) {
  if (!std::exchange(is_timer_running_, true))
    target_.loop.start_timer(kPollInterval, [this] { poll_tablets(); });
  watched_ids_.insert(tablet_id);
  WatchedTablet& watched = watched_tablets_[tablet_id];
  watched.next_poll_time = {};
  return watched;
}

void TransactionResolver::record_ping(const TransactionHeader& header) {
  if (pings_.size() >= kMaxPingCount) {
    // Running coordinators repeat their pings, so the older half is that of finished attempts.
    std::vector times(std::from_range,
                      pings_ | std::views::values | std::views::transform(&Ping::time));
    const auto median = times.begin() + std::ssize(times) / 2;
    std::ranges::nth_element(times, median);
    std::erase_if(pings_, [&](const auto& ping) { return ping.second.time <= *median; });
  }
  // The ping of a reservation has no first_sequence.
  pings_[header.id] = {target_.loop.get_monotonic_time(),
                       header.first_sequence == 0 ? 0 : header.id.sequence - header.first_sequence};
}

void TransactionResolver::drain_tablet(TabletId tablet_id, Task on_drained) {
  Tablet* tablet = target_.registry.find_tablet(tablet_id);
  if (tablet == nullptr) return;
  if (tablet->get_replica().is_leader() && !is_closed(tablet->get_summary())) {
    // After an error, the master repeats the command.
    propose_catalog_command(target_.timestamps, target_.registry, *tablet,
                            encode_command(CloseCommand{}), ProposalClass::kReserved,
                            [](const Result<void>&) {});
  }
  WatchedTablet& watched = start_polling(tablet_id);
  watched.on_drained = std::move(on_drained);
  watched.drain_deadline = target_.loop.get_monotonic_time() + kMaxDrainWait;
}

void TransactionResolver::poll_tablets() {
  const MonotonicTime now = target_.loop.get_monotonic_time();
  const bool inspects_all = environment_.should_inject_fault("tserver.resolve_early");
  for (auto entry = watched_tablets_.begin(); entry != watched_tablets_.end();) {
    auto& [tablet_id, watched] = *entry;
    if ((now < watched.next_poll_time && !inspects_all) ||
        poll_tablet(tablet_id, watched, now, inspects_all)) {
      ++entry;
    } else {
      watched_ids_.erase(tablet_id);
      entry = watched_tablets_.erase(entry);
    }
  }
  is_timer_running_ = !watched_tablets_.empty();
  if (is_timer_running_) target_.loop.start_timer(kPollInterval, [this] { poll_tablets(); });
}

bool TransactionResolver::poll_tablet(TabletId tablet_id, WatchedTablet& watched, MonotonicTime now,
                                      bool must_inspect) {
  Tablet* tablet = target_.registry.find_tablet(tablet_id);
  if (tablet == nullptr) return false;
  const StateSummary& summary = tablet->get_summary();
  if (is_closed(summary) && is_drained(summary)) {
    if (watched.on_drained) target_.loop.post_task(std::move(watched.on_drained));
    return false;
  }
  if (now > watched.drain_deadline) watched.on_drained = nullptr;
  if (!summary.has_open_transactions && !is_closed(summary)) return watched.on_drained != nullptr;
  tablet->fetch_later_entries();
  // A new leader may be in the dry run of its predecessor's prepare.
  const bool is_leader = tablet->get_replica().is_leader();
  const bool can_wait = has_only_plain_prepares(summary) && !watched.on_drained;
  std::vector<Sample>& samples = watched.samples;
  if (!tablet->has_applied_earlier_terms() && !(summary.abort_search_index && is_leader)) {
    samples.clear();
    watched.dry_run_start.reset();
    return is_leader || !can_wait;
  }
  const Sample sample{now, summary.applied_index, summary.log_time};
  if (samples.empty() || samples.back().applied_index < sample.applied_index)
    samples.push_back(sample);
  if (summary.abort_search_index &&
      (!watched.dry_run_start || watched.dry_run_start->applied_index != sample.applied_index)) {
    watched.dry_run_start = sample;
  }
  if (can_wait && !must_inspect) {
    samples.erase(samples.begin(), std::ranges::lower_bound(samples, summary.first_undecided_time,
                                                            {}, &Sample::log_time));
    if (samples.empty() || now - samples.front().time + kSampleInterval < kCoordinatorTimeout) {
      watched.next_poll_time = now + kSampleInterval;
      return true;
    }
  }
  inspect_tablet(*tablet, is_closed(summary) ? kMaxTimestamp : Timestamp{});
  return true;
}

void TransactionResolver::poll_commits() {
  const MonotonicTime now = target_.loop.get_monotonic_time();
  if (now < next_commit_poll_time_) return;
  next_commit_poll_time_ = now + kCommitPollInterval;
  std::erase_if(pings_, [&](const auto& ping) { return now - ping.second.time > kStagingTimeout; });
  // Forgetting can wait, and would use up the WAL space that elections and deletions need.
  if (target_.host.is_disk_full()) return;
  const Timestamp commit_bound = add_duration(target_.host.read_clock(), -kForgetDelay);
  for (const auto& [tablet_id, tablet] : target_.registry.get_tablets()) {
    if (tablet->get_summary().unpurged_count != 0 && tablet->has_applied_earlier_terms()) {
      inspect_tablet(*tablet, commit_bound);
    }
  }
}

void TransactionResolver::inspect_tablet(Tablet& tablet, Timestamp commit_bound) {
  tablet.inspect_transactions(
      [this, tablet_id = tablet.get_tablet_id(), commit_bound](const TransactionTable& table) {
        handle_unresolved(tablet_id, table.list_unresolved(commit_bound));
      });
}

void TransactionResolver::handle_unresolved(
    TabletId tablet_id, const std::vector<UnresolvedTransaction>& transactions) {
  Tablet* tablet = target_.registry.find_tablet(tablet_id);
  if (tablet == nullptr) return;
  const MonotonicTime now = target_.loop.get_monotonic_time();
  const auto watched = watched_tablets_.find(tablet_id);
  std::vector<Sample> samples;
  MonotonicTime dry_run_start_time = now;
  if (watched != watched_tablets_.end()) {
    samples = std::exchange(watched->second.samples, {});
    const std::optional<Sample>& start = watched->second.dry_run_start;
    if (start && start->applied_index == tablet->get_summary().applied_index)
      dry_run_start_time = start->time;
  }
  std::set<size_t> used_sample_indexes;
  for (const UnresolvedTransaction& transaction : transactions) {
    if (transaction.kind != Kind::kChecking && !tablet->has_applied_earlier_terms()) continue;
    const auto sample =
        std::ranges::lower_bound(samples, transaction.last_index, {}, &Sample::applied_index);
    MonotonicTime last_time = now;
    if (transaction.kind == Kind::kChecking) {
      last_time = dry_run_start_time;
    } else if (sample != samples.end()) {
      last_time = sample->time;
      used_sample_indexes.insert(sample - samples.begin());
    }
    if (is_due(*tablet, transaction, last_time)) start_recovery(*tablet, transaction);
  }
  for (const size_t index : used_sample_indexes) watched->second.samples.push_back(samples[index]);
}

bool TransactionResolver::is_due(const Tablet& tablet, const UnresolvedTransaction& transaction,
                                 MonotonicTime last_time) const {
  if (transaction.kind == Kind::kCommitted) return forgetting_count_ < kMaxForgettingCount;
  int64_t prepared_factor = 1;
  if (const auto ping = pings_.find(transaction.id); ping != pings_.end()) {
    last_time = std::max(last_time, ping->second.time);
    prepared_factor += static_cast<int64_t>(
        std::min(ping->second.earlier_attempt_count, kMaxPreparedTimeoutFactor - 1));
  }
  const Duration idle_duration = target_.loop.get_monotonic_time() - last_time;
  if (transaction.kind == Kind::kStaged) return idle_duration > kStagingTimeout;
  if (transaction.kind == Kind::kReserved) {
    // No attempt can use the keys of a closed tablet.
    const StateSummary& summary = tablet.get_summary();
    return idle_duration > kCoordinatorTimeout || (is_closed(summary) && summary.has_parked_work);
  }
  // Real timeouts grow with the attempts, so the injected ones must not end all of them either.
  if (transaction.id.sequence % 2 == 0 && environment_.should_inject_fault("tserver.resolve_early"))
    return true;
  const auto factor = static_cast<int64_t>(
      std::clamp<uint64_t>(transaction.earlier_attempt_count, 1, kMaxDryRunTimeoutFactor));
  const Duration timeout = transaction.kind == Kind::kChecking
                               ? factor * kDryRunTimeout
                               : prepared_factor * kCoordinatorTimeout;
  if (!transaction.is_fenced && idle_duration <= timeout) return false;
  const auto list = decode_message<ParticipantList>(transaction.participants);
  const bool has_other_home = list && list->participants[0].tablet_id != tablet.get_tablet_id();
  return !has_other_home || idle_duration > timeout + kHomeHeadStart;
}

void TransactionResolver::start_recovery(Tablet& tablet, const UnresolvedTransaction& transaction) {
  const bool is_release = transaction.kind == Kind::kReserved || transaction.kind == Kind::kStaged;
  const Key key{tablet.get_tablet_id(), transaction.id.coordinator_id, is_release};
  if (recoveries_.size() >= kMaxRecoveryCount || !recoveries_.insert(key).second) return;
  if (is_release) {
    const TransactionHeader header{.step = TransactionStep::kRelease,
                                   .id = transaction.id,
                                   .attempt_time = transaction.attempt_time,
                                   .keeps_staged_chunks = transaction.kind == Kind::kReserved};
    const Result<void> proposed = tablet.propose_command(
        encode_command(TransactionCommand{header, {tablet.get_tablet_id()}}),
        [this, key](const CommandResult&) { recoveries_.erase(key); }, ProposalClass::kReserved);
    if (!proposed) recoveries_.erase(key);
    return;
  }
  const bool is_committed = transaction.kind == Kind::kCommitted;
  if (is_committed) {
    ++forgetting_count_;
  } else {
    metrics_.recovered_transactions.Increment();
  }
  if (recovery_ == nullptr) {
    recovery_ = std::make_unique<TransactionRecovery>(
        environment_, master_addresses_, ClusterId{rpc_server_.get_cluster_id()}, local_address_);
  }
  recovery_->recover_transaction({.id = transaction.id,
                                  .attempt_time = transaction.attempt_time,
                                  .table_id = tablet.get_descriptor()->table_id,
                                  .tablet_id = tablet.get_tablet_id(),
                                  .participants = transaction.participants,
                                  .min_commit_time = transaction.min_commit_time,
                                  .is_committed = is_committed,
                                  .is_closed = is_closed(tablet.get_summary())},
                                 [this, key, is_committed](const Result<void>& recovered) {
                                   recoveries_.erase(key);
                                   if (is_committed) --forgetting_count_;
                                   if (!recovered) {
                                     spdlog::info("tablet {}: a transaction stays unresolved: {}",
                                                  std::get<0>(key), recovered.error());
                                   }
                                 });
}

}  // namespace nyala
