#include "ingest/postgres/source_lock.h"

namespace nyala {
namespace {

constexpr auto kRenewalInterval = std::chrono::milliseconds(200);

void renew_lock(const std::stop_token& stop_token, PostgresConnection connection) {
  while (!stop_token.stop_requested() && connection.execute_sql("SELECT"))
    std::this_thread::sleep_for(kRenewalInterval);
}

}  // namespace

SourceLock::SourceLock(PostgresConnection connection)
    : thread_(renew_lock, std::move(connection)) {}

Result<SourceLock> SourceLock::acquire_lock(const PostgresEndpoint& source, uint64_t stream_id) {
  ASSIGN_OR_RETURN(PostgresConnection connection, PostgresConnection::open_connection(source));
  ASSIGN_OR_RETURN(
      const auto row,
      connection.fetch_row(fmt::format(
          "SELECT pg_try_advisory_lock({}), "
          "set_config('idle_session_timeout', current_setting('wal_sender_timeout'), false)",
          stream_id >> 1)));
  if (row[0] == "t") return SourceLock(std::move(connection));
  return make_error(ErrorCode::kUnavailable, "another process is running this stream");
}

}  // namespace nyala
