#include "ingest/postgres/source_snapshot.h"

#include <algorithm>

namespace nyala {
namespace {

constexpr char kBeginStatement[] = "BEGIN READ ONLY ISOLATION LEVEL REPEATABLE READ;";
constexpr char kLockTimeoutStatement[] = "SET lock_timeout = '2s';";

}  // namespace

Result<SourceSnapshot> SourceSnapshot::create_snapshot(const PostgresEndpoint& source,
                                                       const std::string& slot_name,
                                                       size_t connection_count,
                                                       bool has_lock_timeout) {
  SourceSnapshot snapshot;
  snapshot.slot_name_ = slot_name;
  ASSIGN_OR_RETURN(
      PostgresConnection slot_connection,
      PostgresConnection::open_connection(source, PostgresConnection::Mode::kReplication));
  if (has_lock_timeout) RETURN_IF_ERROR(slot_connection.execute_sql(kLockTimeoutStatement));
  // The slot's name, its consistent point, and the snapshot's name.
  ASSIGN_OR_RETURN(const auto slot,
                   slot_connection.fetch_row(fmt::format(
                       "CREATE_REPLICATION_SLOT {} TEMPORARY LOGICAL pgoutput (SNAPSHOT 'export')",
                       quote_identifier(slot_name))));
  snapshot.slot_connection_ = std::move(slot_connection);
  ASSIGN_OR_RETURN(snapshot.position_, parse_lsn(slot.at(1)));
  RETURN_IF_ERROR(snapshot.add_connections(source, slot.at(2), connection_count));
  return snapshot;
}

Result<SourceSnapshot> SourceSnapshot::create_locked_snapshot(
    const PostgresEndpoint& source, std::span<const SourceTable> tables, size_t connection_count,
    bool has_lock_timeout, const std::function<Result<void>()>& on_locked) {
  ASSIGN_OR_RETURN(PostgresConnection connection, PostgresConnection::open_connection(source));
  // Any query would fix the transaction's snapshot before the locks.
  std::string sql =
      fmt::format("{}{}", kBeginStatement, has_lock_timeout ? kLockTimeoutStatement : "");
  for (const SourceTable& table : tables) {
    ASSIGN_OR_RETURN(const auto row,
                     connection.fetch_row(
                         fmt::format("SELECT has_table_privilege({}::oid, 'SELECT')", table.oid)));
    if (row[0] == "t")
      sql += fmt::format("LOCK ONLY {} IN ACCESS SHARE MODE;", table.get_sql_name());
  }
  const Result<TextRows> locked = connection.execute_sql(sql);
  // The next catalog read reports a table that was dropped or renamed meanwhile.
  if (!locked && locked.error().code == ErrorCode::kInvalidArgument)
    return make_error(ErrorCode::kUnavailable, "{}", locked.error().message);
  RETURN_IF_ERROR(locked);
  if (on_locked) RETURN_IF_ERROR(on_locked());
  ASSIGN_OR_RETURN(const auto row, connection.fetch_row("SELECT pg_export_snapshot()"));
  SourceSnapshot snapshot;
  snapshot.connections_.push_back(std::move(connection));
  RETURN_IF_ERROR(snapshot.add_connections(source, row.at(0), connection_count));
  return snapshot;
}

Result<void> SourceSnapshot::add_connections(const PostgresEndpoint& source,
                                             const std::string& snapshot_name,
                                             size_t connection_count) {
  while (connections_.size() < connection_count) {
    ASSIGN_OR_RETURN(PostgresConnection connection, PostgresConnection::open_connection(source));
    const Result<TextRows> imported = connection.execute_sql(fmt::format(
        "{} SET TRANSACTION SNAPSHOT {}", kBeginStatement, quote_literal(snapshot_name)));
    // The snapshot ends with the connection that has exported it.
    if (!imported && imported.error().code == ErrorCode::kInvalidArgument)
      return make_error(ErrorCode::kUnavailable, "{}", imported.error().message);
    RETURN_IF_ERROR(imported);
    connections_.push_back(std::move(connection));
  }
  return {};
}

Result<void> SourceSnapshot::lock_tables(const PostgresEndpoint& source,
                                         const std::string& publication_name,
                                         std::span<const SourceTable> tables) {
  // The source cannot detect the deadlock if one connection waits for DDL that waits for another.
  std::string sql = kLockTimeoutStatement;
  // Unlike LOCK TABLE, this needs only the privilege for some column.
  for (const SourceTable& table : tables)
    sql += fmt::format("SELECT FROM ONLY {} LIMIT 0;", table.get_sql_name());
  sql +=
      "SELECT schemaname, tablename, coalesce(rowfilter, 'true') FROM pg_publication_tables "
      "WHERE pubname = " +
      quote_literal(publication_name);
  Result<TextRows> lock_result;
  for (PostgresConnection& connection : connections_) {
    if (lock_result) lock_result = connection.execute_sql(sql);
  }
  if (!lock_result) connections_.clear();

  ASSIGN_OR_RETURN(PostgresConnection connection, PostgresConnection::open_connection(source));
  ASSIGN_OR_RETURN(const auto current_tables, read_published_tables(connection, publication_name));
  for (const SourceTable& table : tables) {
    if (std::ranges::contains(current_tables, table)) continue;
    return make_error(ErrorCode::kUnavailable, "source table {} has changed since the snapshot",
                      table.get_sql_name());
  }
  ASSIGN_OR_RETURN(const TextRows rows, std::move(lock_result));
  for (const auto& row : rows) row_filters_[{row[0], row[1]}] = row[2];
  for (const SourceTable& table : tables) {
    if (row_filters_.contains({table.schema_name, table.name})) continue;
    return make_error(ErrorCode::kUnsupported, "pg_publication_tables omits source table {}",
                      table.get_sql_name());
  }
  return {};
}

Result<void> SourceSnapshot::persist_slot(const std::string& permanent_name) {
  RETURN_IF_ERROR(slot_connection_->execute_sql(
      fmt::format("SELECT pg_copy_logical_replication_slot({}, {}, false)",
                  quote_literal(slot_name_), quote_literal(permanent_name))));
  return {};
}

}  // namespace nyala
