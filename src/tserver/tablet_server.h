// The tablet server. docs/internals/tablet-server.md describes it.
#pragma once

#include <functional>
#include <memory>
#include <optional>

#include "exec/cache/scan_cache.h"
#include "server/server.h"
#include "storage/clustered_copies.h"
#include "storage/tablet_store.h"
#include "tserver/maintenance/maintenance_policy.h"
#include "tserver/slow_request_log.h"

namespace nyala {

struct TabletServerOptions {
  /// Covers write buffers, retry records, log entries, the block cache, scans and queues.
  size_t memory_limit_bytes = size_t{1} << 30;
  /// block_cache_bytes and dirty_page_limit_bytes are ignored: both follow from the memory limit.
  StorageOptions storage;
  MaintenanceOptions maintenance;
  /// 0 turns the scan cache off. The default is 1/32 of the memory limit, and the maximum is 1/8.
  std::optional<size_t> scan_cache_bytes;
  /// Its limit_bytes is ignored: it is scan_cache_bytes.
  ScanCacheOptions scan_cache;
  /// Its limit_bytes is ignored: it is 1/8 of the memory limit. They are off with the scan cache.
  ClusteredCopyOptions clustered_copies;
  /// The rows of a load are written as a file only from this size on, per tablet.
  size_t min_load_file_bytes = 1 << 20;
  /// Reads and writes that take this long are logged.
  Duration slow_request_threshold = SlowRequestLog::kDefaultThreshold;
  /// The server sends its rows of the query history. Off only in the scenarios that do not read it.
  bool reports_activity = false;
  /// Returns the resident size of the process. Null where that says nothing about this server, as
  /// in simulation.
  std::function<size_t()> read_resident_bytes;
  /// Returns the allocator's free memory to the operating system. If set, it runs on the executor
  /// at each poll while the resident size holds the memory budget below its maximum.
  std::function<void()> release_free_memory;
  /// Runs once under a limit that is not small, when the resident size first exceeds
  /// get_shortage_threshold_bytes.
  std::function<void()> on_memory_shortage;
};

/// Opens the data directory and starts listening; the rest of the start is asynchronous. It uses
/// nothing but `environment`, so it also runs in simulation.
/// Errors: kInvalidArgument for a scan cache above its maximum or a memory limit below
/// kMinServerMemoryBytes, or without read_resident_bytes below kMinAccountedLimitBytes, and those
/// of ClusterMember::start_member.
Result<std::unique_ptr<Server>> start_tablet_server(Environment& environment,
                                                    ServerOptions server_options,
                                                    const TabletServerOptions& options);

}  // namespace nyala
