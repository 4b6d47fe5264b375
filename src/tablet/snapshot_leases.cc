#include "tablet/snapshot_leases.h"

#include <algorithm>

namespace nyala {

Result<void> SnapshotLeases::apply_command(const LeaseCommand& command, Timestamp log_time,
                                           Duration history_window) {
  if (command.duration <= Duration::zero()) {
    leases_.erase(command.lease_id);
    update_next_expiry();
    return {};
  }
  const Timestamp window_start = add_duration(log_time, -history_window);
  if (command.timestamp < window_start &&
      !std::ranges::binary_search(get_leased_timestamps(), command.timestamp)) {
    return make_error(ErrorCode::kSnapshotTooOld,
                      "cannot lease timestamp={}: the history window starts at {}",
                      command.timestamp, window_start);
  }
  if (leases_.size() >= kMaxLeaseCount && !leases_.contains(command.lease_id)) {
    return make_error(ErrorCode::kResourceExhausted, "the tablet has {} snapshot leases",
                      leases_.size());
  }
  leases_[command.lease_id] = {command.timestamp, add_duration(log_time, command.duration)};
  update_next_expiry();
  return {};
}

bool SnapshotLeases::remove_expired_leases(Timestamp log_time) {
  if (log_time < next_expiry_) return false;
  std::erase_if(leases_, [&](const auto& entry) { return entry.second.expiry <= log_time; });
  update_next_expiry();
  return true;
}

std::vector<Timestamp> SnapshotLeases::get_leased_timestamps() const {
  std::vector<Timestamp> timestamps;
  for (const auto& [lease_id, lease] : leases_) timestamps.push_back(lease.timestamp);
  std::ranges::sort(timestamps);
  timestamps.erase(std::ranges::unique(timestamps).begin(), timestamps.end());
  return timestamps;
}

void SnapshotLeases::update_next_expiry() {
  next_expiry_ = kMaxTimestamp;
  for (const auto& [lease_id, lease] : leases_) next_expiry_ = std::min(next_expiry_, lease.expiry);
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
    leases.leases_[lease_id] = reader.read_fixed<Lease>();
  }
  leases.update_next_expiry();
  return leases;
}

}  // namespace nyala
