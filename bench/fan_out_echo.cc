// Measures the least time that one request to every server can take: a TCP echo with no work.
//
//   fan_out_echo serve HOST:PORT
//   fan_out_echo probe HOST:PORT...
//
// A probe prints one line per round until it is killed: the Unix time, and when each server had
// answered, in ms. It leaves out a server that has not answered an earlier round, and prints -1.
#include <netdb.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <unistd.h>

#include <chrono>
#include <cstdio>
#include <string>
#include <thread>
#include <vector>

namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;

/// No multiple of the periods of the benchmark's schedules.
constexpr auto kRoundInterval = 47ms;
constexpr auto kRoundTimeout = 2s;
constexpr timeval kConnectTimeout{.tv_sec = 1};

/// Returns a socket on which `attach`, which is bind or connect, has succeeded, or -1.
int open_socket(const std::string& address, decltype(&connect) attach) {
  const size_t colon_index = address.rfind(':');
  const addrinfo hints{.ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* resolved = nullptr;
  if (const int error = getaddrinfo(address.substr(0, colon_index).c_str(),
                                    address.substr(colon_index + 1).c_str(), &hints, &resolved)) {
    std::fprintf(stderr, "%s: %s\n", address.c_str(), gai_strerror(error));
    return -1;
  }
  int descriptor = socket(AF_INET, SOCK_STREAM, 0);
  const int is_enabled = 1;
  setsockopt(descriptor, IPPROTO_TCP, TCP_NODELAY, &is_enabled, sizeof is_enabled);
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  setsockopt(descriptor, SOL_SOCKET, SO_SNDTIMEO, &kConnectTimeout, sizeof kConnectTimeout);
  if (attach(descriptor, resolved->ai_addr, resolved->ai_addrlen) != 0) {
    std::perror(address.c_str());
    close(descriptor);
    descriptor = -1;
  }
  freeaddrinfo(resolved);
  return descriptor;
}

bool send_byte(int descriptor) { return send(descriptor, "", 1, MSG_NOSIGNAL) == 1; }

bool receive_byte(int descriptor, int flags = 0) {
  char byte = 0;
  return recv(descriptor, &byte, 1, flags) == 1;
}

int serve_echoes(const std::string& address) {
  const int listener = open_socket(address, bind);
  if (listener < 0 || listen(listener, SOMAXCONN) != 0) return 1;
  for (int peer = 0; (peer = accept(listener, nullptr, nullptr)) >= 0;) {
    std::thread([peer] {
      while (receive_byte(peer) && send_byte(peer)) {
      }
      close(peer);
    }).detach();
  }
  return 1;
}

struct Peer {
  int descriptor = -1;
  bool is_answer_pending = false;
};

/// Returns the time of each peer's answer in ms, or -1.
std::vector<double> run_round(std::vector<Peer>& peers) {
  for (Peer& peer : peers) {
    if (peer.is_answer_pending)
      peer.is_answer_pending = !receive_byte(peer.descriptor, MSG_DONTWAIT);
  }
  const Clock::time_point start_time = Clock::now();
  std::vector<pollfd> events;
  size_t pending_count = 0;
  for (Peer& peer : peers) {
    const bool is_sent = !peer.is_answer_pending && send_byte(peer.descriptor);
    events.push_back({is_sent ? peer.descriptor : -1, POLLIN, 0});
    peer.is_answer_pending = true;
    pending_count += is_sent;
  }
  std::vector<double> times(peers.size(), -1);
  const auto get_elapsed_ms = [&] {
    return std::chrono::duration<double, std::milli>(Clock::now() - start_time).count();
  };
  while (pending_count > 0 && poll(events.data(), events.size(), kRoundTimeout / 1ms) > 0) {
    for (size_t index = 0; index < peers.size(); ++index) {
      if (events[index].revents == 0) continue;
      peers[index].is_answer_pending = !receive_byte(events[index].fd);
      events[index].fd = -1;
      times[index] = get_elapsed_ms();
      --pending_count;
    }
  }
  for (size_t index = 0; index < peers.size(); ++index) {
    if (events[index].fd >= 0) times[index] = get_elapsed_ms();
  }
  return times;
}

int probe_servers(const std::vector<std::string>& addresses) {
  std::vector<Peer> peers;
  for (const std::string& address : addresses) peers.push_back({open_socket(address, connect)});
  while (true) {
    const Clock::time_point start_time = Clock::now();
    const std::chrono::duration<double> unix_time =
        std::chrono::system_clock::now().time_since_epoch();
    std::printf("%.3f", unix_time.count());
    for (const double time : run_round(peers)) std::printf(" %.1f", time);
    std::puts("");
    if (std::fflush(stdout) != 0) return 1;
    std::this_thread::sleep_until(start_time + kRoundInterval);
  }
}

}  // namespace

int main(int argc, char** argv) {
  const std::vector<std::string> arguments(argv + 1, argv + argc);
  if (arguments.size() == 2 && arguments[0] == "serve") return serve_echoes(arguments[1]);
  if (arguments.size() >= 2 && arguments[0] == "probe")
    return probe_servers({arguments.begin() + 1, arguments.end()});
  std::fputs("Usage: fan_out_echo serve HOST:PORT | fan_out_echo probe HOST:PORT...\n", stderr);
  return 2;
}
