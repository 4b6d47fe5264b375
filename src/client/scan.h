// Snapshots, scanners and leases. See client.h for threads, lifetimes and callbacks.
#pragma once

#include <algorithm>
#include <map>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "client/operation.h"
#include "client/table.h"
#include "common/data/column_batch.h"
#include "common/data/row_change.h"
#include "exec/scan_plan.h"
#include "protocol/request_origin.h"

namespace nyala {

struct IssuedTimestamp;

struct Snapshot {
  /// True if the tablet is known to belong to a range that was added after the snapshot.
  bool is_later_tablet(TableId table_id, TabletId origin_id) const;

  Timestamp timestamp;
  /// The sorted TabletRoute::origin_id of the tablets on which `timestamp` is known to be the
  /// latest. A scan that needs another fails with kSnapshotNotConfirmed. Null for a timestamp that
  /// the caller chose.
  std::shared_ptr<const std::vector<TabletId>> confirmed_tablets;
  /// The greatest origin ID that each table with a range column had at `timestamp`. May be null.
  std::shared_ptr<const std::map<TableId, TabletId>> last_tablet_ids;
  /// A table had no range when the client last saw it, and the masters did not confirm that. So
  /// `timestamp` alone must not be passed on as the latest.
  bool has_unconfirmed_table = false;
  /// The targets whose omission_timeout expired. Those with a range column are unconfirmed.
  std::vector<TableId> omitted_tables;
  /// Spares the servers a fetch of their own. Null for a timestamp that the caller chose.
  std::shared_ptr<const IssuedTimestamp> issued;
};

struct SnapshotTarget {
  TableHandle table;
  /// Limits the target to the tablets that the plan can read. Null is the whole table.
  const ScanPlan* plan = nullptr;
  /// If set, the choice stops waiting for the table once it has been unavailable for up to twice
  /// this long, unless no other target remains.
  std::optional<Duration> omission_timeout;
};

/// The replica that is asked first. Any other is used if that one is dead, slow or lagging.
enum class ReplicaPreference : uint8_t { kLeader, kFollower };

/// Orders the tablets of a table so that the halves of a split one take its place.
struct TabletPosition {
  TabletId origin_id;
  /// See Subbucket.
  uint32_t first_offset = 0;

  friend auto operator<=>(const TabletPosition&, const TabletPosition&) = default;
};

struct ScanOptions {
  /// If absent, the scan reads the latest snapshot, in fewer round trips than get_latest_snapshot
  /// followed by a scan.
  std::optional<Snapshot> snapshot;
  ReplicaPreference replica_preference = ReplicaPreference::kLeader;
  /// Applies to each read_batch call, not to the whole scan. If absent, a scan fails only once a
  /// tablet has been unavailable for ClientOptions::default_timeout.
  std::optional<Duration> timeout;
  /// The scan reads only the tablets with positions in [first_tablet, end_tablet). See split_scan.
  TabletPosition first_tablet;
  TabletPosition end_tablet{{UINT64_MAX}};
  /// The caller holds a lease on `snapshot` for the table, so the scan takes none.
  bool is_snapshot_leased = false;
  /// The consumer may stay idle for long, as a cursor does. The scan then reads ahead only about as
  /// many bytes as it has delivered, which costs a long scan a few more round trips.
  bool is_incremental = false;
  /// If set, the plan reads the changes up to the snapshot instead of its rows, and each batch has
  /// their labels as a further, last column. The changes of one key are in one batch. The plan
  /// cannot aggregate or sort. kSnapshotTooOld if the earlier snapshot is no longer readable.
  std::optional<ChangeSelection> changes;
  /// Omits the ranges that were dropped or truncated after the snapshot or the start of the
  /// changes, instead of giving kSnapshotTooOld. list_storage_generations shows those ranges. The
  /// removal of a partly read range still fails the scan.
  bool ignores_removed_ranges = false;
  /// Under overload, the scan may fail with kResourceExhausted before its first row, instead of
  /// waiting. The default is true for the latest snapshot, and false for a given one.
  std::optional<bool> may_reject;
  /// The plan probably returns many megabytes, which should not pass through a shared client.
  bool expects_large_result = false;
  /// If false, the client's views neither answer the scan nor count it.
  bool allows_views = true;
  /// For a client that runs the scans of several SQL sessions. See also WorkAccount.
  std::optional<RequestOrigin> origin;
  /// Without `snapshot`, the scan may read one that lacks the writes of up to this long ago, if
  /// that spares it a wait. It still covers whatever this client has written or read. It is off
  /// because it gives up the order between clients. See journal/design/max-staleness.md.
  Duration max_staleness{};
  /// Such a snapshot is not below this, which can be a commit or a snapshot of another client.
  Timestamp min_timestamp;
};

/// Where the time of a scan went. A row stream reports only snapshot_choice.
struct ScanTiming {
  Duration get_total_time() const {
    return snapshot_choice + retry_delay + snapshot_wait + queue_wait + scan_time + network_time;
  }

