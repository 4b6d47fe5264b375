// The settings with the prefix nyala.
#pragma once

#include "common/ids.h"

namespace nyala {

inline constexpr char kAtomicCommitSetting[] = "nyala.atomic_commit";
inline constexpr char kSnapshotTimestampSetting[] = "nyala.snapshot_timestamp";

/// PostgreSQL assigns the fields, and restores them after SET LOCAL or a rollback.
struct GatewaySettings {
  char* master_addresses = nullptr;
  char* http_address = nullptr;
  bool is_http_insecure = false;
  /// Only a request. The masters decide whether the gateway is the primary.
  bool is_primary_gateway = false;
  int max_active_statements = 0;
  int socket_thread_count = 0;
  int view_cache_kibibytes = 0;
  int view_min_row_count = 0;
  /// Skipped statements up to this position of the DDL log cause no warning.
  int reviewed_ddl_position = 0;

  bool is_pushdown_enabled = true;
  /// -1 disables distributed queries.
  int distributed_query_rows = -1;
  bool prefers_followers = false;
  int max_staleness_ms = 0;
  bool allows_scan_cache = true;
  bool dumps_tombstones = true;
  /// Zero selects the latest snapshot.
  Timestamp snapshot_timestamp;

  int commit_timeout_ms = 0;
  bool is_atomic_commit = true;
  int max_transaction_rows = 0;

  /// PostgreSQL has no setting of 64 bits, and needs a variable for the text of each.
  struct {
    char* snapshot_timestamp = nullptr;
    char* last_snapshot_timestamp = nullptr;
    char* last_commit_timestamp = nullptr;
    char* conflict_count = nullptr;
  } texts;
};

/// Call it once, from _PG_init. Requires PostgreSQL mode.
void define_settings();
/// Raises no error.
const GatewaySettings& get_settings();

}  // namespace nyala
