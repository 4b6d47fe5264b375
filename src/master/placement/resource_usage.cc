#include "master/placement/resource_usage.h"

namespace nyala {

void UsageAverage::add_report(MonotonicTime now, ServerId server_id, uint64_t disk_bytes,
                              uint64_t applied_bytes, Duration period) {
  using Seconds = std::chrono::duration<double>;
  const double elapsed_seconds = Seconds(now - time_).count();
  if (!server_id_) {
    usage_.disk_bytes = static_cast<double>(disk_bytes);
  } else if (elapsed_seconds > 0) {
    const double weight = elapsed_seconds / (elapsed_seconds + Seconds(period).count());
    usage_.disk_bytes += weight * (static_cast<double>(disk_bytes) - usage_.disk_bytes);
    // Another leader, or a reopened replica, has a counter of its own.
    if (server_id == server_id_ && applied_bytes >= applied_bytes_) {
      const double rate = static_cast<double>(applied_bytes - applied_bytes_) / elapsed_seconds;
      usage_.write_bytes_per_second += weight * (rate - usage_.write_bytes_per_second);
    }
  }
  time_ = now;
  server_id_ = server_id;
  applied_bytes_ = applied_bytes;
}

}  // namespace nyala
