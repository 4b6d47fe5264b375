// The first step of a read of the latest snapshot: choosing its timestamp.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/routing/fan_out.h"
#include "client/scan.h"
#include "client/snapshot/snapshot_quorum.h"
#include "client/snapshot/timestamp_closure.h"

namespace nyala::client_internal {

/// Every leader confirms its leadership and reports its clock, in two round trips.
class LeaderConfirmation : public FanOut {
 public:
  LeaderConfirmation(Context& context, TabletSet tablets, Duration retry_timeout);

  /// Once the fan-out has succeeded, covers every earlier acknowledged write to its tablets.
  Timestamp get_timestamp() const { return timestamp_; }

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override;
  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override;

  Timestamp timestamp_;
};

/// A SnapshotQuorum, and then a LeaderConfirmation of the tablets that it leaves.
class SnapshotChoice {
 public:
  /// `on_done` never runs inside this call, and may destroy the object. `needs_closure` is for a
  /// caller that does not read every tablet at once: the tablets then close the timestamp, so that
  /// no later write falls into the snapshot, and confirm that their tables have no newer range.
  SnapshotChoice(Context& context, TabletSet tablets, Duration retry_timeout, bool needs_closure,
                 Callback<void> on_done);

  /// After success, covers every earlier acknowledged write to the tablets.
  Timestamp get_timestamp() const;
  /// Requires `needs_closure`.
  Snapshot make_snapshot() const;

 private:
  void handle_quorum(Result<std::vector<RemoteTablet*>> remaining_tablets);
  void handle_timestamp(const Result<void>& result);

  Context& context_;
  const TabletSet tablets_;
  const Duration retry_timeout_;
  const bool needs_closure_;
  Callback<void> on_done_;
  SnapshotQuorum quorum_;
  std::optional<LeaderConfirmation> confirmation_;
  std::list<TimestampClosure> closures_;
};

/// Client::get_latest_snapshot. Starts again if a table's tablets are replaced meanwhile.
class LatestSnapshotOperation {
 public:
  LatestSnapshotOperation(Context& context, std::span<const SnapshotTarget> targets,
                          Callback<Snapshot> on_result);

 private:
  struct Target {
    TableHandle table;
    std::optional<ScanPlan> plan;
    std::optional<Duration> omission_timeout;
  };

  Result<TabletSet> select_all_tablets(std::span<const Target> targets);
  /// Asks each target that may be omitted on its own, to find those that delay the choice.
  void start_probes();
  /// Returns false if the table is no target, or the last one.
  bool omit_table(TableId table_id);
  void start_choice();
  Snapshot make_snapshot() const;
  void verify_empty_tables(const std::vector<TableHandle>& tables);

  Context& context_;
  std::vector<Target> targets_;
  Callback<Snapshot> on_result_;
  std::unique_ptr<SnapshotChoice> choice_;
  Timer probe_timer_;
  std::list<SnapshotChoice> probes_;
  std::vector<TableId> omitted_tables_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
