#include "replication/read/read_coordinator.h"

#include <algorithm>

namespace nyala {

ReadCoordinator::ReadCoordinator(HostContext& context,
                                 std::function<HostedReplica*(TabletId)> find_replica)
    : context_(context), find_replica_(std::move(find_replica)) {}

Result<void> ReadCoordinator::check_client_timestamp(Timestamp timestamp) const {
  const ServerClock& clock = *context_.clock;
  if (timestamp <= clock.get_last_timestamp()) return {};
  // A limit that included the lead of earlier requests would let a series of them set the time.
  const Timestamp limit =
      add_duration(clock.get_physical_timestamp(), context_.options.max_client_clock_lead);
  if (timestamp > limit) {
    // Before the synchronization, the limit stems from the wall clock alone, which can have any
    // value.
    return make_error(
        clock.is_synchronized() ? ErrorCode::kInvalidArgument : ErrorCode::kReplicaLagging,
        "timestamp is too far in the future: timestamp={} limit={}", timestamp, limit);
  }
  return {};
}

ReadCoordinator::PendingRead ReadCoordinator::prepare_read(
    std::span<const TabletId> tablet_ids) const {
  PendingRead read;
  read.start_tick = context_.tick_count;
  read.replicas.reserve(tablet_ids.size());
  read.start_counts.reserve(tablet_ids.size());
  for (const TabletId tablet_id : tablet_ids) {
    if (HostedReplica* replica = find_replica_(tablet_id)) {
      read.replicas.push_back(replica);
      read.start_counts.push_back(replica->get_start_count());
    } else {
      read.request.grant.rejections.push_back({tablet_id, ErrorCode::kNotFound});
    }
  }
  return read;
}

Timestamp ReadCoordinator::choose_timestamp(std::span<HostedReplica* const> replicas) {
  // A server that leads nothing may not have compared its wall clock with any peer's.
  if (std::ranges::none_of(replicas, &HostedReplica::is_leader)) {
    return context_.clock->peek_timestamp();
  }
  return context_.clock->issue_timestamp();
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
  if (const Result<void> valid = check_client_timestamp(timestamp); !valid) {
    return complete_read(std::unexpected(valid.error()), std::move(on_done));
  }
  context_.clock->observe_timestamp(timestamp);
  PendingRead read = prepare_read(tablet_ids);
  read.request.needs_safe_time = true;
  read.request.grant.timestamp = timestamp;
  start_read(std::move(read), timeout, std::move(on_done));
}

std::vector<TabletRejection> ReadCoordinator::renew_closed_timestamp_limits(
    std::span<const TabletId> tablet_ids) {
  std::vector<TabletRejection> rejections;
  for (const TabletId tablet_id : tablet_ids) {
    HostedReplica* replica = find_replica_(tablet_id);
    if (replica == nullptr) {
      rejections.push_back({tablet_id, ErrorCode::kNotFound});
    } else if (!replica->is_leader()) {
      rejections.push_back({tablet_id, ErrorCode::kNotLeader, replica->get_leader_hint()});
    } else {
      replica->get_read_waiters()->renew_closed_timestamp_limit();
    }
  }
  return rejections;
}

void ReadCoordinator::start_read(PendingRead prepared, Duration timeout, ReadCallback on_done) {
  const auto read = pending_reads_.insert(pending_reads_.end(), std::move(prepared));
  read->request.on_complete = [this, read, on_done = std::move(on_done)]() mutable {
    if (read->timer) context_.loop.cancel_timer(read->timer);
    context_.loop.defer_task([this, read, on_done = std::move(on_done)]() mutable {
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
    read->timer = context_.loop.start_timer(timeout, [read] {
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
        !std::ranges::contains(grant.rejections, replica.get_tablet_id(),
                               &TabletRejection::tablet_id)) {
      grant.rejections.push_back({replica.get_tablet_id(), ErrorCode::kNotFound});
    }
  }
  return grant;
}

void ReadCoordinator::complete_read(Result<ReadGrant> result, ReadCallback on_done) {
  context_.loop.defer_task([result = std::move(result), on_done = std::move(on_done)]() mutable {
    on_done(std::move(result));
  });
}

}  // namespace nyala
