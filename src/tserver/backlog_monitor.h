// Turns the work that a server has yet to do into a write pressure. See journal/backpressure.md.
#pragma once

#include <cstddef>
#include <cstdint>

namespace nyala {

struct Backlog {
  /// Applied writes that no flush has saved, over all tablets.
  uint64_t unflushed_bytes = 0;
  /// The greatest StoreStatus::merge_backlog of a tablet.
  size_t merge_backlog = 0;
  /// Entries that were committed several polls ago and are still not applied.
  uint64_t overdue_entry_count = 0;
};

/// The pressure is on the scale of MemoryBudget::get_write_pressure. Performs no I/O.
class BacklogMonitor {
 public:
  /// Unflushed writes of this size reach kRejectPressure. The throttle starts at 70% of it, which
  /// is well above the size at which flushes become urgent.
  static constexpr uint64_t kMaxUnflushedBytes = uint64_t{1} << 30;
  /// The same for Backlog::merge_backlog. Random keys alone keep it below 20.
  static constexpr size_t kMaxMergeBacklog = 48;
  /// The limit for all causes but unflushed writes, and for the pressure of a peer. A leader still
  /// admits 1 MB/s, so that neither one tablet nor a minority of servers can stop all writes.
  static constexpr double kMaxIndirectPressure = 0.97;

  /// Call it every MaintenanceOptions::poll_interval.
  void observe_backlog(const Backlog& backlog);
  double get_pressure() const { return pressure_; }

 private:
  double pressure_ = 0;
  double apply_pressure_ = 0;
  uint64_t overdue_entry_count_ = 0;
};

}  // namespace nyala
