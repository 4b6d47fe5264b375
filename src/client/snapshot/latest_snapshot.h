// The first step of a read of the latest snapshot: choosing its timestamp.
#pragma once

#include <list>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/routing/fan_out.h"
#include "client/scan.h"
#include "client/snapshot/timestamp_client.h"
#include "client/snapshot/version_check.h"

namespace nyala::client_internal {

/// Every leader confirms its leadership in two round trips.
class LeaderConfirmation : public FanOut {
 public:
  LeaderConfirmation(Context& context, TabletSet tablets, Duration retry_timeout);

 private:
  std::string encode_request(std::span<const uint32_t> positions, Duration timeout) override;
  Result<std::vector<TabletError>> handle_response(const Result<SharedBytes>& bytes) override;
};

enum class SnapshotChecks : uint8_t {
  /// For a scan that follows at once, and so finds stale routes by itself.
  kNone,
  /// One tablet of each table shows beside the fetch that the table was not truncated or dropped,
  /// and after both that the table has no newer range.
  kRoutes,
  /// The same with every tablet, so it fails if any sample of kRoutes would.
  kAllRoutes,
};

/// Fetches a timestamp for the tables of `tablets`, even if they have no range.
class SnapshotChoice {
 public:
  /// `on_done` never runs inside this call, and may destroy the object.
  SnapshotChoice(Context& context, TabletSet tablets, Duration retry_timeout, SnapshotChecks checks,
                 Callback<void> on_done);

  /// After success, covers every earlier acknowledged write.
  const IssuedTimestamp& get_issued_timestamp() const { return issued_; }
  /// Requires SnapshotChecks::kRoutes.
  Snapshot make_snapshot() const;

 private:
  /// Returns one tablet of each table, with a healthy leader if possible.
  std::vector<RemoteTablet*> sample_tablets() const;
  void fetch_timestamp();
  /// Uses the result of the fetch that ran beside the confirmation, if that is recent.
  void handle_confirmation(const Result<void>& confirmed);
  /// Repeats during the fetch, since every server that the client knows may have left the cluster.
  void schedule_route_refresh();
  void check_versions();
  void finish_choice(Result<void> result) { std::exchange(on_done_, nullptr)(std::move(result)); }

  Context& context_;
  const TabletSet tablets_;
  const Duration retry_timeout_;
  /// Empty unless the routes are checked.
  std::vector<RemoteTablet*> sampled_tablets_;
  Callback<void> on_done_;
  std::optional<LeaderConfirmation> confirmation_;
  TimestampClient::PendingFetch fetch_;
  bool awaits_confirmation_ = false;
  /// Set once a fetch has ended while awaits_confirmation_. A failed one counts as old.
  std::optional<MonotonicTime> fetch_end_time_;
  Timer refresh_timer_;
  IssuedTimestamp issued_;
  std::list<VersionCheck> version_checks_;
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
  std::vector<Target> omitted_targets_;
  Lifetime lifetime_;
};

}  // namespace nyala::client_internal
