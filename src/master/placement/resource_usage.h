// What replicas use of a server, as the masters measure it. Sans-IO.
#pragma once

#include "common/ids.h"

namespace nyala {

/// The recent extremes of a value. Each follows a more extreme value at once, and otherwise
/// approaches the value within about the averaging period.
struct UsageRange {
  double min = 0;
  double max = 0;
};

/// The measured usage of one replica, or of all replicas of a server.
struct ResourceUsage {
  /// As last reported.
  double disk_bytes = 0;
  /// Over the averaging period.
  double write_bytes_per_second = 0;
  UsageRange disk_bytes_range;
  /// Of the rate over a tenth of that period.
  UsageRange write_rate_range;

  void add_usage(const ResourceUsage& other, double factor = 1);
};

/// Follows the reports of a tablet's leaders over time, so that a load, a flush, a compaction or a
/// burst of writes moves no replica. The ranges start at zero, so a new leading master does not
/// take its first reports for lasting.
class UsageAverage {
 public:
  /// `applied_bytes` is a counter of the replica on `server_id`. A report has the weight 1/e after
  /// `period`.
  void add_report(MonotonicTime now, ServerId server_id, uint64_t disk_bytes,
                  uint64_t applied_bytes, Duration period);
  const ResourceUsage& get_usage() const { return usage_; }

 private:
  ResourceUsage usage_;
  double recent_write_rate_ = 0;
  // Of the last report.
  MonotonicTime time_;
  ServerId server_id_;
  uint64_t applied_bytes_ = 0;
};

}  // namespace nyala
