// Connections that read the source as of one position of its log.
#pragma once

#include <map>

#include "ingest/postgres/replication_messages.h"
#include "ingest/postgres/source_catalog.h"

namespace nyala {

/// Holds a temporary replication slot, so the source keeps nothing for a process that has died.
class SourceSnapshot {
 public:
  /// Waits until the source's running write transactions have ended.
  static Result<SourceSnapshot> create_snapshot(const PostgresEndpoint& source,
                                                const std::string& slot_name,
                                                size_t connection_count);

  /// The snapshot has exactly the transactions that committed before this position.
  Lsn get_position() const { return position_; }
  std::span<PostgresConnection> get_connections() { return connections_; }

  /// Blocks DDL on `tables`, whose definitions are those of the snapshot. kUnavailable if one has
  /// changed since: after a rewrite or a truncation, the snapshot would read no rows.
  Result<void> lock_tables(const PostgresEndpoint& source, const std::string& publication_name,
                           std::span<const SourceTable> tables);
  /// Returns the SQL condition of the published rows of a locked table.
  const std::string& get_row_filter(const SourceTable& table) const {
    return row_filters_.at({table.schema_name, table.name});
  }
  /// Creates a permanent slot whose stream starts at the snapshot.
  Result<void> persist_slot(const std::string& permanent_name);

 private:
  SourceSnapshot(PostgresConnection slot_connection, std::string slot_name)
      : slot_connection_(std::move(slot_connection)), slot_name_(std::move(slot_name)) {}

  PostgresConnection slot_connection_;
  std::string slot_name_;
  Lsn position_;
  std::vector<PostgresConnection> connections_;
  std::map<std::pair<std::string, std::string>, std::string> row_filters_;
};

}  // namespace nyala
