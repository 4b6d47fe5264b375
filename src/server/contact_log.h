// The witness's side of the tablet servers' write leases. See tserver/witness_group.h.
#pragma once

#include <map>

#include "common/ids.h"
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
  /// `earlier_timestamp` bounds those that the previous process has received.
  explicit ContactLog(EventLoop& loop, Timestamp earlier_timestamp = {})
      : loop_(loop), earlier_contact_{loop.get_monotonic_time(), earlier_timestamp.value} {}

  pb::ContactResponse record_contact(const pb::ContactRequest& request);

 private:
  struct Contact {
    MonotonicTime time;
    uint64_t timestamp = 0;
  };

  EventLoop& loop_;
  /// Any server may have called the previous process until then.
  const Contact earlier_contact_;
  std::map<Address, Contact> contacts_;
};

/// Serves kRecordContactMethod from a new ContactLog, whose greatest timestamp is saved at `path`.
/// Blocks.
void register_contact_handler(Environment& environment, RpcServer& rpc_server, std::string path);

}  // namespace nyala