  /// Zero if the snapshot was given, or if the only leader chose it.
  Duration snapshot_choice{};
  /// The rest describes the response that arrived last.
  Address last_server;
  /// The time of earlier attempts, for a call that was retried or hedged.
  Duration retry_delay{};
  Duration snapshot_wait{};
  Duration queue_wait{};
  Duration scan_time{};
  /// The rest of the call, which includes the time that the response waited for the client.
  Duration network_time{};
};

/// What the tablets that a scan has read so far have reported beside their rows.
struct ScanMetadata {
  /// Also takes the responses of servers.
  void add_metadata(const auto& other) {
    announced_key_bits |= other.announced_key_bits;
    catalog_commit_time = std::max(catalog_commit_time, other.catalog_commit_time);
    if constexpr (requires { other.attributed_cpu_time; }) {
      cpu_time += other.attributed_cpu_time.value_or(Duration());
    } else if constexpr (requires { other.cpu_time; }) {
      cpu_time += other.cpu_time;
    }
  }

  /// Call it before `scan_count` scans that have shared their requests get a copy each.
  void share_cpu_time(size_t scan_count) { cpu_time /= std::max<Duration::rep>(scan_count, 1); }

  /// See ScanResult.
  uint64_t announced_key_bits = 0;
  /// See ClientStatistics.
  Timestamp catalog_commit_time;
  /// The sum over the servers, if the scan has an origin.
  Duration cpu_time{};
};

/// A stream of the final rows of a plan, at one snapshot. Rows are in any order unless the plan
/// sorts. A scan that lasts some seconds leases its snapshot. Destroying a scanner cancels it
/// without a callback, and is allowed inside its callback.
class Scanner {
 public:
  virtual ~Scanner() = default;

  /// Delivers the next non-empty batch, or nothing at the end. Requires that no call is pending.
  /// An error is final, and means that the earlier batches are incomplete.
  virtual void read_batch(Callback<std::optional<ColumnBatch>> on_batch) = 0;
  /// Valid once read_batch has succeeded.
  virtual Timestamp get_timestamp() const = 0;
  virtual const ScanTiming& get_timing() const = 0;
  virtual const ScanMetadata& get_metadata() const = 0;
};

struct ScanResult {
  std::vector<ColumnBatch> batches;
  Timestamp timestamp;
  /// Has the get_key_bit of each read key whose deletion an open transaction has announced with a
  /// MarkIntent, or whose update one has announced recently.
  uint64_t announced_key_bits = 0;
};

/// Destroying a lease releases it. If its process dies, it expires.
class SnapshotLease {
 public:
  virtual ~SnapshotLease() = default;

  /// Returns the error of a tablet that has rejected the lease because it has too many, if any.
  virtual std::optional<Error> find_limit_error() const = 0;
};

/// A scan of some of a table's tablets.
struct ScanPart {
  TableHandle table;
  ScanPlan plan;
  ScanOptions options;
};

/// Divides a scan into at most `part_count` self-contained strings whose rows together are the
/// rows of the scan. kUnsupported if the plan aggregates or has a limit. Hold a lease on `snapshot`
/// until the workers have finished.
Result<std::vector<std::string>> split_scan(const Table& table, const ScanPlan& plan,
                                            const Snapshot& snapshot, size_t part_count);
/// Decodes untrusted bytes. Pass the fields to open_scanner.
Result<ScanPart> decode_scan_part(std::string_view encoded);

/// Returns the plan that reads `columns` of every row, or all columns if `columns` is empty.
Result<ScanPlan> make_projection_plan(const Schema& schema, std::span<const ColumnId> columns);

}  // namespace nyala
