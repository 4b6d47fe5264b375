// Lets the processes of one machine share their connections to servers. See
// journal/shared-connections.md.
#pragma once

#include <absl/container/btree_map.h>

#include <deque>
#include <optional>

#include "io/environment.h"
#include "io/proxy_frame.h"

namespace nyala {

/// Forwards the calls of ProxyClients, with its own credentials. It only replaces call IDs, and
/// never retries or reroutes a call: when a connection ends, so does each stream on it.
/// Thread ownership: the event loop.
class RpcProxy {
 public:
  explicit RpcProxy(Environment& environment)
      : loop_(environment.get_loop()), network_(environment.get_network()) {}

  /// The permissions of the directory of `path` decide who may use the proxy.
  Result<void> start_listening(const std::string& path);
  /// Connects ahead of the first stream, unless there is a connection.
  void prepare_connection(const Address& address) { get_upstream(address); }

 private:
  /// A client's ID, and the ID that it gave the stream.
  using StreamKey = std::pair<uint64_t, uint64_t>;

  struct ForwardedCall {
    StreamKey stream_key;
    uint64_t client_call_id = 0;
  };

  /// A connection to a server.
  struct Upstream {
    Address address;
    std::unique_ptr<Connection> connection;
    absl::btree_map<uint64_t, ForwardedCall> calls;
    /// The senders of the unanswered pings, in order.
    std::deque<StreamKey> pinging_streams;
    /// Set from a ping until the next frame arrives.
    std::optional<MonotonicTime> ping_time;
  };

  struct Stream {
    std::shared_ptr<Upstream> upstream;
    /// From the client's ID of each pending call to that on `upstream`.
    absl::btree_map<uint64_t, uint64_t> call_ids;
  };

  std::shared_ptr<Upstream> get_upstream(const Address& address);
  void handle_client_frame(uint64_t client_id, SharedBytes frame);
  void forward_frame(StreamKey key, Stream& stream, SharedBytes frame);
  void remove_client(uint64_t client_id);
  static void cancel_calls(const Stream& stream);
  static void cancel_call(Upstream& upstream, uint64_t call_id);

  void handle_server_frame(Upstream& upstream, SharedBytes frame);
  void send_to_stream(StreamKey key, FrameHeader header, std::string_view body);
  /// Destroys `upstream`.
  void close_upstream(const Upstream& upstream, const Error& error);

  EventLoop& loop_;
  Network& network_;
  /// The maps are ordered, so that every simulation closes connections in the same order.
  absl::btree_map<uint64_t, std::unique_ptr<Connection>> clients_;
  absl::btree_map<StreamKey, Stream> streams_;
  /// The connections that new streams use.
  absl::btree_map<Address, std::shared_ptr<Upstream>> upstreams_;
  uint64_t last_client_id_ = 0;
  uint64_t last_call_id_ = 0;
  std::unique_ptr<Listener> listener_;
};

}  // namespace nyala
