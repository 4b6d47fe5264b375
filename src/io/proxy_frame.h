// The frames between an RpcProxy and its clients: a ProxyHeader and a body. Internal to src/io.
#pragma once

#include <array>
#include <cstring>

#include "common/check.h"
#include "io/rpc_frame.h"

namespace nyala {

enum class ProxyFrameKind : uint8_t {
  /// From a client. The body is the server's address.
  kOpen = 1,
  /// The body is an RPC frame.
  kData,
  /// From the proxy, the body is an ErrorCode, Connection::is_refused and a message.
  kClose,
};

/// A *stream* stands for one connection of a client to a server.
struct [[gnu::packed]] ProxyHeader {
  ProxyFrameKind kind;
  uint64_t stream_id = 0;
};

/// `prefix` and `body` together form the body.
inline void send_proxy_frame(Connection& connection, ProxyHeader header, std::string_view prefix,
                             std::string_view body = {}) {
  std::array<char, sizeof(ProxyHeader) + sizeof(FrameHeader)> start;
  NYALA_CHECK(prefix.size() <= sizeof(FrameHeader), "prefix_size={}", prefix.size());
  std::memcpy(start.data(), &header, sizeof header);
  const size_t size = sizeof header + prefix.copy(start.data() + sizeof header, prefix.size());
  connection.send_frame({start.data(), size}, body);
}

}  // namespace nyala
