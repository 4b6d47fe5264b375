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
  /// The last callback. The code is kUnavailable or kPermissionDenied if no frame was delivered to
  /// the peer, and kConnectionLost otherwise.
  std::function<void(const Error& error)> on_close;
};

/// Destroying a connection closes it without a callback, and is allowed inside a callback.
class Connection {
 public:
  virtual ~Connection() = default;

  /// Queues the concatenation as one frame. The frames of one loop iteration share a system call.
  virtual void send_frame(std::string_view header, std::string_view body) = 0;
  virtual size_t get_queued_bytes() const = 0;
  /// Valid once a frame has arrived.
  virtual PeerRole get_peer_role() const = 0;
  /// True if it was accepted with a descriptor that is reserved for servers and administrators.
  virtual bool exceeds_client_limit() const { return false; }
  /// True if the peer's machine answered that no process listens at the address.
  virtual bool is_refused() const = 0;
};

/// Destroying a listener stops accepting.
class Listener {
 public:
  virtual ~Listener() = default;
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
};

}  // namespace nyala
