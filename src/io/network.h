// Ordered, framed connections. Everything here belongs to the event loop's thread. Components use
// rpc.h, which is built on it.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "common/bytes.h"
#include "common/result.h"

namespace nyala {

/// "host:port".
using Address = std::string;

/// What a peer's credentials allow. Each role includes the ones before it.
enum class PeerRole : uint8_t { kReadOnly, kReadWrite, kAdmin, kServer };

/// The name in certificates and on the command line.
constexpr std::string_view format_as(PeerRole role) {
  constexpr std::string_view kNames[] = {"read-only", "read-write", "admin", "server"};
  return kNames[std::to_underlying(role)];
}

struct ConnectionCallbacks {
  std::function<void(SharedBytes frame)> on_frame;
  /// The last callback. The code is kUnavailable, kPermissionDenied or kUnsupported (no common
  /// version) if no frame was delivered to the peer, and kConnectionLost otherwise.
  std::function<void(const Error& error)> on_close;
  /// Replaces on_frame for a frame above NetworkMemoryLimits::max_request_bytes, of which only the
  /// first 64 bytes are kept.
  std::function<void(SharedBytes prefix, const Error& error)> on_oversized_frame;
};

/// Destroying a connection closes it without a callback, and is allowed inside a callback.
class Connection {
 public:
  virtual ~Connection() = default;

  /// Queues the concatenation as one frame. The frames of one loop iteration share a system call.
  virtual void send_frame(std::string_view header, std::string_view body) = 0;
  /// The same, but it may keep `body` instead of a copy while the frame is queued.
  virtual void send_shared_frame(std::string_view header, const SharedBytes& body) {
    send_frame(header, body.get_view());
  }
  virtual size_t get_queued_bytes() const = 0;
  /// Declares the size of the output that the owner holds until the peer asks for it. The limits on
  /// unsent frames apply to that too.
  virtual void set_withheld_bytes(size_t size_bytes) {}
  /// Valid once a frame has arrived.
  virtual PeerRole get_peer_role() const = 0;
  /// The get_resource_group_id of the group that the peer's credentials name, or 0.
  virtual uint64_t get_peer_group_id() const { return 0; }
  /// True if it was accepted with a descriptor that is reserved for servers and administrators.
  virtual bool exceeds_client_limit() const { return false; }
  /// Exempts an accepted connection from NetworkMemoryLimits, because its peer is a server, which
  /// has flow control of its own.
  virtual void exempt_from_limits() {}
  /// Declares that the received frames are sent on `destination`, of the same Network. Reading then
  /// pauses while that has a backlog, which counts toward NetworkMemoryLimits::request_bytes if the
  /// limits apply to either connection.
  virtual void couple_input(Connection& destination) {}
  /// True if the peer's machine answered that no process listens at the address.
  virtual bool is_rejected() const = 0;
};

/// Destroying a listener stops accepting.
class Listener {
 public:
  virtual ~Listener() = default;
};

/// Bounds on the buffers of accepted connections.
struct NetworkMemoryLimits {
  /// Of all idle connections. A further one has Connection::exceeds_client_limit.
  size_t connection_bytes = SIZE_MAX;
  /// Of all partly received frames. A further frame waits, unless it is the only one.
  size_t request_bytes = SIZE_MAX;
  size_t max_request_bytes = SIZE_MAX;
  /// Of all unsent frames. Above it, the clients that read nothing are disconnected.
  size_t response_bytes = SIZE_MAX;
};

struct NetworkMemoryUsage {
  size_t total_bytes = 0;
  /// The part that NetworkMemoryLimits::response_bytes applies to.
  size_t response_bytes = 0;
};

class Network {
 public:
  using AcceptCallback = std::function<ConnectionCallbacks(std::unique_ptr<Connection>)>;

  virtual ~Network() = default;

  /// Returns at once; frames queue until the connection is established.
  virtual std::unique_ptr<Connection> open_connection(const Address& address,
                                                      ConnectionCallbacks callbacks) = 0;
  virtual Result<std::unique_ptr<Listener>> open_listener(const Address& address,
                                                          AcceptCallback on_accept) = 0;

  /// The defaults are for networks whose buffers are not in this process.
  virtual void limit_memory(const NetworkMemoryLimits& limits) {}
  virtual NetworkMemoryUsage get_memory_usage() const { return {}; }
};

}  // namespace nyala
