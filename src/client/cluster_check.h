// Verifies that every tablet is fully replicated and that its replicas hold the same rows.
#pragma once

#include <string>
#include <vector>

#include "client/client.h"

namespace nyala {

struct TableCheck {
  std::string name;
  size_t tablet_count = 0;
  /// At the snapshot that was compared, in the tablets that at least one replica reported.
  uint64_t row_count = 0;
  /// One sentence each. The table is healthy if there is none.
  std::vector<std::string> problems;
  /// Replicas with one schema version hold different rows, which waiting will not repair.
  bool has_divergent_replicas = false;
};

/// Checks the named tables, or all, while writes continue. Runs the environment's loop until it
/// has finished. A replica fails once it has been unavailable for options.default_timeout.
/// A table that is dropped meanwhile is omitted. An error means that the catalog could not be read.
Result<std::vector<TableCheck>> check_cluster(Environment& environment,
                                              const ClientOptions& options,
                                              const std::vector<std::string>& table_names = {});

}  // namespace nyala
