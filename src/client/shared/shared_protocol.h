// The calls that a SharedClient answers itself. Both ends run the same program.
#pragma once

#include <string>
#include <vector>

#include "io/rpc.h"

namespace nyala::client_internal {

/// Names the shared client in place of a server.
inline constexpr char kSharedClientAddress[] = "the shared client";

/// Takes a SharedFetchRequest, and returns a pb::FetchedTimestamp.
inline constexpr RpcMethod kSharedFetchMethod{300};

struct SharedFetchRequest {
  std::string encode_request() const;
  static Result<SharedFetchRequest> decode_request(std::string_view encoded);

  Timestamp min_timestamp;
  /// See TimestampClient::forget_voters.
  bool forgets_voters = false;
  /// Tablet servers, in case the shared client knows none that answers.
  std::vector<Address> server_addresses;
};

}  // namespace nyala::client_internal
