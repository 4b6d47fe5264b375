// An interruptible libpq connection, to the source or to a gateway.
#pragma once

#include <chrono>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"
#include "interchange/sql_quoting.h"

struct pg_conn;

namespace nyala {

/// The text of each value. NULL is the empty string.
using TextRows = std::vector<std::vector<std::string>>;

struct PostgresEndpoint {
  /// Names the server in errors.
  std::string description;
  std::string dsn;
  /// Polled by any thread while a call waits. If it returns true, the call returns kCancelled.
  std::function<bool()> is_interrupted;
};

/// Its session prints values in the forms that Nyala stores. Not thread-safe. An error that a new
/// connection may not have is kUnavailable.
class PostgresConnection {
 public:
  enum class Mode : uint8_t { kSql, kReplication };

  static Result<PostgresConnection> open_connection(PostgresEndpoint endpoint,
                                                    Mode mode = Mode::kSql);

  /// Returns the rows of the last statement of `sql`, or no rows once it has started a COPY.
  /// `on_wait` runs about every 100 ms until then. After its error, the connection is unusable.
  Result<TextRows> execute_sql(const std::string& sql,
                               const std::function<Result<void>()>& on_wait = {});
  /// Requires that `sql` returns one row.
  Result<std::vector<std::string>> fetch_row(const std::string& sql);

  /// Returns the next message of a COPY, which is valid until the next call. It is empty if none
  /// has arrived within 100 ms, and absent after the last one.
  Result<std::optional<std::span<char>>> read_copy_message();
  Result<void> send_copy_message(std::string_view message);

 private:
  PostgresConnection(PostgresEndpoint endpoint, pg_conn* connection);

  Result<void> wait_for_input();
  std::unexpected<Error> make_connection_error(ErrorCode code = ErrorCode::kUnavailable) const;
  Result<TextRows> read_results(const std::function<Result<void>()>& on_wait = {});

  PostgresEndpoint endpoint_;
  std::unique_ptr<pg_conn, void (*)(pg_conn*)> connection_;
  std::unique_ptr<char, void (*)(void*)> copy_message_;
};

}  // namespace nyala
