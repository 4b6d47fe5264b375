// Connections that read the source as of one position of its log.
#pragma once

#include <map>

#include "ingest/postgres/replication_messages.h"
#include "ingest/postgres/source_catalog.h"

namespace nyala {

/// Its replication slot, if any, is temporary, so the source keeps nothing for a dead process.
class SourceSnapshot {
 public:
  /// Waits until the source's running write transactions have ended. With `has_lock_timeout`, a
  /// long wait for one gives kUnavailable.
  static Result<SourceSnapshot> create_snapshot(const PostgresEndpoint& source,
                                                const std::string& slot_name,
                                                size_t connection_count, bool has_lock_timeout);
  /// Blocks DDL on `tables` first, unless the role can read only some of their columns. The result
  /// has no slot, and needs set_position. `on_locked` runs between the locks and the snapshot.
  static Result<SourceSnapshot> create_locked_snapshot(
      const PostgresEndpoint& source, std::span<const SourceTable> tables, size_t connection_count,
      bool has_lock_timeout, const std::function<Result<void>()>& on_locked = {});

  /// The locked tables have exactly the transactions that committed before this position.
  Lsn get_position() const { return position_; }
  void set_position(Lsn position) { position_ = position; }
  bool has_slot() const { return slot_connection_.has_value(); }
  std::span<PostgresConnection> get_connections() { return connections_; }

  /// Blocks DDL on `tables`, whose definitions are those of the snapshot. kUnavailable if one has
  /// changed since: after a rewrite or a truncation, the snapshot would read no rows.
  Result<void> lock_tables(const PostgresEndpoint& source, const std::string& publication_name,
                           std::span<const SourceTable> tables);
  /// Returns the SQL condition of the published rows of a locked table.
  const std::string& get_row_filter(const SourceTable& table) const {
    return row_filters_.at({table.schema_name, table.name});
  }
  /// Creates a permanent slot whose stream starts at the snapshot. Requires has_slot.
  Result<void> persist_slot(const std::string& permanent_name);

 private:
  SourceSnapshot() = default;

  Result<void> add_connections(const PostgresEndpoint& source, const std::string& snapshot_name,
                               size_t connection_count);

  std::optional<PostgresConnection> slot_connection_;
  std::string slot_name_;
  Lsn position_;
  std::vector<PostgresConnection> connections_;
  std::map<std::pair<std::string, std::string>, std::string> row_filters_;
};

}  // namespace nyala
