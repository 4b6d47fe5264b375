#include "ingest/postgres/postgres_connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <libpq-fe.h>
#include <poll.h>

#include <algorithm>
#include <array>

namespace nyala {
namespace {

constexpr int kPollTimeoutMilliseconds = 100;

/// The join skips the settings that an older server lacks. Without row_security, a policy that
/// would hide rows from a copy is an error.
constexpr char kSessionSettingsQuery[] = R"sql(
  SET search_path = pg_catalog;
  SELECT set_config(name, value, false) FROM pg_settings JOIN (VALUES
    ('client_encoding', 'UTF8'), ('standard_conforming_strings', 'on'), ('DateStyle', 'ISO'),
    ('IntervalStyle', 'postgres'), ('TimeZone', 'UTC'), ('extra_float_digits', '1'),
    ('bytea_output', 'hex'), ('row_security', 'off'), ('jit', 'off'), ('statement_timeout', '0'),
    ('lock_timeout', '0'), ('transaction_timeout', '0'), ('idle_session_timeout', '0'),
    ('idle_in_transaction_session_timeout', '0'), ('client_min_messages', 'error'),
    ('default_transaction_isolation', 'read committed')) AS settings (name, value) USING (name))sql";

ErrorCode classify_sql_state(std::string_view state) {
  // A configuration limit, and a missing file.
  if (state == "53400" || state == "58P01") return ErrorCode::kInvalidArgument;
  if (state == "42501") return ErrorCode::kPermissionDenied;
  constexpr std::array kTransientPrefixes = {"08", "40", "53", "57", "58", "55006", "55P03"};
  const auto is_prefix = [&](const char* prefix) { return state.starts_with(prefix); };
  return std::ranges::any_of(kTransientPrefixes, is_prefix) ? ErrorCode::kUnavailable
                                                            : ErrorCode::kInvalidArgument;
}

/// `verbose_message` has a line such as "FATAL:  57P03: ..." for each host.
bool has_transient_state(std::string_view verbose_message) {
  const std::vector<std::string_view> parts = absl::StrSplit(verbose_message, ":  ");
  return std::ranges::contains(parts, ErrorCode::kUnavailable, classify_sql_state);
}

Error convert_error(const PGresult* result, std::string_view description) {
  const char* const state = PQresultErrorField(result, PG_DIAG_SQLSTATE);
  if (state == nullptr) {
    return {ErrorCode::kUnavailable,
            fmt::format("{}: {}", description,
                        absl::StripAsciiWhitespace(PQresultErrorMessage(result)))};
  }
  std::string message = fmt::format("{}: {} (SQLSTATE {})", description,
                                    PQresultErrorField(result, PG_DIAG_MESSAGE_PRIMARY), state);
  for (const int field : {PG_DIAG_MESSAGE_DETAIL, PG_DIAG_MESSAGE_HINT}) {
    if (const char* text = PQresultErrorField(result, field)) message += fmt::format(" {}", text);
  }
  return {classify_sql_state(state), std::move(message)};
}

TextRows convert_rows(const PGresult* result) {
  TextRows rows(PQntuples(result));
  for (int row = 0; row < PQntuples(result); ++row) {
    for (int column = 0; column < PQnfields(result); ++column)
      rows[row].emplace_back(PQgetvalue(result, row, column));
  }
  return rows;
}

}  // namespace

PostgresConnection::PostgresConnection(PostgresEndpoint endpoint, pg_conn* connection)
    : endpoint_(std::move(endpoint)),
      connection_(connection, PQfinish),
      copy_message_(nullptr, PQfreemem) {}

