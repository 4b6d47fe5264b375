// Divides the process's file descriptors, so that connections cannot take those that storage needs.
#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

namespace nyala {

/// The kernel always allocates the lowest free descriptor number. An accepted connection is kept
/// only if its number is low enough, which leaves the higher ones to files and outgoing connections
/// without any counting.
struct DescriptorBudget {
  /// Divides the current soft RLIMIT_NOFILE.
  static DescriptorBudget read_budget() {
    rlimit limit{};
    getrlimit(RLIMIT_NOFILE, &limit);
    const size_t total_count = limit.rlim_cur;
    const size_t eighth_count = std::min<size_t>(total_count / 8, 1024);
    return {.client_end = total_count - 4 * eighth_count,
            .connection_end = total_count - 3 * eighth_count,
            .max_cached_file_count = eighth_count / 2};
  }

  /// Connections from this number on serve only other servers and administrators.
  size_t client_end = 0;
  /// Connections from this number on are closed at once.
  size_t connection_end = 0;
  /// For the data files that stay open between reads. Each may have a second descriptor for direct
  /// reads.
  size_t max_cached_file_count = 0;
};

}  // namespace nyala
