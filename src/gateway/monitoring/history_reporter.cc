#include "gateway/monitoring/history_reporter.h"

#include "client/blocking_client.h"
#include "gateway/backend_client.h"
#include "gateway/monitoring/statement_recorder.h"
#include "gateway/monitoring/statement_sums.h"
#include "gateway/postgres/error_bridge.h"
#include "gateway/shared_state.h"

namespace nyala {
namespace {

std::chrono::microseconds get_wall_time() {
  return std::chrono::floor<std::chrono::microseconds>(
      std::chrono::system_clock::now().time_since_epoch());
}

/// Returns an empty string for a role that has been dropped.
std::string find_role_name(Oid role_id) {
  if (!OidIsValid(role_id)) return {};
  const char* name = pg_call([&] { return GetUserNameFromId(role_id, true); });
  return name != nullptr ? name : "";
}

}  // namespace

HistoryReporter::HistoryReporter(std::string gateway_address)
    : gateway_address_(std::move(gateway_address)),
      publisher_(get_shared_state().reader_id + get_wall_time().count()) {}

std::vector<HistoryRow> HistoryReporter::collect_statements() {
  std::vector<HistoryRow> rows;
  for (StatementSums::TakenStatement& statement : get_statement_sums().take_statements()) {
    rows.push_back(statement.key == kOtherStatementsKey
                       ? make_other_row(statement.counters)
                       : HistoryRow{.key = statement.key,
                                    .query_id = statement.query_id,
                                    .query = std::move(statement.query),
                                    .role = find_role_name(statement.role_id),
                                    .resource_group = find_role_name(statement.group_role_id),
                                    .gateway = gateway_address_,
                                    .slowest_server = std::move(statement.slowest_server),
                                    .counters = statement.counters});
  }
  // The costly rows get the room that a period has left.
  std::ranges::sort(rows, std::greater(),
                    [](const HistoryRow& row) { return row.counters.get_cost(); });
  const std::chrono::microseconds now = get_wall_time();
  for (const HistoryRow& row : rows) publisher_.add_row(now, row);
  return rows;
}

void HistoryReporter::publish_rows(Duration timeout) {
  BlockingClient& client = get_backend_client();
  publisher_.publish_rows(client.get_async_client().get_master_client());
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  client.wait_until([&] {
    return !publisher_.is_call_pending() || std::chrono::steady_clock::now() >= deadline;
  });
}

}  // namespace nyala
