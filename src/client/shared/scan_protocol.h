// The call in which a client forwards a whole scan to a ScanCoordinator. Both ends run the same
// program.
#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "client/scan.h"
#include "protocol/tserver_protocol.h"

namespace nyala::client_internal {

/// Takes a ForwardedScanRequest, and returns a ForwardedScanResponse.
inline constexpr RpcMethod kForwardedScanMethod{301};

/// Ordered as Router::resolve_table orders the handles of one table.
struct TableVersion {
  static TableVersion get_version(const Table& table) {
    return {table.schema.version, table.earliest_snapshot};
  }

  uint32_t schema_version = 0;
  Timestamp earliest_snapshot;

  friend auto operator<=>(const TableVersion&, const TableVersion&) = default;
};

/// Has the fields that encode_table omits, too.
struct EncodedTable {
  static EncodedTable encode_fields(const Table& table);
  Result<TableHandle> decode_fields() const;

  std::string encoded;
  std::map<std::string, Timestamp> lost_names;
  std::map<std::string, std::vector<std::string>> former_column_names;
  Timestamp enum_rename_time;
};

struct ForwardedScanRequest {
  TableId table_id;
  /// The version against which the client has checked the plan and the snapshot.
  TableVersion table_version;
  /// Set after ForwardedScanStatus::kNeedsTable.
  std::optional<EncodedTable> table;
  /// For decode_scan_plan.
  SharedBytes plan;
  /// Absent for the latest snapshot. The client leases it.
  std::optional<Timestamp> snapshot;
  IssuedTimestamp issued;
  /// See ScanOptions for these five.
  Duration max_staleness{};
  Timestamp min_timestamp;
  bool prefers_followers = false;
  std::optional<Duration> timeout;
  bool may_reject = false;
  /// See ServerPool::get_gateway_generation.
  uint64_t generation = 0;
  std::optional<RequestOrigin> origin;
};

enum class ForwardedScanStatus : uint8_t {
  /// The response has the rows or the error of the scan.
  kFinished = 1,
  /// The coordinator lacks the request's version of the table.
  kNeedsTable,
  /// The response has a later version of the table, against which the client starts again.
  kNewerTable,
  /// The client must read the tablets itself.
  kDeclined,
};

struct ForwardedScanResponse {
  ForwardedScanStatus status = ForwardedScanStatus::kFinished;
  std::optional<EncodedTable> table;
  std::optional<Error> error;
  /// For read_column_batch. Empty if there are no rows.
  SharedBytes rows;
  /// See Scanner for these three.
  Timestamp timestamp;
  ScanTiming timing;
  ScanMetadata metadata;
  /// See ClusterClock::find_recent_clock. Zero if there is none.
  Timestamp server_clock;
  /// No call of the scan had a greater generation.
  uint64_t generation = 0;
  /// The timestamp tablet has confirmed `generation` since the request arrived.
  bool is_confirmed = false;
};

}  // namespace nyala::client_internal
