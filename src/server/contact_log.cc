#include "server/contact_log.h"

namespace nyala {

pb::ContactResponse ContactLog::record_contact(const pb::ContactRequest& request) {
  const MonotonicTime now = loop_.get_monotonic_time();
  if (!request.is_probe()) {
    Contact& contact = contacts_[request.address()];
    contact = {now, std::max(contact.timestamp, request.timestamp())};
  }
  pb::ContactResponse response;
  for (const Address& address : request.suspected_addresses()) {
    const auto found = contacts_.find(address);
    const Contact contact = found == contacts_.end() ? Contact{start_time_} : found->second;
    if (now - contact.time >= kWriteLeaseDuration) {
      response.add_silent_addresses(address);
      response.set_silent_timestamp(std::max(response.silent_timestamp(), contact.timestamp));
    } else if (found == contacts_.end()) {
      response.set_abstains(true);
    }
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
