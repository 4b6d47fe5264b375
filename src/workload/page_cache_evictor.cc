#include "workload/page_cache_evictor.h"

#include <fcntl.h>
#include <unistd.h>

#include <filesystem>

#include "cli/local_cluster.h"

namespace nyala::workload {
namespace {

constexpr auto kEvictionInterval = std::chrono::milliseconds(100);

/// Skips what the server removes meanwhile.
void evict_files(const std::string& directory) {
  std::error_code error;
  for (std::filesystem::recursive_directory_iterator entry(directory, error), end;
       !error && entry != end; entry.increment(error)) {
    if (entry->path().filename() == "wal") entry.disable_recursion_pending();
    const int descriptor = open(entry->path().c_str(), O_RDONLY | O_CLOEXEC);
    if (descriptor < 0) continue;
    posix_fadvise(descriptor, 0, 0, POSIX_FADV_DONTNEED);
    close(descriptor);
  }
}

}  // namespace

Result<std::jthread> start_page_cache_eviction(const std::string& cluster_directory) {
  ASSIGN_OR_RETURN(const LocalClusterStatus cluster, get_local_cluster_status(cluster_directory));
  return std::jthread([nodes = cluster.nodes](const std::stop_token& stop_token) {
    while (!stop_token.stop_requested()) {
      for (const NodeStatus& node : nodes) {
        if (node.role == NodeRole::kTabletServer) evict_files(node.data_directory);
      }
      std::this_thread::sleep_for(kEvictionInterval);
    }
  });
}

}  // namespace nyala::workload
