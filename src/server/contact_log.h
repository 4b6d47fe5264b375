// The witness's side of the tablet servers' write leases. See tserver/witness_group.h.
#pragma once

#include <map>

#include "io/rpc.h"
#include "server/contact_log.pb.h"

namespace nyala {

inline constexpr Duration kWriteLeaseDuration = std::chrono::seconds(2);
/// The rates of two monotonic clocks are assumed to differ by at most one part in this many.
inline constexpr int kDriftDivisor = 5000;
/// Masters serve it. Between tablet servers, its messages are part of a pb::ClockReport.
inline constexpr RpcMethod kRecordContactMethod{270};

/// Records when each tablet server has last called. Thread ownership: the event loop.
class ContactLog {
 public:
  explicit ContactLog(EventLoop& loop) : loop_(loop), start_time_(loop.get_monotonic_time()) {}

  pb::ContactResponse record_contact(const pb::ContactRequest& request);

 private:
  struct Contact {
    MonotonicTime time;
    uint64_t timestamp = 0;
  };

  EventLoop& loop_;
  /// Any server may have called the previous process until then.
  const MonotonicTime start_time_;
  std::map<Address, Contact> contacts_;
};

/// Serves kRecordContactMethod from a new ContactLog.
void register_contact_handler(EventLoop& loop, RpcServer& rpc_server);

}  // namespace nyala
