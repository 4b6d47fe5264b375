#include "server/heartbeat/contact_log.h"

#include <algorithm>
#include <ranges>

namespace nyala {

pb::ContactResponse ContactLog::record_contact(const pb::ContactRequest& request,
                                               bool is_incomplete) {
  const MonotonicTime now = loop_.get_monotonic_time();
  pb::ContactResponse response;
  if (is_superseded(request)) {
    response.set_is_superseded(true);
    response.set_abstains(true);
    return response;
  }
  if (request.caller().is_registered()) registered_processes_[request.address()] = request.caller();
  if (!request.is_probe()) {
    Contact& contact = contacts_.try_emplace(request.address(), earlier_contact_).first->second;
    contact = {now, std::max(contact.timestamp, request.timestamp())};
  }
  for (const Address& address : request.suspected_addresses()) {
    const auto found = contacts_.find(address);
    const Contact contact = found == contacts_.end() ? earlier_contact_ : found->second;
    const bool is_unresponsive = now - contact.time >= kWriteLeaseDuration;
    if (is_unresponsive) {
      response.add_unresponsive_addresses(address);
      response.set_unresponsive_timestamp(
          std::max(response.unresponsive_timestamp(), contact.timestamp));
    }
    if (found == contacts_.end() && (!is_unresponsive || is_incomplete))
      response.set_abstains(true);
  }
  return response;
}

bool ContactLog::is_superseded(const pb::ContactRequest& request) const {
  const auto found = registered_processes_.find(request.address());
  const pb::ProcessIdentity& caller = request.caller();
  return found != registered_processes_.end() && caller.server_id() == found->second.server_id() &&
         caller.incarnation() < found->second.incarnation() &&
         caller.recovery_count() <= found->second.recovery_count();
}

void ContactLog::raise_earlier_timestamp(Timestamp timestamp) {
  if (timestamp.value <= earlier_contact_.timestamp) return;
  // An earlier report of silence would move its receiver's clock ahead of physical time.
  earlier_contact_ = {loop_.get_monotonic_time(), timestamp.value};
}

Timestamp ContactLog::get_max_timestamp() const {
  uint64_t timestamp = earlier_contact_.timestamp;
  for (const Contact& contact : contacts_ | std::views::values) {
    timestamp = std::max(timestamp, contact.timestamp);
  }
  return {timestamp};
}

}  // namespace nyala
