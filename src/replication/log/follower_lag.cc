#include "replication/log/follower_lag.h"

#include <algorithm>
#include <ranges>

namespace nyala {
namespace {

/// A follower with less lag has caught up.
constexpr double kMaxCaughtUpLag = 0.125;

void add_lags(const HostedReplica& replica, WalPosition end, std::map<ServerId, uint64_t>& lags) {
  const RaftGroup& group = replica.get_group();
  const LogIndex base_index = group.get_log().get_base().index;
  const std::span<const WalPosition> positions = replica.get_log_store().get_positions({}, end);
  for (const Progress& progress : group.get_progress()) {
    // A new leader does not know the match index yet.
    if (!progress.is_voter || progress.mode != Progress::Mode::kReplicating ||
        !progress.match_index || progress.match_index < base_index) {
      continue;
    }
    uint64_t& lag_bytes = lags[progress.server_id];
    if (const uint64_t offset = progress.match_index - base_index; offset < positions.size())
      lag_bytes = std::max<uint64_t>(lag_bytes, end - positions[offset]);
  }
}

}  // namespace

void FollowerLagMonitor::observe_replicas(
    const HostContext& context,
    const std::map<TabletId, std::unique_ptr<HostedReplica>>& replicas) {
  std::map<ServerId, uint64_t> lags;
  for (const auto& replica : replicas | std::views::values) {
    if (replica->is_leader()) add_lags(*replica, context.wal->get_durable_position(), lags);
  }
  const std::set<ServerId> previous_ids = std::exchange(healthy_ids_, {});
  const PeerTransport& transport = *context.transport;
  max_lag_ = 0;
  for (const auto& [server_id, lag_bytes] : lags) {
    const double lag = static_cast<double>(lag_bytes) / context.options.wal_target_bytes;
    // Beyond a lag of 1, a copy costs less than waiting for the follower.
    if (!transport.is_peer_up(server_id) || transport.is_peer_disk_full(server_id) ||
        transport.is_peer_left_behind(server_id) ||
        lag > (previous_ids.contains(server_id) ? 1 : kMaxCaughtUpLag)) {
      continue;
    }
    healthy_ids_.insert(server_id);
    max_lag_ = std::max(max_lag_, lag);
  }
}

}  // namespace nyala
