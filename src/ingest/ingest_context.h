// What `nyala ingest` gives to each source.
#pragma once

#include <functional>
#include <string_view>

#include "client/blocking_client.h"
#include "ingest/ingest_statistics.h"

namespace nyala {

/// Any thread may use it.
struct IngestContext {
  /// Its is_interrupted is true from some seconds after a stop request, to let a commit finish.
  ConnectOptions connection;
  /// That of a local cluster, or empty.
  std::string cluster_directory;
  /// True once SIGINT or SIGTERM has arrived. The source then returns success or kCancelled.
  std::function<bool()> is_stop_requested;
  std::function<void(std::string_view)> report_notice;
  IngestStatistics& statistics;
};

}  // namespace nyala
