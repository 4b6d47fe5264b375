// The tablet server's Prometheus metrics. docs/internals/tablet-server.md lists them.
#pragma once

#include "common/ids.h"
#include "common/process/metrics.h"
#include "tserver/slow_request_log.h"
#include "tserver/table_activity.h"

namespace nyala {

/// Every metric is thread-safe.
struct TabletServerMetrics {
  explicit TabletServerMetrics(MetricRegistry& registry);

  prometheus::Counter& written_rows;
  prometheus::Counter& throttled_writes;
  prometheus::Counter& rejected_writes;
  prometheus::Counter& apply_suspensions;
  prometheus::Counter& recovered_transactions;
  prometheus::Histogram& write_latency;

  prometheus::Counter& scanned_rows;
  prometheus::Counter& pruned_blocks;
  prometheus::Counter& clustered_scans;
  prometheus::Counter& scan_cache_hit_rows;
  prometheus::Counter& scan_cache_corrected_rows;
  prometheus::Counter& view_builds;
  prometheus::Counter& scan_cpu_seconds;
  prometheus::Counter& warming_scans;
  prometheus::Counter& cancelled_scans;
  prometheus::Counter& rejected_scans;
  prometheus::Gauge& running_scans;
  prometheus::Histogram& scan_latency;
  prometheus::Histogram& safe_time_wait;

  prometheus::Counter& flushes;
  prometheus::Counter& compactions;
  prometheus::Counter& examined_tablets;
  prometheus::Counter& scrub_passes;
  prometheus::Gauge& is_disk_full;

  prometheus::Gauge& replicas;
  prometheus::Gauge& leaders;
  prometheus::Gauge& snapshot_leases;
  prometheus::Gauge& disk_bytes;
  prometheus::Gauge& history_bytes;
  prometheus::Gauge& files;
  prometheus::Gauge& max_rowsets;
  prometheus::Gauge& merge_backlog;
  prometheus::Gauge& unflushed_bytes;

  prometheus::Gauge& memory_limit_bytes;
  prometheus::Gauge& memory_bytes;
  prometheus::Gauge& pinned_memory_bytes;
  prometheus::Gauge& retry_record_bytes;
  prometheus::Gauge& scan_memory_bytes;
  prometheus::Gauge& scan_cache_bytes;
  prometheus::Gauge& write_pressure;

  /// Only the event loop uses these three.
  TableActivity tables;
  SlowRequestLog slow_reads{"read"};
  SlowRequestLog slow_writes{"write"};
};

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace nyala
