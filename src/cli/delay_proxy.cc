#include "cli/delay_proxy.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/prctl.h>
#include <sys/resource.h>
#include <unistd.h>

#include <array>
#include <cstring>
#include <deque>
#include <thread>
#include <vector>

namespace nyala {
namespace {

using Clock = std::chrono::steady_clock;

/// Per direction of a connection. Above it the proxy stops reading, as a full TCP window does.
constexpr size_t kMaxQueuedBytes = size_t{4} << 20;
constexpr size_t kReadBufferBytes = size_t{256} << 10;

sockaddr_in make_loopback_address(uint16_t port) {
  return {.sin_family = AF_INET, .sin_port = htons(port), .sin_addr = {htonl(INADDR_LOOPBACK)}};
}

void enable_socket_option(int descriptor, int level, int option) {
  const int is_enabled = 1;
  setsockopt(descriptor, level, option, &is_enabled, sizeof is_enabled);
}

/// Empty `bytes` mark the end of the stream.
struct Segment {
  Clock::time_point due_time;
  std::string bytes;
  size_t sent_size = 0;
};

/// One socket, and what has been read from it but not yet sent to the other.
struct Endpoint {
  int descriptor = -1;
  std::deque<Segment> segments;
  size_t queued_bytes = 0;
  bool has_ended = false;
};
using Link = std::array<Endpoint, 2>;

class RouteForwarder {
 public:
  RouteForwarder(int listener, uint16_t target_port, Clock::duration delay)
      : listener_(listener), target_port_(target_port), delay_(delay) {}

  [[noreturn]] void forward_connections() {
    while (true) {
      wait_for_events();
      for (size_t index = 0; index < 2 * links_.size(); ++index) {
        if ((events_[index].revents & ~POLLOUT) != 0) read_segment(links_[index / 2][index % 2]);
      }
      for (Link& link : links_) {
        if (send_segments(link[0], link[1]) && send_segments(link[1], link[0])) continue;
        for (Endpoint& endpoint : link) close(std::exchange(endpoint.descriptor, -1));
      }
      std::erase_if(links_, [](const Link& link) { return link[0].descriptor < 0; });
      if (events_.back().revents != 0) accept_connection();
    }
  }

 private:
  void wait_for_events() {
    const Clock::time_point now = Clock::now();
    Clock::duration timeout = std::chrono::hours(1);
    events_.clear();
    for (const Link& link : links_) {
      for (const size_t side : {0, 1}) {
        const Endpoint& endpoint = link[side];
        int16_t events =
            !endpoint.has_ended && endpoint.queued_bytes < kMaxQueuedBytes ? POLLIN : 0;
        if (const auto& segments = link[1 - side].segments; !segments.empty()) {
          if (segments.front().due_time <= now) {
            events |= POLLOUT;
          } else {
            timeout = std::min(timeout, segments.front().due_time - now);
          }
        }
        events_.push_back({events == 0 ? -1 : endpoint.descriptor, events, 0});
      }
    }
    events_.push_back({listener_, POLLIN, 0});
    const timespec time{timeout.count() / std::nano::den, timeout.count() % std::nano::den};
    ppoll(events_.data(), events_.size(), &time, nullptr);
  }

  void read_segment(Endpoint& source) {
    const ssize_t size = recv(source.descriptor, buffer_.data(), buffer_.size(), MSG_DONTWAIT);
    if (source.has_ended || (size < 0 && errno == EAGAIN)) return;
    source.has_ended = size <= 0;
    source.segments.push_back({Clock::now() + delay_, buffer_.substr(0, std::max(size, 0L))});
    source.queued_bytes += source.segments.back().bytes.size();
  }

  /// Returns false if the connection has ended.
  static bool send_segments(Endpoint& source, const Endpoint& target) {
    while (!source.segments.empty() && source.segments.front().due_time <= Clock::now()) {
      Segment& segment = source.segments.front();
      if (segment.bytes.empty()) return false;
      const ssize_t size =
          send(target.descriptor, segment.bytes.data() + segment.sent_size,
               segment.bytes.size() - segment.sent_size, MSG_DONTWAIT | MSG_NOSIGNAL);
      if (size < 0) return errno == EAGAIN;
      source.queued_bytes -= size;
      segment.sent_size += size;
      if (segment.sent_size == segment.bytes.size()) source.segments.pop_front();
    }
    return true;
  }

  void accept_connection() {
    const std::array descriptors = {accept(listener_, nullptr, nullptr),
                                    socket(AF_INET, SOCK_STREAM, 0)};
    const sockaddr_in address = make_loopback_address(target_port_);
    if (descriptors[0] < 0 ||
        connect(descriptors[1], reinterpret_cast<const sockaddr*>(&address), sizeof address) != 0) {
      for (const int descriptor : descriptors) close(descriptor);
      return;
    }
    for (const int descriptor : descriptors)
      enable_socket_option(descriptor, IPPROTO_TCP, TCP_NODELAY);
    links_.push_back({{{descriptors[0]}, {descriptors[1]}}});
  }

  const int listener_;
  const uint16_t target_port_;
  const Clock::duration delay_;
  std::vector<Link> links_;
  /// Two per link, and then that of the listener.
  std::vector<pollfd> events_;
  std::string buffer_ = std::string(kReadBufferBytes, '\0');
};

Result<int> open_listener(uint16_t port) {
  const int listener = socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK, 0);
  enable_socket_option(listener, SOL_SOCKET, SO_REUSEADDR);
  const sockaddr_in address = make_loopback_address(port);
  if (bind(listener, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0 &&
      listen(listener, SOMAXCONN) == 0) {
    return listener;
  }
  return make_error(ErrorCode::kIoError, "cannot listen on 127.0.0.1:{}: {}", port,
                    std::strerror(errno));
}

}  // namespace

Result<void> run_delay_proxy(std::span<const ProxyRoute> routes,
                             std::chrono::nanoseconds round_trip) {
  // The default slack would add up to 50 microseconds to each delay.
  prctl(PR_SET_TIMERSLACK, 1000);
  rlimit descriptor_limit{};
  getrlimit(RLIMIT_NOFILE, &descriptor_limit);
  descriptor_limit.rlim_cur = descriptor_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &descriptor_limit);
  std::vector<RouteForwarder> forwarders;
  for (const auto& [listen_port, target_port] : routes) {
    ASSIGN_OR_RETURN(const int listener, open_listener(listen_port));
    forwarders.emplace_back(listener, target_port, round_trip / 2);
  }
  std::vector<std::jthread> threads;
  for (RouteForwarder& forwarder : forwarders)
    threads.emplace_back([&forwarder] { forwarder.forward_connections(); });
  return {};
}

}  // namespace nyala
