#include "server/contact_log.h"

namespace nyala {

pb::ContactResponse ContactLog::record_contact(const pb::ContactRequest& request) {
  const MonotonicTime now = loop_.get_monotonic_time();
  contact_times_[request.address()] = now;
  pb::ContactResponse response;
  for (const Address& address : request.suspected_addresses()) {
    const auto found = contact_times_.find(address);
    const MonotonicTime contact_time = found == contact_times_.end() ? start_time_ : found->second;
    if (now - contact_time >= kWriteLeaseDuration) response.add_silent_addresses(address);
  }
  return response;
}

void register_contact_handler(EventLoop& loop, RpcServer& rpc_server) {
  rpc_server.register_handler(
      kRecordContactMethod, PeerRole::kServer,
      [log = ContactLog(loop)](const SharedBytes& bytes, const RpcResponder& responder) mutable {
        const auto request = parse_message<pb::ContactRequest>(bytes.get_view());
        if (!request) return responder.send_error(request.error());
        responder.send_response(log.record_contact(*request).SerializeAsString());
      });
}

}  // namespace nyala
