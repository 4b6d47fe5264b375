// The request with which a query waits at an overloaded tablet server before it has a snapshot.
#pragma once

#include "protocol/tserver_protocol.h"

namespace nyala {

inline constexpr RpcMethod kAdmitQueryMethod{108};  ///< Requires PeerRole::kReadOnly.

/// A query is rejected if it would wait longer, at the recent rate of scans.
inline constexpr Duration kMaxAdmissionWait = std::chrono::milliseconds(500);

/// The server responds once it can run another scan. It gives kResourceExhausted at once if its
/// queue is too long.
struct AdmitQueryRequest {
  /// How much longer the query may wait.
  Duration timeout{};
};

struct AdmitQueryResponse {
  /// The request has waited in the server's queue.
  bool was_delayed = false;
};

}  // namespace nyala
