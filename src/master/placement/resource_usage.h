// What replicas use of a server, as the masters measure it. Sans-IO.
#pragma once

#include "common/ids.h"

namespace nyala {

/// The measured usage of one replica, or of all replicas of a server.
struct ResourceUsage {
  double disk_bytes = 0;
  double write_bytes_per_second = 0;

  void add_usage(const ResourceUsage& other, double factor = 1) {
    disk_bytes += factor * other.disk_bytes;
    write_bytes_per_second += factor * other.write_bytes_per_second;
  }
};

/// Averages the reports of a tablet's leaders over time, so that a flush, a compaction or a burst
/// of writes moves no replica.
class UsageAverage {
 public:
  /// `applied_bytes` is a counter of the replica on `server_id`. A report has the weight 1/e after
  /// `period`.
  void add_report(MonotonicTime now, ServerId server_id, uint64_t disk_bytes,
                  uint64_t applied_bytes, Duration period);
  const ResourceUsage& get_usage() const { return usage_; }

 private:
  ResourceUsage usage_;
  // Of the last report.
  MonotonicTime time_;
  ServerId server_id_;
  uint64_t applied_bytes_ = 0;
};

}  // namespace nyala
