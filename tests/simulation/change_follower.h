// Maintains a copy of the table from a consumer's batches. After each batch it records the copy as
// a read at the batch's end, so the history checker finds any gap.
#pragma once

#include <set>

#include "simulation/workload.h"

namespace nyala::simulation {

/// Outlives the crashes of its follower, which may leave a batch partly applied.
struct TableCopy {
  std::map<RowKey, std::vector<Value>> rows;
  /// A time before the consumer's position was leased, and the same for the end of its open batch.
  std::optional<MonotonicTime> position_lease_time;
  std::optional<MonotonicTime> batch_lease_time;
  /// The end of the last batch that was applied completely.
  Timestamp timestamp;
  /// A delayed request can create or drop the consumer at any time after it was sent.
  size_t creation_request_count = 0;
  bool has_requested_drop = false;
  bool has_opened_batch = false;
};

class ChangeFollower {
 public:
  ChangeFollower(ClientProcess& process, std::string consumer_name, TableCopy& copy);

 private:
  void schedule_batch();
  void open_batch();
  void read_rows();
  void apply_rows(const ColumnBatch& rows);
  void finish_batch();
  void handle_scan_error(const Error& error);
  /// Returns a callback that checks its result and schedules the next batch.
  Callback<void> make_final_callback();

  ClientProcess& process_;
  Workload& workload_;
  const std::string consumer_name_;
  TableCopy& copy_;
  const std::chrono::milliseconds retention_;
  /// Has the keys and the columns of the copy.
  ReadRecord record_;
  ChangeBatch batch_;
  std::set<RowKey> changed_keys_;
  std::unique_ptr<Scanner> scanner_;
};

}  // namespace nyala::simulation
