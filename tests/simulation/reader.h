// Runs random reads, one at a time, and records what they return.
#pragma once

#include <memory>
#include <optional>

#include "io/lifetime.h"
#include "simulation/workload.h"

namespace nyala::simulation {

/// Drives one scanner to its end and appends its record to the history.
class RecordedScan {
 public:
  struct Request {
    /// Needs keys, the filters, columns, is_latest, start_time and, to aggregate, an `aggregate`.
    ReadRecord record;
    /// Selects the keys by a key list instead of a filter. Otherwise they must be consecutive.
    bool uses_key_list = false;
    std::optional<uint64_t> limit;
    bool allows_scan_cache = true;
    ScanOptions options;
    /// The mean time that the consumer spends on each batch.
    Duration batch_delay{};
  };

  /// `on_done` may destroy the scan.
  RecordedScan(ClientProcess& process, Request request, Callback<void> on_done);

  Timestamp get_timestamp() const { return scanner_->get_timestamp(); }

 private:
  ScanPlan make_plan() const;
  void read_batch();
  void record_rows(const ColumnBatch& batch);
  void finish_scan(Result<void> result);

  ClientProcess& process_;
  Request request_;
  Callback<void> on_done_;
  std::unique_ptr<Scanner> scanner_;
  Lifetime lifetime_;
};

/// Returns some counters that the latest reads have seen, so that an index lookup finds rows.
std::vector<Value> draw_recent_counters(Random& random, const History& history);
/// Returns a request for every key and column at the latest snapshot.
RecordedScan::Request make_full_scan(const ClientProcess& process);
RecordedScan::Request make_point_read(const ClientProcess& process, RowKey key);
/// Gets the latest snapshot of the whole table, and adds it to the history.
void take_snapshot(ClientProcess& process, Callback<Snapshot> on_done);

class Reader {
 public:
  explicit Reader(ClientProcess& process);

 private:
  RecordedScan::Request draw_request();
  void schedule_step();
  void run_step();
  /// Runs an aggregate again at `timestamp`, with the scan cache and at last without it. The
  /// history checker compares each answer with the model.
  void repeat_aggregate(RecordedScan::Request request, Timestamp timestamp, int remaining_count);
  void read_past_snapshot();
  void start_transaction();
  void read_in_transaction(const Snapshot& snapshot, MonotonicTime start_time, int remaining_count);
  void check_result(const Result<void>& result, Timestamp timestamp, bool is_held);

  ClientProcess& process_;
  Workload& workload_;
  Random& random_;
  std::unique_ptr<RecordedScan> scan_;
  std::unique_ptr<SnapshotLease> lease_;
};

}  // namespace nyala::simulation
