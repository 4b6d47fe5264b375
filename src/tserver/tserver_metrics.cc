#include "tserver/tserver_metrics.h"

namespace nyala {

TabletServerMetrics::TabletServerMetrics(MetricRegistry& registry)
    : written_rows(get_counter(registry, "nyala_written_rows_total",
                               "Rows of the writes that this server acknowledged as leader")),
      throttled_writes(get_counter(registry, "nyala_throttled_writes_total",
                                   "Write requests delayed by write pressure")),
      rejected_writes(get_counter(registry, "nyala_rejected_writes_total",
                                  "Write requests rejected for lack of memory or disk space")),
      apply_suspensions(get_counter(registry, "nyala_apply_suspensions_total",
                                    "Times that committed entries had to wait for a flush")),
      recovered_transactions(
          get_counter(registry, "nyala_recovered_transactions_total",
                      "Attempts to resolve a transaction whose coordinator was silent.")),
      write_latency(get_latency_histogram(registry, "nyala_write_seconds",
                                          "Time from a write request to its response")),
      scanned_rows(get_counter(registry, "nyala_scanned_rows_total",
                               "Rows in the blocks that scans did not prune")),
      pruned_blocks(get_counter(registry, "nyala_pruned_blocks_total",
                                "Blocks that scans skipped by their statistics")),
      scan_cpu_seconds(get_counter(registry, "nyala_scan_cpu_seconds_total",
                                   "CPU time of scans, row stream chunks and checksums")),
      warming_scans(get_counter(registry, "nyala_warming_scans_total",
                                "Scans repeated on followers to keep their pages cached")),
      cancelled_scans(
          get_counter(registry, "nyala_cancelled_scans_total",
                      "Reads abandoned after a timeout, cancellation or disconnection")),
      rejected_scans(get_counter(registry, "nyala_rejected_scans_total",
                                 "Reads rejected for lack of memory or queue space")),
      delayed_queries(get_counter(registry, "nyala_delayed_queries_total",
                                  "Queries that waited for their snapshot because of overload")),
      running_scans(get_gauge(registry, "nyala_running_scans",
                              "Reads that are waiting for their snapshot, queued or running")),
      scan_latency(get_latency_histogram(registry, "nyala_scan_seconds",
                                         "Time from a read request to its response")),
      safe_time_wait(get_latency_histogram(registry, "nyala_safe_time_wait_seconds",
                                           "Time that a read waited for its snapshot to be safe")),
      flushes(get_counter(registry, "nyala_flushes_total", "Completed tablet flushes")),
      compactions(get_counter(registry, "nyala_compactions_total", "Completed merge compactions")),
      examined_tablets(get_counter(registry, "nyala_maintenance_examinations_total",
                                   "Times that the scheduler has read the state of a tablet")),
      scrub_passes(get_counter(registry, "nyala_scrub_passes_total",
                               "Completed checksum passes over all tablet files")),
      is_disk_full(get_gauge(registry, "nyala_disk_full", "1 while a full disk prevents flushes")),
      replicas(get_gauge(registry, "nyala_tablet_replicas", "Running tablet replicas")),
      leaders(get_gauge(registry, "nyala_tablet_leaders", "Tablet replicas that lead")),
      snapshot_leases(
          get_gauge(registry, "nyala_snapshot_leases", "Snapshot leases, summed over replicas")),
      disk_bytes(get_gauge(registry, "nyala_disk_bytes", "Size of the tablets' files")),
      history_bytes(get_gauge(registry, "nyala_history_bytes",
                              "Size of old row versions, in memory and on disk")),
      files(get_gauge(registry, "nyala_data_files", "Number of the tablets' files")),
      max_rowsets(get_gauge(registry, "nyala_max_rowsets", "Most rowsets in one replica")),
      merge_backlog(get_gauge(registry, "nyala_merge_backlog",
                              "Most rowsets that wait for a merge in one replica")),
      unflushed_bytes(get_gauge(registry, "nyala_unflushed_bytes",
                                "Size of the applied writes that no flush has saved")),
      memory_limit_bytes(get_gauge(registry, "nyala_memory_limit_bytes", "The memory limit")),
      memory_bytes(get_gauge(registry, "nyala_memory_bytes", "Memory counted toward the limit")),
      retry_record_bytes(
          get_gauge(registry, "nyala_retry_record_bytes", "Memory of exactly-once retry records")),
      scan_memory_bytes(get_gauge(registry, "nyala_scan_memory_bytes", "Memory of running reads")),
      write_pressure(
          get_gauge(registry, "nyala_write_pressure",
                    "Write buffer use or backlog: writes slow from 0.7 and are rejected at 1")) {}

}  // namespace nyala
