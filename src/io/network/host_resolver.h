// Looks up host names without letting one name delay another. Internal to src/io.
#pragma once

#include <asio/awaitable.hpp>
#include <asio/ip/address.hpp>
#include <functional>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "common/result.h"
#include "io/runtime/asio_event_loop.h"

namespace nyala {

using HostAddresses = Result<std::vector<asio::ip::address>>;
/// Blocks. Runs on several threads at once, and may outlive the resolver.
using HostLookup = std::function<HostAddresses(const std::string& host_name)>;

HostAddresses look_up_system_host(const std::string& host_name);

/// getaddrinfo cannot be interrupted, so each lookup has a detached thread. A name has at most one
/// lookup at a time. Thread ownership: the event loop.
class HostResolver {
 public:
  HostResolver(AsioEventLoop& loop, HostLookup look_up_host);
  /// Does not wait for lookups.
  ~HostResolver();

  /// If the lookup fails or is slow, returns the name's last known addresses, provided that it has
  /// any. An IP address needs no lookup.
  asio::awaitable<HostAddresses> resolve_host(std::string host_name);

 private:
  struct Mailbox;

  struct Host {
    HostAddresses addresses = make_error(ErrorCode::kUnavailable, "the name lookup timed out");
    /// Set during a lookup. The waiters wake when it expires, or is cancelled by the result.
    std::unique_ptr<asio::steady_timer> wakeup;
  };

  void start_lookup(const std::string& host_name);
  void finish_lookup(const std::string& host_name, HostAddresses addresses);

  AsioEventLoop& loop_;
  const HostLookup look_up_host_;
  const std::shared_ptr<Mailbox> mailbox_;
  std::map<std::string, Host> hosts_;
};

}  // namespace nyala
