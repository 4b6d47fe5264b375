#include "ingest/postgres/standby_snapshot.h"

#include <fmt/ranges.h>

#include <ranges>
#include <thread>

namespace nyala {
namespace {

constexpr int kPollCount = 100;
constexpr auto kPollInterval = std::chrono::milliseconds(20);

/// Returns the end of the replayed log, unless a later commit may be partly replayed. The caller
/// must have locked `tables`. Only the replay takes exclusive locks on a standby.
Result<std::optional<Lsn>> find_replay_stop(PostgresConnection& connection,
                                            std::span<const SourceTable> tables) {
  constexpr std::string_view kQuery = R"sql(
    SELECT EXISTS (
        SELECT FROM pg_locks
        WHERE NOT granted AND mode = 'AccessExclusiveLock' AND relation = ANY ('{{{}}}')
          AND database = (SELECT oid FROM pg_database WHERE datname = current_database())),
      pg_last_wal_replay_lsn(), pg_last_wal_receive_lsn(), pg_is_in_recovery())sql";
  ASSIGN_OR_RETURN(const auto row,
                   connection.fetch_row(fmt::format(
                       kQuery, fmt::join(std::views::transform(tables, &SourceTable::oid), ","))));
  if (row[3] != "t" || (row[0] != "t" && row[1] != row[2])) return std::nullopt;
  return parse_lsn(row[1]);
}

}  // namespace

Result<std::optional<SourceSnapshot>> take_standby_snapshot(const PostgresEndpoint& source,
                                                            PostgresConnection& connection,
                                                            std::span<const SourceTable> tables) {
  std::optional<Lsn> position;
  const auto wait_for_replay_stop = [&] -> Result<void> {
    for (int count = 0; !position && count < kPollCount; ++count) {
      std::this_thread::sleep_for(kPollInterval);
      ASSIGN_OR_RETURN(position, find_replay_stop(connection, tables));
    }
    return {};
  };
  // Another connection would wait behind the replay.
  ASSIGN_OR_RETURN(SourceSnapshot snapshot, SourceSnapshot::create_locked_snapshot(
                                                source, tables, /*connection_count=*/1,
                                                /*has_lock_timeout=*/false, wait_for_replay_stop));
  ASSIGN_OR_RETURN(const std::optional<Lsn> later_position, find_replay_stop(connection, tables));
  if (!position || position != later_position) return std::nullopt;
  snapshot.set_position(*position);
  return snapshot;
}

}  // namespace nyala
