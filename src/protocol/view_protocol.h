// The requests with which a client builds and maintains its views. Any replica answers, with a
// ScanResponse whose partial_result is described at each request.
#pragma once

#include "common/feature.h"
#include "protocol/tserver_protocol.h"

namespace nyala {

inline constexpr Feature kViewFeature{.version = 7, .name = "views in clients"};

inline constexpr RpcMethod kBuildViewMethod{160};  ///< Both require PeerRole::kReadOnly.
inline constexpr RpcMethod kReadChangesMethod{161};

/// The result is that of exec::ViewBuilder.
struct BuildViewRequest {
  /// With SnapshotMode::kAtTimestamp.
  ScanRequest scan;
  /// A larger state gives kLimitExceeded.
  uint64_t max_state_bytes = 0;
  /// If set, the build is differential, and `scan` has the later snapshot. It gives kLimitExceeded
  /// if a plain build would read much less.
  Timestamp earlier_timestamp;
};

/// Reads the rows that differ between two snapshots. The result is a varint with the sum of the
/// tablets' recovery epochs, varints with RowChanges::cost and written_row_count, and
/// exec::write_changed_rows. That is absent if the changes are too many, or cannot be read.
struct ReadChangesRequest {
  /// With SnapshotMode::kAtTimestamp and the later snapshot. Its plan has no keys, and is
  /// otherwise ignored.
  ScanRequest scan;
  Timestamp earlier_timestamp;
  /// The changes lead from the later snapshot to the earlier one.
  bool is_reversed = false;
  /// Distinct.
  std::vector<ColumnId> columns;
  /// See RowChanges::written_row_count. The server has a limit of its own.
  uint64_t max_row_count = UINT64_MAX;
};

}  // namespace nyala
