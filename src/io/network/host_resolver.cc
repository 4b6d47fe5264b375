#include "io/network/host_resolver.h"

#include <pthread.h>

#include <asio/as_tuple.hpp>
#include <asio/ip/tcp.hpp>
#include <asio/use_awaitable.hpp>
#include <mutex>
#include <thread>

#include "common/process/blocked_signals.h"

namespace nyala {
namespace {

/// How long connections wait for a lookup, if the name has known addresses and if it has none.
constexpr Duration kRefreshWait = std::chrono::milliseconds(100);
constexpr Duration kLookupWait = std::chrono::seconds(10);

}  // namespace

HostAddresses look_up_system_host(const std::string& host_name) {
  // The synchronous resolver calls getaddrinfo on this thread, and its context needs no descriptor.
  asio::io_context context;
  asio::error_code error;
  std::vector<asio::ip::address> addresses;
  for (const auto& entry : asio::ip::tcp::resolver(context).resolve(host_name, "0", error)) {
    addresses.push_back(entry.endpoint().address());
  }
  if (error) return make_error(ErrorCode::kUnavailable, "{}", error.message());
  return addresses;
}

struct HostResolver::Mailbox {
  std::mutex mutex;
  HostResolver* resolver = nullptr;  ///< Guarded. Null once the resolver is destroyed.
};

HostResolver::HostResolver(AsioEventLoop& loop, HostLookup look_up_host)
    : loop_(loop), look_up_host_(std::move(look_up_host)), mailbox_(std::make_shared<Mailbox>()) {
  mailbox_->resolver = this;
}

HostResolver::~HostResolver() {
  const std::lock_guard lock(mailbox_->mutex);
  mailbox_->resolver = nullptr;
}

asio::awaitable<HostAddresses> HostResolver::resolve_host(std::string host_name) {
  asio::error_code parse_error;
  const asio::ip::address address = asio::ip::make_address(host_name, parse_error);
  if (!parse_error) co_return std::vector{address};
  Host& host = hosts_[host_name];
  if (!host.wakeup) {
    host.wakeup = std::make_unique<asio::steady_timer>(loop_.get_context(),
                                                       host.addresses ? kRefreshWait : kLookupWait);
    start_lookup(host_name);
  }
  co_await host.wakeup->async_wait(asio::as_tuple(asio::use_awaitable));
  co_return host.addresses;
}

void HostResolver::start_lookup(const std::string& host_name) {
  const BlockedSignals blocked_signals;
  const auto post_result = [mailbox = mailbox_, host_name](HostAddresses addresses) {
    const std::lock_guard lock(mailbox->mutex);
    if (mailbox->resolver == nullptr) return;
    mailbox->resolver->loop_.post_task(
        [resolver = mailbox->resolver, host_name, addresses = std::move(addresses)] {
          resolver->finish_lookup(host_name, addresses);
        });
  };
  try {
    std::thread([=, look_up_host = look_up_host_] {
      post_result(look_up_host(host_name));
    }).detach();
  } catch (const std::system_error& error) {
    post_result(make_error(ErrorCode::kUnavailable, "cannot start a thread to look up {}: {}",
                           host_name, error.what()));
  }
}

void HostResolver::finish_lookup(const std::string& host_name, HostAddresses addresses) {
  Host& host = hosts_.at(host_name);
  if (addresses || !host.addresses) host.addresses = std::move(addresses);
  host.wakeup.reset();
}

}  // namespace nyala
