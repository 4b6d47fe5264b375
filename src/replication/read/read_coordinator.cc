#include "replication/read/read_coordinator.h"

#include <algorithm>

namespace nyala {
namespace {

void include_leader(CommitBounds& bounds, const RaftGroup& group) {
  bounds.last_committed = std::max(bounds.last_committed, group.get_commit_timestamp_bound());
  const auto uncommitted = group.get_log().get_cached_entries(group.get_commit_index() + 1);
  if (uncommitted.empty()) return;
  bounds.first_uncommitted = std::min(bounds.first_uncommitted, uncommitted.front().timestamp);
}

}  // namespace

ReadCoordinator::ReadCoordinator(EventLoop& loop, const ReplicaHostOptions& options,
                                 WorkScheduler& scheduler, ServerClock& clock,
                                 std::function<HostedReplica*(TabletId)> find_replica)
    : loop_(loop),
      options_(options),
      scheduler_(scheduler),
      clock_(clock),
      find_replica_(std::move(find_replica)) {}

Result<void> ReadCoordinator::observe_client_timestamp(Timestamp timestamp) {
  if (timestamp <= clock_.get_last_timestamp()) return {};
  const Timestamp limit = add_duration(clock_.peek_timestamp(), options_.max_client_clock_lead);
  if (timestamp > limit) {
    return make_error(ErrorCode::kInvalidArgument,
                      "timestamp is too far in the future: timestamp={} limit={}", timestamp,
                      limit);
  }
  // A limit that included the lead of earlier requests would let a series of them set the time.
  const Timestamp physical_time = clock_.get_physical_timestamp();
  if (timestamp > add_duration(physical_time, options_.max_client_clock_lead)) {
    return make_error(ErrorCode::kReplicaLagging,
                      "timestamp is ahead of this server: timestamp={} physical_time={}", timestamp,
                      physical_time);
  }
  clock_.observe_timestamp(timestamp);
  return {};
}

ReadCoordinator::PendingRead ReadCoordinator::prepare_read(
    std::span<const TabletId> tablet_ids) const {
  PendingRead read;
  read.start_tick = scheduler_.get_tick_count();
  read.replicas.reserve(tablet_ids.size());
  read.start_counts.reserve(tablet_ids.size());
  for (const TabletId tablet_id : tablet_ids) {
    if (HostedReplica* replica = find_replica_(tablet_id)) {
      read.replicas.push_back(replica);
      read.start_counts.push_back(replica->get_start_count());
    } else {
      read.request.grant.refusals.push_back({tablet_id, ErrorCode::kNotFound});
    }
  }
  return read;
}

Timestamp ReadCoordinator::choose_timestamp(std::span<HostedReplica* const> replicas) {
  // A server that leads nothing may not have compared its wall clock with any peer's.
  if (std::ranges::none_of(replicas, &HostedReplica::is_leader)) {
    return clock_.peek_timestamp();
  }
  return clock_.issue_timestamp();
}

Timestamp ReadCoordinator::choose_committed_timestamp(std::span<HostedReplica* const> replicas) {
  const Timestamp timestamp = choose_timestamp(replicas);
  CommitBounds bounds;
  for (const HostedReplica* replica : replicas) {
    if (replica->is_leader()) include_leader(bounds, replica->get_group());
  }
  return std::max(std::min(timestamp, bounds.first_uncommitted - 1), bounds.last_committed);
}

void ReadCoordinator::confirm_leadership(std::span<const TabletId> tablet_ids, Duration timeout,
                                         ReadCallback on_done) {
  PendingRead read = prepare_read(tablet_ids);
  read.request.needs_confirmation = true;
  read.request.grant.timestamp = choose_timestamp(read.replicas);
  start_read(std::move(read), timeout, std::move(on_done));
}

void ReadCoordinator::wait_until_safe(std::span<const TabletId> tablet_ids, Timestamp timestamp,
                                      Duration timeout, ReadCallback on_done) {
  if (const Result<void> observed = observe_client_timestamp(timestamp); !observed) {
    return complete_read(std::unexpected(observed.error()), std::move(on_done));
  }
  PendingRead read = prepare_read(tablet_ids);
  read.request.needs_safe_time = true;
  read.request.grant.timestamp = timestamp;
  start_read(std::move(read), timeout, std::move(on_done));
}

void ReadCoordinator::wait_until_latest(std::span<const TabletId> tablet_ids, Duration timeout,
                                        ReadCallback on_done) {
  PendingRead read = prepare_read(tablet_ids);
  read.request.needs_confirmation = read.request.needs_safe_time = true;
  read.request.grant.timestamp = choose_committed_timestamp(read.replicas);
  start_read(std::move(read), timeout, std::move(on_done));
}

VoterReport ReadCoordinator::report_voter_states(std::span<const TabletId> tablet_ids) {
  VoterReport report{.server_id = options_.server_id};
  report.states.reserve(tablet_ids.size());
  std::optional<Timestamp> physical_time;
  for (const TabletId tablet_id : tablet_ids) {
    const HostedReplica* replica = find_replica_(tablet_id);
    report.states.push_back(replica != nullptr ? replica->get_voter_state() : VoterState{});
    if (!report.states.back().is_leader) continue;
    include_leader(report.commit_bounds, replica->get_group());
    if (!physical_time) {
      // Without peers or writes, the last timestamp could be older than the history window.
      clock_.issue_timestamp();
      scheduler_.schedule_flush();
      physical_time = clock_.get_physical_timestamp();
    }
    replica->get_read_waiters()->renew_promise(*physical_time);
  }
  report.timestamp = clock_.get_last_timestamp();
  return report;
}

void ReadCoordinator::start_read(PendingRead prepared, Duration timeout, ReadCallback on_done) {
  const auto read = pending_reads_.insert(pending_reads_.end(), std::move(prepared));
  read->request.on_complete = [this, read, on_done = std::move(on_done)]() mutable {
    if (read->timer) loop_.cancel_timer(read->timer);
    loop_.defer_task([this, read, on_done = std::move(on_done)]() mutable {
      ReadGrant grant = finish_grant(*read);
      pending_reads_.erase(read);
      on_done(std::move(grant));
    });
  };
  // The extra count keeps the request from completing before every replica has seen it.
  read->request.pending_tablet_count = read->replicas.size() + 1;
  for (HostedReplica* replica : read->replicas) {
    replica->get_read_waiters()->add_request(read->request);
  }
  if (read->request.pending_tablet_count > 1) {
    read->timer = loop_.start_timer(timeout, [read] {
      for (HostedReplica* replica : read->replicas) {
        if (ReadWaiters* waiters = replica->get_read_waiters()) {
          waiters->expire_request(read->request);
        }
      }
    });
  }
  read->request.finish_tablet();
}

ReadGrant ReadCoordinator::finish_grant(PendingRead& read) {
  ReadGrant grant = std::move(read.request.grant);
  for (size_t index = 0; index < read.replicas.size(); ++index) {
    // While other tablets were awaited, this one may have been replaced by an older checkpoint.
    const HostedReplica& replica = *read.replicas[index];
    if ((!replica.is_running() || replica.get_start_count() != read.start_counts[index]) &&
        !std::ranges::contains(grant.refusals, replica.get_tablet_id(),
                               &TabletRefusal::tablet_id)) {
      grant.refusals.push_back({replica.get_tablet_id(), ErrorCode::kNotFound});
    }
  }
  return grant;
}

void ReadCoordinator::complete_read(Result<ReadGrant> result, ReadCallback on_done) {
  loop_.defer_task([result = std::move(result), on_done = std::move(on_done)]() mutable {
    on_done(std::move(result));
  });
}

}  // namespace nyala
