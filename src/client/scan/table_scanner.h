// Chooses a scan's snapshot and its way of reading, and hands out the rows.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "client/admission/read_permit.h"
#include "client/scan.h"
#include "client/scan/merged_read.h"
#include "client/scan/pollable_scanner.h"
#include "client/scan/round_pacer.h"
#include "client/scan/row_stream.h"
#include "client/scan/scan_calls.h"
#include "client/shared/forwarded_read.h"
#include "client/snapshot/latest_snapshot.h"
#include "client/view/view_read.h"

namespace nyala::client_internal {

/// Returns the prefix of the messages of a scan's errors.
std::string describe_scan(const Table& table);

/// If one server leads all tablets, it chooses the latest snapshot as part of the read. Otherwise,
/// or if that fails, the fetch of a timestamp precedes the read, which any replica can then serve.
/// A top N of groups may need a second round at the same timestamp. A client with coordinators only
/// checks the plan and the snapshot, and forwards a scan that needs no row stream.
class TableScanner final : public PollableScanner {
 public:
  /// An error in `plan` becomes the result of read_batch.
  TableScanner(Context& context, TableHandle table, Result<ScanPlan> plan, ScanOptions options);

  void read_batch(Callback<std::optional<ColumnBatch>> on_batch) override;
  Timestamp get_timestamp() const override { return timestamp_; }
  const ScanTiming& get_timing() const override { return timing_; }
  const ScanMetadata& get_metadata() const override { return metadata_; }

  std::optional<BatchResult> poll_batch() override;
  bool has_finished_reading() const override {
    return !stream_ && !merged_read_ && !forwarded_read_ && !is_preparing_;
  }
  void fail_scan(Error error) override;

 private:
  Result<void> check_names(const Table& newest) const;
  Result<void> bind_plan();
  Result<void> check_snapshot(const Snapshot& snapshot) const;
  void start_scan();
  /// Returns false if the scan must read the tablets itself.
  bool forward_scan();
  void handle_forwarded_read(ForwardedResult result);
  bool may_miss_tablets() const;
  void verify_routes(Task on_verified);
  void verify_snapshot_routes();
  void read_verified_routes();
  /// Reads a view or the tablets, once the scan has the permit for that.
  void start_permitted_read();
  bool may_read_view() const;
  /// Returns false if the scan waits for the permit, and then calls start_permitted_read.
  bool acquire_permit(bool is_for_view);
  /// Returns true if the scan waits for a view.
  bool read_view();
  void handle_view_result(std::optional<ViewResult> result, MonotonicTime start_time);
  /// Returns false unless the scan reads the tablets at a stale snapshot.
  bool read_stale_snapshot();
  void choose_snapshot();
  /// Calls start_choice, for a plan that can share requests together with those of the next round.
  void join_round();
  void start_choice();
  void start_reading(SnapshotMode snapshot_mode, Timestamp timestamp);
  void handle_merged_read(const Result<void>& result);
  void finish_scan(ColumnBatch rows);
  void restart_as_stream();
  void start_next_round(const ScanPlan& plan);
  void handle_stream_progress(const Result<void>& result);
  void handle_read_failure(const Error& error);
  std::optional<BatchResult> poll_stream();
  void schedule_lease();
  std::unique_ptr<SnapshotLease> start_lease(Timestamp timestamp);
  void stop_reading();
  void deliver_batch();
  Duration get_retry_timeout() const;

  Context& context_;
  TableHandle table_;
  ScanPlan plan_;
  ScanOptions options_;
  std::shared_ptr<const BoundPlan> bound_plan_;
  TabletList tablets_;
  /// Only the first read of the tablets may be stale.
  std::optional<StalenessBound> staleness_;
  bool uses_stream_ = false;
  /// The plan is an index lookup without a limit of its own. It streams if it reaches this one.
  bool has_tentative_limit_ = false;
  bool may_forward_ = false;
  /// Only the first read has a partial limit.
  bool may_lower_limit_ = true;
  Timestamp timestamp_;
  /// See ScanRequest.
  IssuedTimestamp issued_;
  ScanTiming timing_;
  ScanMetadata metadata_;

  /// See ViewCache::Lookup.
  std::shared_ptr<void> view_token_;
  /// The time for which permits, or a view that gave no answer, have delayed the scan.
  Duration initial_wait_{};

  /// Waiting for the master, for a permit, for a view or for the choice of the snapshot.
  bool is_preparing_ = false;
  bool has_replaced_snapshot_ = false;
  /// The master has answered a request for the routes that this scan sent.
  bool has_verified_routes_ = false;
  /// For a view, or else for the tablets. A row stream needs it until its first chunk.
  std::unique_ptr<ReadPermit> permit_;
  std::shared_ptr<RoundPacer::StartCallback> round_waiter_;
  /// It grows with the running rounds, and so is no part of the plan's cost.
  Duration round_wait_{};
  /// Lasts until the servers have answered.
  RoundPacer::RoundHandle round_;
  std::unique_ptr<SnapshotChoice> choice_;
  Timer fetch_timer_;
  std::unique_ptr<MergedRead> merged_read_;
  std::unique_ptr<ForwardedRead> forwarded_read_;
  std::unique_ptr<RowStream> stream_;
  std::unique_ptr<SnapshotLease> lease_;
  /// On ChangeSelection::since.
  std::unique_ptr<SnapshotLease> earlier_lease_;
  Timer lease_timer_;

  std::optional<ColumnBatch> merged_result_;
  std::optional<Error> error_;
  uint64_t delivered_row_count_ = 0;
  Callback<std::optional<ColumnBatch>> on_batch_;
  Timer timeout_timer_;
  Lifetime lifetime_;
};

/// Client::collect_rows.
class RowCollector {
 public:
  RowCollector(Context& context, TableHandle table, Result<ScanPlan> plan, ScanOptions options,
               Callback<ScanResult> on_result);

 private:
  void read_batch();

  TableScanner scanner_;
  ScanResult result_;
  Callback<ScanResult> on_result_;
};

}  // namespace nyala::client_internal
