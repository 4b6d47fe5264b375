// How a server compares with its peers, and the call with which a client asks for that.
#pragma once

#include "io/rpc.h"

namespace nyala {

/// In ascending order of severity. See docs/internals/replication.md#slow-servers.
enum class ServerCondition : uint8_t {
  kNormal,
  /// It is lastingly slower, so reads and leaderships avoid it.
  kSlow,
  /// Its present delays are too long for a leadership transfer, or for waiting on a request.
  kStalled,
};

/// The request is empty, and the response is a ServerCondition. Requires PeerRole::kReadOnly.
inline constexpr RpcMethod kPingMethod{5};

inline std::string encode_condition(ServerCondition condition) {
  return {static_cast<char>(condition)};
}

/// Returns kNormal for a malformed response.
inline ServerCondition decode_condition(std::string_view response) {
  if (response.empty()) return ServerCondition::kNormal;
  const auto condition = static_cast<ServerCondition>(response[0]);
  return condition <= ServerCondition::kStalled ? condition : ServerCondition::kNormal;
}

}  // namespace nyala
