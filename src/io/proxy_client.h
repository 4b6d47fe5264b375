// Opens connections through an RpcProxy. Internal to src/io.
#pragma once

#include <absl/container/btree_map.h>

#include "io/environment.h"
#include "io/lifetime.h"

namespace nyala {

/// A connection starts as a stream of the proxy, and so needs no handshake. It continues on a
/// socket of its own once its traffic would delay the proxy's other clients; the frames before and
/// after that change can arrive in either order. While no proxy listens, connections are direct.
/// Thread ownership: the event loop.
class ProxyClient {
 public:
  /// A server may stop reading a connection until it has memory for a larger frame.
  static constexpr size_t kMaxSharedRequestBytes = 32'000;
  /// Of one connection, in both directions.
  static constexpr size_t kMaxSharedBytesPerSecond = 1 << 20;

  ProxyClient(EventLoop& loop, Network& network, std::string proxy_path)
      : loop_(loop), network_(network), proxy_path_(std::move(proxy_path)) {}

  /// As Network::open_connection, for RPC frames only. The result must not outlive this object.
  std::unique_ptr<Connection> open_connection(const Address& address,
                                              ConnectionCallbacks callbacks);

 private:
  class Stream;

  void handle_frame(SharedBytes frame);
  void close_link(const Error& error);

  EventLoop& loop_;
  Network& network_;
  const std::string proxy_path_;
  /// The connection to the proxy, or null.
  std::unique_ptr<Connection> link_;
  absl::btree_map<uint64_t, Stream*> streams_;
  uint64_t last_stream_id_ = 0;
  Lifetime lifetime_;
};

}  // namespace nyala