Result<PostgresConnection> PostgresConnection::open_connection(PostgresEndpoint endpoint,
                                                               Mode mode) {
  PostgresConnection result(std::move(endpoint), nullptr);
  // The DSN overrides the parameters that precede it.
  const std::array<const char*, 9> keywords = {
      "fallback_application_name", "connect_timeout",  "keepalives_idle", "keepalives_interval",
      "keepalives_count",          "tcp_user_timeout", "dbname",          "replication"};
  const std::array<const char*, 9> values = {"nyala ingest",
                                             "10",
                                             "10",
                                             "5",
                                             "4",
                                             "30000",
                                             result.endpoint_.dsn.c_str(),
                                             mode == Mode::kReplication ? "database" : "false"};
  const auto ping_server = [&] { return PQpingParams(keywords.data(), values.data(), 1); };
  PGconn* const connection = PQconnectdbParams(keywords.data(), values.data(), 1);
  result.connection_.reset(connection);
  if (PQstatus(connection) != CONNECTION_OK) {
    const PGPing status = ping_server();
    if (status == PQPING_NO_ATTEMPT)
      return result.make_connection_error(ErrorCode::kInvalidArgument);
    if (status != PQPING_OK) return result.make_connection_error();
    // Only a verbose message has the SQLSTATE of a rejected login.
    PQsetErrorVerbosity(connection, PQERRORS_VERBOSE);
    PQreset(connection);
    PQsetErrorVerbosity(connection, PQERRORS_DEFAULT);
  }
  if (PQstatus(connection) != CONNECTION_OK) {
    const bool is_transient =
        has_transient_state(PQerrorMessage(connection)) || ping_server() != PQPING_OK;
    return result.make_connection_error(is_transient ? ErrorCode::kUnavailable
                                                     : ErrorCode::kInvalidArgument);
  }
  PQsetNoticeProcessor(result.connection_.get(), [](void*, const char*) {}, nullptr);
  RETURN_IF_ERROR(result.execute_sql(kSessionSettingsQuery));
  return result;
}

std::unexpected<Error> PostgresConnection::make_connection_error(ErrorCode code) const {
  std::string message = absl::StrReplaceAll(PQerrorMessage(connection_.get()), {{"\n\t", ". "}});
  message.resize(std::min(message.size(), message.rfind("\nLOCATION:")));
  return make_error(code, "{}: {}", endpoint_.description, absl::StripAsciiWhitespace(message));
}

Result<void> PostgresConnection::wait_for_input() {
  if (endpoint_.is_interrupted())
    return make_error(ErrorCode::kCancelled, "{}: the call was interrupted", endpoint_.description);
  pollfd request{.fd = PQsocket(connection_.get()), .events = POLLIN};
  poll(&request, 1, kPollTimeoutMilliseconds);
  if (PQconsumeInput(connection_.get()) == 0) return make_connection_error();
  return {};
}

Result<TextRows> PostgresConnection::read_results(const std::function<Result<void>()>& on_wait) {
  Result<TextRows> rows;
  while (true) {
    while (PQisBusy(connection_.get()) != 0) {
      RETURN_IF_ERROR(wait_for_input());
      if (on_wait) RETURN_IF_ERROR(on_wait());
    }
    const std::unique_ptr<PGresult, decltype(&PQclear)> result(PQgetResult(connection_.get()),
                                                               PQclear);
    if (result == nullptr) return rows;
    const ExecStatusType status = PQresultStatus(result.get());
    if (status == PGRES_COPY_OUT || status == PGRES_COPY_BOTH) return TextRows();
    if (status == PGRES_COPY_IN) {
      return make_error(ErrorCode::kUnavailable, "{}: the server has ended the replication stream",
                        endpoint_.description);
    }
    if (!rows) continue;
    if (status == PGRES_COMMAND_OK || status == PGRES_TUPLES_OK) {
      rows = convert_rows(result.get());
    } else {
      rows = std::unexpected(convert_error(result.get(), endpoint_.description));
    }
  }
}

Result<TextRows> PostgresConnection::execute_sql(const std::string& sql,
                                                 const std::function<Result<void>()>& on_wait) {
  if (PQsendQuery(connection_.get(), sql.c_str()) == 0) return make_connection_error();
  return read_results(on_wait);
}

Result<std::vector<std::string>> PostgresConnection::fetch_row(const std::string& sql) {
  ASSIGN_OR_RETURN(TextRows rows, execute_sql(sql));
  if (rows.size() == 1) return std::move(rows.front());
  return make_error(ErrorCode::kInternal, "{}: expected 1 row, got {}: sql={}",
                    endpoint_.description, rows.size(), sql);
}

Result<std::optional<std::span<char>>> PostgresConnection::read_copy_message() {
  copy_message_.reset();
  char* data = nullptr;
  int size = PQgetCopyData(connection_.get(), &data, /*async=*/1);
  if (size == 0) {
    RETURN_IF_ERROR(wait_for_input());
    size = PQgetCopyData(connection_.get(), &data, /*async=*/1);
  }
  copy_message_.reset(data);
  if (size >= 0) return std::span(data, size);
  if (size != -1) return make_connection_error();
  RETURN_IF_ERROR(read_results());
  return std::nullopt;
}

Result<void> PostgresConnection::send_copy_message(std::string_view message) {
  if (PQputCopyData(connection_.get(), message.data(), static_cast<int>(message.size())) != 1 ||
      PQflush(connection_.get()) != 0) {
    return make_connection_error();
  }
  return {};
}

}  // namespace nyala
