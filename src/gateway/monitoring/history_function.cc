#include "client/master_call.h"

#include "gateway/monitoring/history_function.h"

#include <algorithm>

#include "common/version_gate.h"
#include "gateway/backend_client.h"
#include "gateway/monitoring/statement_functions.h"
#include "gateway/postgres/error_bridge.h"
#include "server/monitoring/history_rows.h"

extern "C" {
#include <funcapi.h>
#include <utils/timestamp.h>
}

namespace nyala {
namespace {

constexpr Duration kMasterTimeout = std::chrono::seconds(5);

/// {0} is the library.
constexpr char kBootstrapSql[] = R"(
CREATE FUNCTION nyala.read_query_history(since timestamptz = '-infinity',
                                         until timestamptz = 'infinity')
  RETURNS TABLE (period_start timestamptz, period_end timestamptz, query_id bigint, query text,
                 user_name text, resource_group text, gateway text, calls bigint, errors bigint,
                 rejections bigint, last_sqlstate text, "rows" bigint, bytes bigint,
                 total_ms float8, max_ms float8, gateway_cpu_ms float8, server_cpu_ms float8,
                 admission_wait_ms float8, snapshot_wait_ms float8, queue_wait_ms float8,
                 slowest_server text)
  STRICT LANGUAGE c AS {0}, 'nyala_read_query_history';
)";
constexpr size_t kColumnCount = 21;

/// The result is within the range of PeriodId.
uint64_t convert_to_unix_seconds(TimestampTz time) {
  return std::clamp<pg_time_t>(timestamptz_to_time_t(time), 0, UINT32_MAX);
}

/// Requires PostgreSQL mode.
void put_row(const ReturnSetInfo& result, PeriodId period, const HistoryRow& row) {
  std::array<Datum, kColumnCount> values{};
  std::array<bool, kColumnCount> nulls{};
  size_t index = 0;
  const auto add_value = [&](Datum value, bool is_null = false) {
    nulls[index] = is_null;
    values[index++] = value;
  };
  const auto add_text = [&](std::string_view text) {
    add_value(PointerGetDatum(cstring_to_text_with_len(text.data(), static_cast<int>(text.size()))),
              text.empty());
  };
  const WorkCounters& counters = row.counters;
  for (const uint64_t time : {period.start_seconds, period.start_seconds + period.duration_seconds})
    add_value(TimestampTzGetDatum(time_t_to_timestamptz(static_cast<pg_time_t>(time))));
  const bool is_visible = row.key == kOtherStatementsKey || may_see_statements(row.role.c_str());
  add_value(UInt64GetDatum(row.query_id), !is_visible);
  add_text(is_visible ? std::string_view(row.query) : "<insufficient privilege>");
  for (const std::string* text : {&row.role, &row.resource_group, &row.gateway}) add_text(*text);
  for (const uint64_t count : {counters.call_count, counters.error_count, counters.rejection_count})
    add_value(UInt64GetDatum(count));
  add_text(counters.last_sqlstate != 0 ? unpack_sql_state(static_cast<int>(counters.last_sqlstate))
                                       : "");
  add_value(UInt64GetDatum(counters.row_count));
  add_value(UInt64GetDatum(counters.transferred_bytes));
  for (const Duration time :
       {counters.total_time, counters.max_time, counters.gateway_cpu_time, counters.server_cpu_time,
        counters.admission_wait, counters.snapshot_wait, counters.queue_wait}) {
    add_value(Float8GetDatum(std::chrono::duration<double, std::milli>(time).count()));
  }
  add_text(row.slowest_server);
  tuplestore_putvalues(result.setResult, result.setDesc, values.data(), nulls.data());
}

std::map<PeriodId, std::vector<HistoryRow>> fetch_next_page(HistoryRange& range) {
  BlockingClient& client = get_backend_client();
  MasterClient& masters = client.get_async_client().get_master_client();
  const auto responses = std::make_shared<std::vector<Result<SharedBytes>>>();
  masters.broadcast_call(
      kReadHistoryMethod, encode_message(range), kMasterTimeout,
      [responses](std::vector<Result<SharedBytes>> results) { *responses = std::move(results); });
  if (!client.wait_until([&] { return !responses->empty(); }))
    throw_error({ErrorCode::kCancelled, "read_query_history: interrupted"});
  auto periods = merge_history_pages(*responses, range);
  // The response of any master shows the cluster's version.
  if (periods) get_or_throw(masters.get_version_gate().check_feature(kQueryHistoryFeature));
  return get_or_throw(std::move(periods));
}

void read_query_history(FunctionCallInfo fcinfo) {
  pg_call([&] { InitMaterializedSRF(fcinfo, 0); });
  const TimestampTz since = PG_GETARG_TIMESTAMPTZ(0);
  const TimestampTz until = PG_GETARG_TIMESTAMPTZ(1);
  if (since >= until) return;
  // The extra second rounds up. The future does not count toward the length of the interval.
  const uint64_t until_seconds =
      convert_to_unix_seconds(std::min(until - 1, GetCurrentTimestamp()));
  HistoryRange range =
      HistoryRange::cover_interval(convert_to_unix_seconds(since), until_seconds + 1);
  const MemoryContext row_memory = pg_call([] {
    return AllocSetContextCreateInternal(CurrentMemoryContext, "Nyala history row",
                                         ALLOCSET_DEFAULT_SIZES);
  });
  while (!range.is_empty()) {
    const auto periods = fetch_next_page(range);
    pg_call([&] {
      const MemoryContext caller_memory = MemoryContextSwitchTo(row_memory);
      for (const auto& [period, rows] : periods) {
        for (const HistoryRow& row : rows)
          put_row(*castNode(ReturnSetInfo, fcinfo->resultinfo), period, row);
        MemoryContextReset(row_memory);
      }
      MemoryContextSwitchTo(caller_memory);
    });
  }
}

}  // namespace

std::string make_history_bootstrap_sql(const std::string& quoted_library_path) {
  return fmt::format(kBootstrapSql, quoted_library_path);
}

extern "C" {

PG_FUNCTION_INFO_V1(nyala_read_query_history);
Datum nyala_read_query_history(PG_FUNCTION_ARGS) {
  cpp_call([&] { read_query_history(fcinfo); });
  PG_RETURN_VOID();
}

}  // extern "C"

}  // namespace nyala
