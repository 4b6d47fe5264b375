#include "workload/sql_connection.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <ranges>

#include "common/check.h"

namespace nyala::workload {
namespace {

constexpr char kTimeFormat[] = "%Y-%m-%d %H:%M:%E*S%Ez";
constexpr std::string_view kInsufficientResourcesState = "53000";
constexpr std::string_view kSnapshotTooOldState = "72000";

enum TypeOid : Oid {
  kBooleanOid = 16,
  kTextOid = 25,
  kDoubleOid = 701,
  kTimestampTzOid = 1184,
  kIntervalOid = 1186,
};

/// Parses "[N day[s]] HH:MM:SS[.F]".
int64_t parse_interval(const std::string& text) {
  const int64_t days = text.contains("day") ? std::stoll(text) : 0;
  int64_t hours = 0;
  int64_t minutes = 0;
  double seconds = 0;
  std::sscanf(text.c_str() + (text.rfind(' ') + 1), "%ld:%ld:%lf", &hours, &minutes, &seconds);
  return ((days * 24 + hours) * 60 + minutes) * 60'000'000 + std::llround(seconds * 1e6);
}

Value parse_value(Oid type, std::string text) {
  switch (type) {
    case kTextOid:
      return text;
    case kBooleanOid:
      return int64_t{text == "t"};
    case kDoubleOid:
      return std::stod(text);
    case kIntervalOid:
      return parse_interval(text);
    case kTimestampTzOid: {
      absl::Time time;
      NYALA_CHECK(absl::ParseTime(kTimeFormat, text, &time, nullptr), "text={}", text);
      return absl::ToUnixMicros(time);
    }
    default:
      std::erase(text, '.');
      return int64_t{std::stoll(text)};
  }
}

ErrorCode convert_sql_state(std::string_view state) {
  if (state == kSnapshotTooOldState) return ErrorCode::kSnapshotTooOld;
  return state == kInsufficientResourcesState ? ErrorCode::kResourceExhausted
                                              : ErrorCode::kUnavailable;
}

std::string get_show_statement(TimestampKind kind) {
  return kind == TimestampKind::kSnapshot ? "SHOW nyala.last_snapshot_timestamp"
                                          : "SHOW nyala.last_commit_timestamp";
}

Timestamp parse_timestamp(const SqlResult& result) {
  return {std::strtoull(PQgetvalue(result.get_native_result(), 0, 0), nullptr, 10)};
}

/// libpq's own load_balance_hosts draws at random, which gives few connections uneven shares.
PGconn* connect_to_host(const std::string& dsn, size_t first_host_index) {
  const std::unique_ptr<PQconninfoOption, decltype(&PQconninfoFree)> options(
      PQconninfoParse(dsn.c_str(), nullptr), PQconninfoFree);
  std::map<std::string, std::string> lists;
  for (const auto* option = options.get(); option && option->keyword; ++option) {
    const std::string keyword = option->keyword;
    if (!option->val || (!keyword.starts_with("host") && keyword != "port")) continue;
    std::vector<std::string> items = absl::StrSplit(option->val, ',');
    std::ranges::rotate(items, items.begin() + first_host_index % items.size());
    lists[keyword] = absl::StrJoin(items, ",");
  }
  // The keywords after dbname override those of the connection string in it.
  std::vector<const char*> keywords = {"dbname"};
  std::vector<const char*> values = {dsn.c_str()};
  for (const auto& [keyword, list] : lists) {
    keywords.push_back(keyword.c_str());
    values.push_back(list.c_str());
  }
  keywords.push_back(nullptr);
  values.push_back(nullptr);
  return PQconnectdbParams(keywords.data(), values.data(), /*expand_dbname=*/1);
}

}  // namespace

std::string format_time(int64_t unix_microseconds) {
  return absl::FormatTime(kTimeFormat, absl::FromUnixMicros(unix_microseconds),
                          absl::UTCTimeZone());
}

std::vector<Row> SqlResult::parse_rows() const {
  PGresult* const result = result_.get();
  std::vector<Row> rows(get_row_count());
  for (int row = 0; row < PQntuples(result); ++row) {
    for (int column = 0; column < PQnfields(result); ++column) {
      rows[row].push_back(
          PQgetisnull(result, row, column) != 0
              ? Value()
              : parse_value(PQftype(result, column), PQgetvalue(result, row, column)));
    }
  }
  return rows;
}

Result<SqlConnection> SqlConnection::open_connection(const std::string& dsn,
                                                     size_t first_host_index) {
  SqlConnection connection(connect_to_host(dsn, first_host_index));
  RETURN_IF_ERROR(connection.execute_statement("SET timezone = 'UTC'"));
  return connection;
}

Result<SqlResult> SqlConnection::check_result(PGresult* native_result) const {
  SqlResult result(native_result);
  const ExecStatusType status = PQresultStatus(native_result);
  if (status == PGRES_COMMAND_OK || status == PGRES_TUPLES_OK) return result;
  const char* const state = PQresultErrorField(native_result, PG_DIAG_SQLSTATE);
  return make_error(convert_sql_state(state != nullptr ? state : ""), "SQL: {}",
                    absl::StripAsciiWhitespace(PQerrorMessage(connection_.get())));
}

Result<SqlResult> SqlConnection::execute_statement(const std::string& sql) {
  if (PQstatus(connection_.get()) != CONNECTION_OK) return check_result(nullptr);
  return check_result(PQexec(connection_.get(), sql.c_str()));
}

Result<std::string> SqlConnection::prepare_statement(const std::string& sql) {
  if (const auto found = names_by_statement_.find(sql); found != names_by_statement_.end())
    return found->second;
  const std::string name = std::to_string(names_by_statement_.size());
  RETURN_IF_ERROR(
      check_result(PQprepare(connection_.get(), name.c_str(), sql.c_str(), 0, nullptr)));
  return names_by_statement_[sql] = name;
}

Result<void> SqlConnection::send_statement(const std::string& sql) {
  if (PQsendQuery(connection_.get(), sql.c_str()) == 0) RETURN_IF_ERROR(check_result(nullptr));
  return {};
}

void SqlConnection::cancel_statement() const {
  std::array<char, 256> ignored_message{};
  PQcancel(cancel_handle_.get(), ignored_message.data(), ignored_message.size());
}

Result<TimestampedResult> SqlConnection::execute_prepared(const std::string& sql,
                                                          std::span<const std::string> parameters,
                                                          ParameterFormat format,
                                                          TimestampKind timestamp_kind) {
  return execute_batch({{{sql, parameters}}}, format, timestamp_kind);
}

Result<TimestampedResult> SqlConnection::execute_batch(std::span<const BoundStatement> statements,
                                                       ParameterFormat format,
                                                       TimestampKind timestamp_kind) {
  std::vector<std::string> names;
  for (const BoundStatement& statement : statements) {
    ASSIGN_OR_RETURN(names.emplace_back(), prepare_statement(statement.sql));
  }
  ASSIGN_OR_RETURN(const std::string show_name,
                   prepare_statement(get_show_statement(timestamp_kind)));
  PGconn* const connection = connection_.get();
  PQenterPipelineMode(connection);
  for (const auto& [statement, name] : std::views::zip(statements, names)) {
    std::vector<const char*> values;
    std::vector<int> sizes;
    for (const std::string& parameter : statement.parameters) {
      values.push_back(parameter.c_str());
      sizes.push_back(static_cast<int>(parameter.size()));
    }
    const std::vector<int> formats(values.size(), format == ParameterFormat::kBinary ? 1 : 0);
    PQsendQueryPrepared(connection, name.c_str(), values.size(), values.data(), sizes.data(),
                        formats.data(), 0);
  }
  // This synchronization point commits the statements before SHOW runs.
  PQsendPipelineSync(connection);
  PQsendQueryPrepared(connection, show_name.c_str(), 0, nullptr, nullptr, nullptr, 0);
  PQpipelineSync(connection);
  const auto read_result = [&](size_t statement_count) -> Result<SqlResult> {
    Result<SqlResult> result = SqlResult(nullptr);
    for (size_t index = 0; index < statement_count; ++index) {
      Result<SqlResult> next_result = check_result(PQgetResult(connection));
      if (result) result = std::move(next_result);
      if (!result && result.error().code != ErrorCode::kResourceExhausted) return result;
      PQclear(PQgetResult(connection));
    }
    const SqlResult synchronization(PQgetResult(connection));
    if (PQresultStatus(synchronization.get_native_result()) != PGRES_PIPELINE_SYNC)
      return check_result(nullptr);
    return result;
  };
  Result<SqlResult> result = read_result(statements.size());
  if (!result && result.error().code != ErrorCode::kResourceExhausted) {
    return std::unexpected(std::move(result).error());
  }
  ASSIGN_OR_RETURN(const SqlResult show_result, read_result(1));
  PQexitPipelineMode(connection);
  if (!result) return std::unexpected(std::move(result).error());
  return TimestampedResult{*std::move(result), parse_timestamp(show_result)};
}

Result<Timestamp> SqlConnection::read_last_timestamp(TimestampKind kind) {
  return execute_statement(get_show_statement(kind)).transform(parse_timestamp);
}

}  // namespace nyala::workload
