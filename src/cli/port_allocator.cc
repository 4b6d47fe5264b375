#include "cli/port_allocator.h"

#include <netinet/in.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <fstream>
#include <random>
#include <ranges>

#include "cli/directory_lock.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;

constexpr int kBlockSize = 16;
constexpr int kLowestPort = 10000;
constexpr int kPortLimit = 20000;

/// Returns the first port of each candidate block, in random order.
std::vector<int> list_candidate_blocks() {
  int ephemeral_lower = 32768;
  int ephemeral_upper = 60999;
  std::ifstream("/proc/sys/net/ipv4/ip_local_port_range") >> ephemeral_lower >> ephemeral_upper;
  std::vector<int> blocks;
  for (int port = kLowestPort; port + kBlockSize <= kPortLimit; port += kBlockSize) {
    blocks.push_back(port);
  }
  std::ranges::shuffle(blocks, std::random_device());
  std::ranges::stable_partition(blocks, [&](int port) {
    return port + kBlockSize <= ephemeral_lower || port > ephemeral_upper;
  });
  return blocks;
}

}  // namespace

bool is_port_free(uint16_t port) {
  const int descriptor = socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0);
  const int is_enabled = 1;
  setsockopt(descriptor, SOL_SOCKET, SO_REUSEADDR, &is_enabled, sizeof is_enabled);
  const sockaddr_in address{AF_INET, htons(port), {htonl(INADDR_LOOPBACK)}};
  const bool is_free =
      bind(descriptor, reinterpret_cast<const sockaddr*>(&address), sizeof address) == 0;
  close(descriptor);
  return is_free;
}

Result<std::vector<uint16_t>> reserve_free_ports(const fs::path& cluster_directory,
                                                 size_t port_count) {
  // A reservation is a symbolic link to the cluster. Without a usable registry, the random order
  // and the test for free ports still make a collision unlikely.
  const fs::path registry = fmt::format("/tmp/nyala-ports-{}", geteuid());
  mkdir(registry.c_str(), S_IRWXU);
  struct stat status{};
  const bool has_registry = lstat(registry.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
                            status.st_uid == geteuid();
  const Result<DirectoryLock> lock =
      has_registry ? DirectoryLock::acquire_lock(registry) : DirectoryLock();

  std::vector<uint16_t> ports;
  for (const bool respects_reservations : {has_registry, false}) {
    for (const int first_port : list_candidate_blocks()) {
      if (ports.size() >= port_count) return ports;
      const auto block = std::views::iota(first_port, first_port + kBlockSize);
      const fs::path link = registry / std::to_string(first_port);
      std::error_code error;
      if ((respects_reservations && fs::exists(link, error)) ||
          std::ranges::contains(ports, first_port) || !std::ranges::all_of(block, is_port_free)) {
        continue;
      }
      if (has_registry) {
        fs::remove(link, error);
        fs::create_directory_symlink(cluster_directory, link, error);
      }
      ports.append_range(block | std::views::take(port_count - ports.size()));
    }
  }
  return make_error(ErrorCode::kResourceExhausted,
                    "fewer than {} ports are free between {} and {}: pass --base-port", port_count,
                    kLowestPort, kPortLimit);
}

}  // namespace nyala
