#include "tablet/snapshot_leases.h"

#include <algorithm>

#include "common/lease_limits.h"

namespace nyala {

Result<void> SnapshotLeases::apply_command(const LeaseCommand& command, Timestamp log_time,
                                           Duration history_window) {
  if (command.duration <= Duration::zero()) {
    remove_lease(command.lease_id);
    return {};
  }
  const Timestamp window_start = add_duration(log_time, -history_window);
  if (command.timestamp < window_start &&
      !std::ranges::binary_search(timestamps_, command.timestamp)) {
    return make_error(ErrorCode::kSnapshotTooOld,
                      "cannot lease timestamp={}: the history window starts at {}",
                      command.timestamp, window_start);
  }
  const size_t max_count =
      kMaxLeaseCount + ((command.lease_id & kScheduledLeaseBit) != 0 ? 0 : kReservedLeaseCount);
  if (leases_.size() >= max_count && !leases_.contains(command.lease_id)) {
    return make_error(ErrorCode::kLimitExceeded,
                      "the tablet has reached its lease limit: max_lease_count={}", max_count);
  }
  add_lease(command.lease_id, {command.timestamp, add_duration(log_time, command.duration)});
  return {};
}

bool SnapshotLeases::remove_expired_leases(Timestamp log_time) {
  const size_t initial_count = leases_.size();
  while (!expiries_.empty() && expiries_.begin()->first <= log_time) {
    remove_lease(expiries_.begin()->second);
  }
  return leases_.size() != initial_count;
}

std::vector<Timestamp> SnapshotLeases::get_leased_timestamps() const {
  std::vector<Timestamp> timestamps = timestamps_;
  timestamps.erase(std::ranges::unique(timestamps).begin(), timestamps.end());
  return timestamps;
}

void SnapshotLeases::add_lease(uint64_t lease_id, Lease lease) {
  remove_lease(lease_id);
  leases_.emplace(lease_id, lease);
  expiries_.emplace(lease.expiry, lease_id);
  timestamps_.insert(std::ranges::upper_bound(timestamps_, lease.timestamp), lease.timestamp);
}

void SnapshotLeases::remove_lease(uint64_t lease_id) {
  const auto entry = leases_.extract(lease_id);
  if (!entry) return;
  expiries_.erase({entry.mapped().expiry, lease_id});
  timestamps_.erase(std::ranges::lower_bound(timestamps_, entry.mapped().timestamp));
}

void SnapshotLeases::skip_time(Timestamp start, Timestamp end) {
  const Duration interval = get_physical_time(end) - get_physical_time(start);
  expiries_.clear();
  for (auto& [lease_id, lease] : leases_) {
    lease.expiry = add_duration(lease.expiry, interval);
    expiries_.emplace(lease.expiry, lease_id);
  }
}

void SnapshotLeases::write_leases(ByteWriter& writer) const {
  writer.write_varint(leases_.size());
  for (const auto& [lease_id, lease] : leases_) {
    writer.write_fixed(lease_id);
    writer.write_fixed(lease);
  }
}

SnapshotLeases SnapshotLeases::read_leases(ByteReader& reader) {
  SnapshotLeases leases;
  for (size_t count = reader.read_count(); count > 0 && !reader.has_failed(); --count) {
    const auto lease_id = reader.read_fixed<uint64_t>();
    leases.add_lease(lease_id, reader.read_fixed<Lease>());
  }
  return leases;
}

}  // namespace nyala
