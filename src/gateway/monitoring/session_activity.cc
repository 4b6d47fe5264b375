#include "gateway/monitoring/session_activity.h"

#include <vector>

#include "gateway/monitoring/statement_recorder.h"
#include "gateway/postgres/sql_execution.h"
#include "gateway/shared_state.h"

extern "C" {
#include <executor/spi.h>
#include <utils/snapmgr.h>
}

namespace nyala {
namespace {

constexpr char kSessionCountsSql[] = R"(
SELECT count(*), count(*) FILTER (WHERE state = 'active'), count(*) FILTER (WHERE state <> 'idle')
FROM pg_stat_get_activity(NULL) WHERE backend_type = 'client backend')";

/// A statement, a cursor and a transaction all lock the tables that they use until they end. A
/// transaction that began well before its running statement is listed in addition to it.
constexpr char kOpenScansSql[] = R"(
SELECT CASE nspname WHEN 'public' THEN relname::text ELSE nspname || '.' || relname END,
       is_lease, count(DISTINCT pid),
       greatest(0, 1000 * extract(epoch FROM clock_timestamp() - min(start_time)))::bigint
FROM pg_locks JOIN pg_stat_get_activity(NULL) USING (pid)
     JOIN pg_class ON pg_class.oid = relation JOIN pg_am ON pg_am.oid = relam
     JOIN pg_namespace ON pg_namespace.oid = relnamespace,
     LATERAL (VALUES (false, query_start, state = 'active'),
                     (true, xact_start, state <> 'active' OR query_start - xact_start > '1 s')
             ) AS uses (is_lease, start_time, is_listed)
WHERE is_listed AND amname = 'nyala' AND backend_type = 'client backend'
      AND xact_start IS NOT NULL
GROUP BY 1, 2)";

/// The argument is the gateway's reader ID.
constexpr char kStatementsSql[] = R"(
SELECT left(md5(concat_ws(' ', {}, pid, extract(epoch FROM query_start))), 16) AS id, *
FROM pg_stat_get_activity(NULL)
WHERE backend_type = 'client backend' AND state = 'active' AND query_start IS NOT NULL)";

/// The argument is kStatementsSql. A role's password does not leave the gateway. In dynamic SQL,
/// its literal can precede the keyword.
constexpr char kReportedStatementsSql[] = R"(
SELECT id, pid, pg_get_userbyid(usesysid), application_name,
       greatest(0, 1000 * extract(epoch FROM clock_timestamp() - query_start))::bigint,
       CASE WHEN query ~* '(create|alter)\M.*(role|user|group)\M.*password'
            THEN regexp_replace(query, '(password|[''$]).*', '\1 ...', 'i') ELSE query END
FROM ({}) ORDER BY query_start LIMIT 1000)";

std::string make_statements_sql() {
  return fmt::format(kStatementsSql, get_shared_state().reader_id);
}

/// A null becomes an empty string.
std::vector<std::vector<std::string>> fetch_text_rows(const std::string& sql) {
  pg_call([&] {
    PushActiveSnapshot(GetTransactionSnapshot());
    SPI_connect();
    SPI_execute(sql.c_str(), true, 0);
  });
  std::vector<std::vector<std::string>> rows(SPI_processed);
  for (size_t index = 0; index < rows.size(); ++index) {
    for (int number = 1; number <= SPI_tuptable->tupdesc->natts; ++number) {
      const char* text = pg_call(
          [&] { return SPI_getvalue(SPI_tuptable->vals[index], SPI_tuptable->tupdesc, number); });
      rows[index].emplace_back(text != nullptr ? text : "");
    }
  }
  pg_call([] {
    SPI_finish();
    PopActiveSnapshot();
  });
  return rows;
}

}  // namespace

SessionLoad measure_session_load() {
  const std::vector<std::string> row = fetch_text_rows(kSessionCountsSql).at(0);
  return {std::stoul(row[0]), std::stoul(row[1]), std::stoul(row[2])};
}

void add_open_scans(pb::ReportGatewayRequest& request) {
  for (const std::vector<std::string>& row : fetch_text_rows(kOpenScansSql)) {
    pb::OpenScans& scans = *request.add_open_scans();
    scans.set_table_name(row[0]);
    scans.set_is_lease(row[1] == "t");
    scans.set_count(std::stoul(row[2]));
    scans.set_max_age_ms(std::stoull(row[3]));
  }
}

void add_running_statements(pb::ReportGatewayRequest& request) {
  for (const auto& row :
       fetch_text_rows(fmt::format(kReportedStatementsSql, make_statements_sql()))) {
    pb::RunningStatement& statement = *request.add_statements();
    statement.set_id(row[0]);
    statement.set_gateway(request.address());
    statement.set_pid(std::stoi(row[1]));
    statement.set_user_name(row[2]);
    statement.set_application_name(row[3]);
    statement.set_age_ms(std::stoull(row[4]));
    statement.set_query(row[5]);
    statement.set_has_standard_strings(
        pg_call([&] { return has_standard_strings(statement.pid()); }));
  }
}

void cancel_local_statement(const std::string& statement_id) {
  fetch_text_rows(fmt::format("SELECT pg_cancel_backend(pid) FROM ({}) WHERE id = {}",
                              make_statements_sql(), quote_sql_literal(statement_id)));
}

}  // namespace nyala
