#include "ingest/postgres/source_server.h"

#include <fmt/ranges.h>

#include <algorithm>

namespace nyala {
namespace {

/// Returns the IDs of the transactions that hold a lock in this database. `condition` selects the
/// locks from `entry`, which is pg_locks.
Result<std::vector<uint32_t>> list_lock_holders(PostgresConnection& connection,
                                                std::string_view condition) {
  constexpr std::string_view kQuery = R"sql(
    WITH entry AS MATERIALIZED (TABLE pg_locks)
    SELECT DISTINCT own.transactionid::text FROM entry own JOIN entry USING (virtualtransaction)
    WHERE own.locktype = 'transactionid' AND own.mode = 'ExclusiveLock' AND entry.granted
      AND entry.database = (SELECT oid FROM pg_database WHERE datname = current_database())
      AND ({}))sql";
  ASSIGN_OR_RETURN(const TextRows rows, connection.execute_sql(fmt::format(kQuery, condition)));
  std::vector<uint32_t> ids;
  ids.reserve(rows.size());
  for (const auto& row : rows) ids.push_back(static_cast<uint32_t>(std::stoull(row[0])));
  return ids;
}

/// Whether the transaction in the column `xmax` is running. The snapshot provides the epoch of that
/// ID, which can be a subtransaction's. The bounds on its age exclude 0, and a multixact ID that
/// pg_xact_status would reject.
std::string format_running_condition(std::string_view xmax) {
  return fmt::format(R"sql(
    CASE WHEN age({0}) BETWEEN 1 AND 2147483646 THEN 'in progress' = (
      SELECT pg_xact_status((id_limit::text::int8 + age(id_limit::xid) - age({0}))::text::xid8)
      FROM pg_snapshot_xmax(pg_current_snapshot()) id_limit) END)sql",
                     xmax);
}

}  // namespace

bool TransactionVisibility::is_visible(uint32_t transaction_id) const {
  return static_cast<int32_t>(transaction_id - id_limit) < 0 &&
         !std::ranges::contains(running_ids, transaction_id);
}

Result<TransactionVisibility> read_visibility(PostgresConnection& connection) {
  ASSIGN_OR_RETURN(const TextRows rows, connection.execute_sql(R"sql(
    SELECT pg_snapshot_xmax(snapshot), running_id,
      regexp_split_to_array(lower(current_setting('synchronous_standby_names')), '[\s,()"]+') &&
        ('*'::text || string_to_array(lower(current_setting('application_name')), ' ')),
      pg_is_in_recovery()
    FROM pg_current_snapshot() snapshot LEFT JOIN pg_snapshot_xip(snapshot) running_id ON true)sql"));
  TransactionVisibility visibility{.id_limit = static_cast<uint32_t>(std::stoull(rows.at(0)[0])),
                                   .may_await_stream = rows[0][2] == "t" && rows[0][3] != "t",
                                   .is_standby = rows[0][3] == "t"};
  for (const auto& row : rows) {
    if (!row[1].empty())
      visibility.running_ids.push_back(static_cast<uint32_t>(std::stoull(row[1])));
  }
  return visibility;
}

Result<std::string> identify_source(PostgresConnection& connection) {
  ASSIGN_OR_RETURN(const auto row, connection.fetch_row(R"sql(
    SELECT system_identifier || '/' || oid, current_setting('server_version_num')::int >= 150000,
      current_setting('server_version'), current_setting('wal_level')
    FROM pg_control_system(), pg_database WHERE datname = current_database())sql"));
  if (row[1] == "t" && row[3] == "logical") return row[0];
  return make_error(ErrorCode::kUnsupported,
                    "the source must be PostgreSQL 15 or later with wal_level=logical: it has "
                    "server_version={} wal_level={}",
                    row[2], row[3]);
}

Result<Lsn> read_log_end(PostgresConnection& connection) {
  ASSIGN_OR_RETURN(
      const auto row,
      connection.fetch_row("SELECT CASE WHEN pg_is_in_recovery() THEN pg_last_wal_replay_lsn() "
                           "ELSE pg_current_wal_flush_lsn() END"));
  return parse_lsn(row[0]);
}

Result<Lsn> flush_log(PostgresConnection& connection) {
  // The transaction ID gives this transaction a commit record, which the WAL writer flushes.
  ASSIGN_OR_RETURN(const auto row,
                   connection.fetch_row("SELECT pg_current_wal_insert_lsn(), pg_current_xact_id(), "
                                        "set_config('synchronous_commit', 'local', true)"));
  return parse_lsn(row[0]);
}

Result<std::vector<uint32_t>> list_ddl_transactions(PostgresConnection& connection,
                                                    const std::string& publication_name,
                                                    const std::set<uint32_t>& table_oids) {
  // A change of the publication's options holds no lock, but sets xmax of the visible catalog row.
  constexpr std::string_view kCondition = R"sql(
    entry.relation = ANY ('{{{}}}')
      AND entry.mode NOT IN ('AccessShareLock', 'RowShareLock', 'RowExclusiveLock', 'SIReadLock')
    OR entry.classid = 'pg_type'::regclass AND entry.mode <> 'AccessShareLock'
      AND EXISTS (SELECT FROM pg_enum WHERE enumtypid = entry.objid)
    OR entry.classid = 'pg_publication'::regclass
    OR EXISTS (
      SELECT FROM pg_publication publication
      WHERE CASE WHEN pubname <> {} THEN false
        WHEN publication.oid IN (SELECT objid FROM entry WHERE classid = 'pg_publication'::regclass)
          THEN true
        ELSE {}
      END))sql";
  return list_lock_holders(connection, fmt::format(kCondition, fmt::join(table_oids, ","),
                                                   quote_literal(publication_name),
                                                   format_running_condition("publication.xmax")));
}

Result<bool> may_have_invisible_ddl(PostgresConnection& connection,
                                    const std::string& publication_name,
                                    const std::set<uint32_t>& enum_value_oids) {
  // Only its activity shows that a transaction has not committed. That of another role needs
  // pg_read_all_stats. A change that only adds a catalog row removes nothing from the stream.
  constexpr std::string_view kQuery = R"sql(
    WITH publication AS (SELECT oid, xmax AS id FROM pg_publication WHERE pubname = {})
    SELECT 1 FROM (
      SELECT id FROM publication
      UNION ALL SELECT xmax FROM pg_publication_rel WHERE prpubid = (SELECT oid FROM publication)
      UNION ALL
      SELECT xmax FROM pg_publication_namespace WHERE pnpubid = (SELECT oid FROM publication)
      UNION ALL SELECT xmax FROM pg_enum WHERE oid = ANY ('{{{}}}')) changer
    WHERE {} AND NOT EXISTS (
      SELECT FROM pg_stat_activity WHERE backend_xid = changer.id
        AND (state LIKE 'idle in transaction%' OR wait_event_type = 'Lock'))
    LIMIT 1)sql";
  ASSIGN_OR_RETURN(const TextRows rows,
                   connection.execute_sql(fmt::format(kQuery, quote_literal(publication_name),
                                                      fmt::join(enum_value_oids, ","),
                                                      format_running_condition("changer.id"))));
  return !rows.empty();
}

