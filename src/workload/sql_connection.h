// A blocking libpq connection.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <libpq-fe.h>

#include <memory>
#include <span>
#include <string>
#include <vector>

#include "common/data/types.h"
#include "common/ids.h"

namespace nyala::workload {

/// Timestamps and intervals are microseconds, and decimals are unscaled.
using Row = std::vector<Value>;

class SqlResult {
 public:
  explicit SqlResult(PGresult* result) : result_(result, PQclear) {}

  PGresult* get_native_result() const { return result_.get(); }
  size_t get_row_count() const { return PQntuples(result_.get()); }
  std::vector<Row> parse_rows() const;

 private:
  std::unique_ptr<PGresult, decltype(&PQclear)> result_;
};

struct TimestampedResult {
  SqlResult result;
  Timestamp timestamp;
};

enum class TimestampKind : uint8_t { kSnapshot, kCommit };
enum class ParameterFormat : uint8_t { kText, kBinary };

struct BoundStatement {
  const std::string& sql;
  std::span<const std::string> parameters;
};

class SqlConnection {
 public:
  /// Tries the hosts of `dsn` in turn, starting at `first_host_index` modulo their number.
  static Result<SqlConnection> open_connection(const std::string& dsn, size_t first_host_index = 0);

  Result<SqlResult> execute_statement(const std::string& sql);
  /// Prepares `sql` on its first use, executes it, and reads the session's last timestamp of
  /// `timestamp_kind` in the same round trip. After an error other than kResourceExhausted, the
  /// connection is unusable.
  Result<TimestampedResult> execute_prepared(const std::string& sql,
                                             std::span<const std::string> parameters,
                                             ParameterFormat format, TimestampKind timestamp_kind);
  /// The same for a driver's batch: a pipeline of `statements` that is one transaction. The result
  /// is that of the last. Requires at least one.
  Result<TimestampedResult> execute_batch(std::span<const BoundStatement> statements,
                                          ParameterFormat format, TimestampKind timestamp_kind);
  Result<Timestamp> read_last_timestamp(TimestampKind kind);
  /// Returns the name of the prepared statement. Only the first call for `sql` has a round trip.
  Result<std::string> prepare_statement(const std::string& sql);
  /// Sends `sql`, and never reads its result. The connection is then unusable.
  Result<void> send_statement(const std::string& sql);
  /// Cancels the running statement, if there is one. Thread-safe.
  void cancel_statement() const;

 private:
  explicit SqlConnection(PGconn* connection)
      : connection_(connection, PQfinish), cancel_handle_(PQgetCancel(connection), PQfreeCancel) {}

  Result<SqlResult> check_result(PGresult* native_result) const;

  std::unique_ptr<PGconn, decltype(&PQfinish)> connection_;
  std::unique_ptr<PGcancel, decltype(&PQfreeCancel)> cancel_handle_;
  absl::flat_hash_map<std::string, std::string> names_by_statement_;
};

/// Returns the SQL literal, without quotes, of a timestamptz.
std::string format_time(int64_t unix_microseconds);

}  // namespace nyala::workload
