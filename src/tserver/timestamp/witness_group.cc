#include "tserver/timestamp/witness_group.h"

#include <algorithm>
#include <ranges>

namespace nyala {

bool WitnessGroup::record_grant(uint64_t witness_id, const Address& address,
                                const pb::ContactRequest& request,
                                const pb::ContactResponse& response, MonotonicTime call_time,
                                MonotonicTime now) {
  Grant& grant = grants_[witness_id];
  grant.address = address;
  if (!request.is_probe()) {
    grant.recorded_timestamp = {response.has_saved_timestamp() ? response.saved_timestamp()
                                                               : request.timestamp()};
  }
  if (response.abstains()) return false;
  const bool has_gap = !request.is_probe() && now >= grant.expiry_time;
  if (has_gap) grant.start_time = now;
  grant.report_expiry_time = call_time + kWriteLeaseDuration - kWriteLeaseDuration / kDriftDivisor;
  if (!request.is_probe()) grant.expiry_time = grant.report_expiry_time;
  const std::set<Address> earlier_addresses = std::exchange(
      grant.unresponsive_addresses,
      {response.unresponsive_addresses().begin(), response.unresponsive_addresses().end()});
  return has_gap || earlier_addresses != grant.unresponsive_addresses;
}

Timestamp WitnessGroup::get_recorded_timestamp() const {
  std::vector<Timestamp> timestamps;
  for (const uint64_t witness_id : member_ids_) {
    const auto grant = grants_.find(witness_id);
    timestamps.push_back(grant == grants_.end() ? Timestamp{} : grant->second.recorded_timestamp);
  }
  std::ranges::sort(timestamps, std::greater());
  return timestamps.empty() ? Timestamp{} : timestamps[timestamps.size() / 2];
}

MonotonicTime WitnessGroup::get_grant_expiry(uint64_t witness_id) const {
  const auto grant = grants_.find(witness_id);
  return grant == grants_.end() ? MonotonicTime::min() : grant->second.expiry_time;
}

MonotonicTime WitnessGroup::get_half_expiry(MonotonicTime start_time, size_t stopped_count) const {
  const size_t half_count = (member_ids_.size() + own_vote_count_ + 1) / 2;
  return get_quorum_expiry(half_count - std::min(half_count, own_vote_count_ + stopped_count),
                           start_time);
}

MonotonicTime WitnessGroup::get_quorum_expiry(size_t required_count,
                                              MonotonicTime start_time) const {
  if (required_count == 0) return MonotonicTime::max();
  std::vector<MonotonicTime> expiry_times;
  for (const auto& [witness_id, grant] : grants_) {
    if (member_ids_.contains(witness_id) && grant.start_time <= start_time) {
      expiry_times.push_back(grant.expiry_time);
    }
  }
  if (expiry_times.size() < required_count) return MonotonicTime::min();
  std::ranges::sort(expiry_times, std::greater());
  return expiry_times[required_count - 1];
}

std::vector<Address> WitnessGroup::list_witnesses_hearing(const Address& target,
                                                          MonotonicTime now) const {
  std::vector<Address> addresses;
  for (const Grant& grant : grants_ | std::views::values) {
    if (grant.address != target && now < grant.report_expiry_time &&
        !grant.unresponsive_addresses.contains(target)) {
      addresses.push_back(grant.address);
    }
  }
  return addresses;
}

bool WitnessGroup::is_reported_unresponsive(const Address& target, MonotonicTime now) const {
  const auto unresponsive_count = std::ranges::count_if(grants_, [&](const auto& entry) {
    const auto& [witness_id, grant] = entry;
    return member_ids_.contains(witness_id) && now < grant.expiry_time &&
           grant.unresponsive_addresses.contains(target);
  });
  return std::cmp_greater_equal(unresponsive_count, get_required_count()) ||
         list_witnesses_hearing(target, now).empty();
}

}  // namespace nyala
