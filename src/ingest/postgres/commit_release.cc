#include "ingest/postgres/commit_release.h"

#include <condition_variable>
#include <mutex>

#include "ingest/postgres/source_server.h"

namespace nyala {
namespace {

/// The source ignores the status updates that precede the end of its catch-up.
constexpr int kStatusUpdateCount = 3;
/// Another standby has this long to confirm a commit.
constexpr auto kReleaseDelay = std::chrono::seconds(2);

Result<void> wait_for_keepalive(PostgresConnection& connection) {
  while (true) {
    ASSIGN_OR_RETURN(const auto data, connection.read_copy_message());
    if (!data)
      return make_error(ErrorCode::kUnavailable, "the source has ended the replication stream");
    if (std::string_view(*data).starts_with('k')) return {};
  }
}

Result<void> release_after_delay(const PostgresEndpoint& source,
                                 const std::stop_token& stop_token) {
  const Result<Lsn> log_end = PostgresConnection::open_connection(source).and_then(
      [](PostgresConnection&& connection) { return read_log_end(connection); });
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_for(lock, stop_token, kReleaseDelay, [] { return false; });
  RETURN_IF_ERROR(log_end);
  return stop_token.stop_requested() ? Result<void>() : release_commits(source, *log_end);
}

}  // namespace

Result<void> release_commits(const PostgresEndpoint& source, Lsn lsn) {
  ASSIGN_OR_RETURN(
      PostgresConnection connection,
      PostgresConnection::open_connection(source, PostgresConnection::Mode::kReplication));
  ASSIGN_OR_RETURN(const Lsn log_end, read_log_end(connection));
  RETURN_IF_ERROR(connection.execute_sql("START_REPLICATION PHYSICAL " + format_lsn(log_end)));
  for (int count = 0; count < kStatusUpdateCount; ++count) {
    RETURN_IF_ERROR(
        connection.send_copy_message(encode_status_update(lsn, lsn, /*requests_reply=*/true)));
    RETURN_IF_ERROR(wait_for_keepalive(connection));
  }
  return {};
}

std::jthread start_releasing_commits(const PostgresEndpoint& source) {
  return std::jthread([source](const std::stop_token& stop_token) {
    PostgresEndpoint endpoint = source;
    endpoint.is_interrupted = [&] { return stop_token.stop_requested(); };
    // The owner's own connection reports a failure of the source.
    while (!stop_token.stop_requested()) std::ignore = release_after_delay(endpoint, stop_token);
  });
}

}  // namespace nyala
