// The witness's side of the tablet servers' write leases. See tserver/timestamp/witness_group.h.
#pragma once

#include <map>

#include "common/ids.h"
#include "io/rpc.h"
#include "server/heartbeat/contact_log.pb.h"

namespace nyala {

inline constexpr Duration kWriteLeaseDuration = std::chrono::seconds(2);
/// The rates of two monotonic clocks are assumed to differ by at most one part in this many.
inline constexpr int kDriftDivisor = 5000;
/// Masters serve it. Between tablet servers, its messages are part of a pb::ClockReport.
inline constexpr RpcMethod kRecordContactMethod{270};

/// Records when each tablet server has last called. Thread ownership: the event loop.
class ContactLog {
 public:
  explicit ContactLog(EventLoop& loop) : loop_(loop), earlier_contact_{loop.get_monotonic_time()} {}

  /// `is_incomplete`: the timestamps that previous processes have received are unknown.
  pb::ContactResponse record_contact(const pb::ContactRequest& request, bool is_incomplete = false);
  /// Takes a bound on the timestamps that previous processes have received.
  void raise_earlier_timestamp(Timestamp timestamp);
  Timestamp get_max_timestamp() const;

 private:
  struct Contact {
    MonotonicTime time;
    uint64_t timestamp = 0;
  };

  bool is_superseded(const pb::ContactRequest& request) const;

  EventLoop& loop_;
  /// Any server may have called the previous process until then.
  Contact earlier_contact_;
  std::map<Address, Contact> contacts_;
  /// The latest registered process that has called with each address.
  std::map<Address, pb::ProcessIdentity> registered_processes_;
};

}  // namespace nyala
