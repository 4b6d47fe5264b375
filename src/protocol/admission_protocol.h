// The request with which a query waits at an overloaded tablet server before it has a snapshot.
#pragma once

#include "protocol/tserver_protocol.h"

namespace nyala {

inline constexpr RpcMethod kAdmitQueryMethod{108};  ///< Requires PeerRole::kReadOnly.

/// The server responds once it can run another scan. It gives kResourceExhausted at once if its
/// queue is too long.
struct AdmitQueryRequest {
  /// The time until the client abandons the query.
  Duration timeout{};
};

struct AdmitQueryResponse {
  /// The request has waited in the server's queue.
  bool was_delayed = false;
};

}  // namespace nyala
