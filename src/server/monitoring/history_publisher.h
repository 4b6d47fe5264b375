// Sums the work of one process by minute and by hour, and sends the sums to all masters.
#pragma once

#include "io/lifetime.h"
#include "protocol/master_client.h"
#include "server/monitoring/history_rows.h"

namespace nyala {

/// Thread ownership: the event loop of the MasterClient.
class HistoryPublisher {
 public:
  /// A period takes this many rows of any cost. The cost that a further row needs starts at 1 ms
  /// and doubles every 16 rows, up to twice this count. The rest is summed under
  /// kOtherStatementsKey.
  static constexpr size_t kFreeRowCount = 256;
  /// While no master answers, the oldest minutes are dropped beyond this count.
  static constexpr size_t kMaxPeriodCount = 16;

  /// `source_id` is random.
  explicit HistoryPublisher(uint64_t source_id) : next_source_id_(source_id) {}

  void add_row(std::chrono::microseconds wall_time, const HistoryRow& row);
  /// Sends the rows that have changed since a master last acknowledged them, unless a call is
  /// pending.
  void publish_rows(MasterClient& masters);
  bool is_call_pending() const { return is_call_pending_; }

 private:
  struct OpenPeriod {
    /// Each has its own, so that one which returns after a step of the clock replaces no row.
    uint64_t source_id = 0;
    HistoryPeriod period;
  };

  void add_to_period(PeriodId id, const HistoryRow& row);
  void remove_finished_periods();

  uint64_t next_source_id_;
  std::map<PeriodId, OpenPeriod> periods_;
  /// Of the last add_row.
  uint64_t wall_seconds_ = 0;
  uint64_t version_ = 0;
  uint64_t acknowledged_version_ = 0;
  bool is_call_pending_ = false;
  Lifetime lifetime_;
};

}  // namespace nyala
