#include "io/security/local_users.h"

#include <linux/inet_diag.h>
#include <linux/netlink.h>
#include <linux/sock_diag.h>
#include <netinet/tcp.h>
#include <pwd.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <cstring>
#include <fstream>
#include <optional>
#include <sstream>

namespace nyala {
namespace {

using asio::ip::tcp;

/// The kernel gives the same error for an unknown socket and for an unsupported query.
std::atomic<bool> has_netlink_answered = false;

/// Returns the address in network byte order.
std::vector<uint32_t> get_address_words(const tcp::endpoint& endpoint) {
  if (endpoint.address().is_v4()) return {htonl(endpoint.address().to_v4().to_uint())};
  const auto bytes = endpoint.address().to_v6().to_bytes();
  std::vector<uint32_t> words(bytes.size() / sizeof(uint32_t));
  std::memcpy(words.data(), bytes.data(), bytes.size());
  return words;
}

/// Returns the owner of the established socket at `source`. A closed one would be reported as
/// root's.
std::optional<uid_t> query_socket_owner(const tcp::endpoint& source, const tcp::endpoint& target) {
  struct {
    nlmsghdr header;
    inet_diag_req_v2 body;
  } request{{.nlmsg_len = sizeof request,
             .nlmsg_type = SOCK_DIAG_BY_FAMILY,
             .nlmsg_flags = NLM_F_REQUEST},
            {.sdiag_family = static_cast<uint8_t>(source.protocol().family()),
             .sdiag_protocol = IPPROTO_TCP,
             .id = {.idiag_sport = htons(source.port()),
                    .idiag_dport = htons(target.port()),
                    .idiag_cookie = {INET_DIAG_NOCOOKIE, INET_DIAG_NOCOOKIE}}}};
  std::ranges::copy(get_address_words(source), request.body.id.idiag_src);
  std::ranges::copy(get_address_words(target), request.body.id.idiag_dst);
  struct {
    nlmsghdr header;
    inet_diag_msg body;
  } response{};
  const int descriptor = socket(AF_NETLINK, SOCK_DGRAM | SOCK_CLOEXEC, NETLINK_SOCK_DIAG);
  if (descriptor < 0) return std::nullopt;
  // The kernel responds inside send.
  const bool has_response =
      send(descriptor, &request, sizeof request, 0) == sizeof request &&
      recv(descriptor, &response, sizeof response, MSG_DONTWAIT) == sizeof response;
  close(descriptor);
  if (!has_response || response.header.nlmsg_type != SOCK_DIAG_BY_FAMILY) return std::nullopt;
  has_netlink_answered = true;
  if (response.body.idiag_state != TCP_ESTABLISHED) return std::nullopt;
  return response.body.idiag_uid;
}

std::string format_table_endpoint(const tcp::endpoint& endpoint) {
  std::string text;
  for (const uint32_t word : get_address_words(endpoint)) text += fmt::format("{:08X}", word);
  return fmt::format("{}:{:04X}", text, endpoint.port());
}

/// The same, for sandboxes without netlink. Its cost is linear in the machine's connections.
std::optional<uid_t> read_socket_owner(const tcp::endpoint& source, const tcp::endpoint& target) {
  const std::string key = fmt::format(": {} {} {:02X} ", format_table_endpoint(source),
                                      format_table_endpoint(target), int{TCP_ESTABLISHED});
  std::ifstream table(source.address().is_v4() ? "/proc/net/tcp" : "/proc/net/tcp6");
  for (std::string line; std::getline(table, line);) {
    const size_t offset = line.find(key);
    if (offset == std::string::npos) continue;
    std::istringstream fields(line.substr(offset + key.size()));
    std::string skipped;
    if (uid_t user_id = 0; fields >> skipped >> skipped >> skipped >> user_id) return user_id;
  }
  return std::nullopt;
}

}  // namespace

uid_t choose_gateway_user_id() {
  uid_t user_id = 61857;  // Distributions allocate no permanent account in this range.
  passwd entry{};
  std::array<char, 4096> buffer;
  for (passwd* found = nullptr;
       getpwuid_r(user_id, &entry, buffer.data(), buffer.size(), &found) == 0 && found;) {
    ++user_id;
  }
  return user_id;
}

Result<bool> is_peer_user_trusted(const tcp::endpoint& local, const tcp::endpoint& remote) {
  std::optional<uid_t> user_id = query_socket_owner(remote, local);
  if (!has_netlink_answered) user_id = read_socket_owner(remote, local);
  if (!user_id) {
    return make_error(ErrorCode::kUnavailable, "cannot find the user of the client at port={}",
                      remote.port());
  }
  return *user_id == geteuid() || *user_id == 0 || *user_id == choose_gateway_user_id();
}

}  // namespace nyala