Result<std::vector<uint32_t>> list_writers(PostgresConnection& connection,
                                           const std::set<uint32_t>& table_oids,
                                           bool includes_waiters) {
  constexpr std::string_view kCondition = R"sql(
    entry.mode IN ('RowExclusiveLock', 'AccessExclusiveLock') AND entry.relation = ANY ('{{{}}}')
      AND ({} OR virtualtransaction NOT IN (SELECT virtualtransaction FROM entry WHERE NOT granted)))sql";
  return list_lock_holders(connection,
                           fmt::format(kCondition, fmt::join(table_oids, ","), includes_waiters));
}

Result<bool> have_transactions_ended(PostgresConnection& connection,
                                     std::optional<uint64_t>& id_limit) {
  ASSIGN_OR_RETURN(
      const auto row,
      connection.fetch_row(
          "SELECT pg_snapshot_xmin(s), pg_snapshot_xmax(s) FROM pg_current_snapshot() s"));
  if (!id_limit) id_limit = std::stoull(row[1]);
  return std::stoull(row[0]) >= *id_limit;
}

Result<Lsn> check_slot(PostgresConnection& connection, const std::string& slot_name, Lsn position) {
  ASSIGN_OR_RETURN(
      const TextRows rows,
      connection.execute_sql("SELECT confirmed_flush_lsn FROM pg_replication_slots "
                             "WHERE wal_status IS DISTINCT FROM 'lost' AND slot_name = " +
                             quote_literal(slot_name)));
  if (rows.empty())
    return make_gap_error(fmt::format("replication slot {} was dropped or invalidated", slot_name));
  ASSIGN_OR_RETURN(const Lsn slot_position, parse_lsn(rows[0][0]));
  ASSIGN_OR_RETURN(const Lsn log_end, read_log_end(connection));
  if (slot_position <= position && position <= log_end) return slot_position;
  return make_gap_error(
      fmt::format("replication slot {} has the log from {} to {}, but the tables are at {}",
                  slot_name, format_lsn(slot_position), format_lsn(log_end), format_lsn(position)));
}

Result<std::map<std::string, uint64_t>> list_slots(PostgresConnection& connection,
                                                   const ObjectNames& names) {
  ASSIGN_OR_RETURN(
      const TextRows rows,
      connection.execute_sql("SELECT slot_name FROM pg_replication_slots WHERE NOT temporary"));
  std::map<std::string, uint64_t> slots;
  for (const auto& row : rows) {
    if (const auto generation = names.parse_generation(row[0])) slots[row[0]] = *generation;
  }
  return slots;
}

Result<void> drop_unused_slots(PostgresConnection& connection, const ObjectNames& names,
                               const IngestState& state) {
  ASSIGN_OR_RETURN(const auto slots, list_slots(connection, names));
  for (const auto& [name, generation] : slots) {
    if (generation >= state.generation || name == state.slot_name) continue;
    RETURN_IF_ERROR(connection.execute_sql(
        fmt::format("SELECT pg_drop_replication_slot({})", quote_literal(name))));
  }
  return {};
}

std::unexpected<Error> make_gap_error(std::string_view cause) {
  return make_error(ErrorCode::kInvalidArgument,
                    "{}. To copy the source again, drop or rename all of the stream's tables in "
                    "Nyala and repeat the command",
                    cause);
}

}  // namespace nyala
