#include "workload/query_load.h"

#include <absl/strings/str_replace.h>

#include <ranges>

namespace nyala::workload {
namespace {

/// One answer per query kind is kept for checking at this interval, up to a maximum count.
constexpr double kSampleIntervalSeconds = 5;
constexpr size_t kWarmUpThreadCount = 4;
constexpr size_t kFetchRowCount = 2000;

}  // namespace

uint64_t hash_row(const Row& row) {
  std::string bytes;
  ByteWriter writer(bytes);
  for (const Value& value : row) write_value(writer, view_value(value));
  return hash_bytes(bytes);
}

QueryRecord QueryLoad::start_record(QueryKind kind, Clock::time_point due_time,
                                    Random& random) const {
  return {.query = draw_query(kind, context_.dataset, context_.next_shipment_id, random),
          .sample = {.due_time = due_time},
          .acknowledged_batch_count = context_.acknowledged_batch_count,
          .max_commit_timestamp = {context_.max_commit_timestamp}};
}

Result<SqlConnection> QueryLoad::open_connection() const {
  ASSIGN_OR_RETURN(SqlConnection connection, SqlConnection::open_connection(context_.dsn));
  if (options_.reads_followers)
    RETURN_IF_ERROR(connection.execute_statement("SET nyala.prefer_followers = on"));
  if (!options_.uses_scan_cache)
    RETURN_IF_ERROR(connection.execute_statement("SET nyala.scan_cache = off"));
  return connection;
}

Result<void> QueryLoad::execute_query(std::optional<SqlConnection>& connection, bool keeps_answer,
                                      QueryRecord& record) {
  if (!connection) {
    ASSIGN_OR_RETURN(connection, open_connection());
  }
  const auto response = connection->execute_prepared(
      get_query_sql(record.query.kind), get_query_parameters(record.query, context_.dataset),
      ParameterFormat::kText, TimestampKind::kSnapshot);
  record.sample.latency = Clock::now() - record.sample.due_time;
  if (!response) {
    if (response.error().code != ErrorCode::kResourceExhausted) connection.reset();
    return std::unexpected(response.error());
  }
  ++completed_query_count_;
  record.snapshot_timestamp = response->timestamp;
  if (keeps_answer) record.answer = response->result.parse_rows();
  return {};
}

Result<void> QueryLoad::open_connections() {
  context_.run_threads(kWarmUpThreadCount, [&](size_t thread_index) -> Result<void> {
    Random random(thread_index);
    for (size_t index = thread_index; index < connections_.size(); index += kWarmUpThreadCount) {
      for (uint8_t kind = 0; kind < kMixedQueryKindCount && !context_.is_stopped(); ++kind) {
        if (!is_in_mix(QueryKind{kind}, options_.query_mix)) continue;
        QueryRecord record = start_record(QueryKind{kind}, Clock::now(), random);
        RETURN_IF_ERROR(execute_query(connections_[index], false, record));
      }
    }
    return {};
  });
  return context_.get_status();
}

std::vector<QueryRecord> QueryLoad::run_queries(TimeRange time_range) {
  struct ScheduledQuery {
    QueryKind kind;
    Clock::time_point due_time;
    bool keeps_answer;
  };
  Random schedule_random(options_.seed + ++run_count_ * 1'000'003);
  const Duration duration = time_range.end - time_range.start;
  const double rate = options_.queries_per_second + options_.dashboard_queries_per_second;
  std::vector<ScheduledQuery> schedule(static_cast<size_t>(get_seconds(duration) * rate));
  const Duration sample_interval = make_duration(
      std::max(kSampleIntervalSeconds, get_seconds(duration) / options_.max_checked_answer_count));
  std::vector<Clock::time_point> next_sample_times(kMixedQueryKindCount, time_range.start);
  for (size_t index = 0; index < schedule.size(); ++index) {
    ScheduledQuery& query = schedule[index];
    const bool is_additional =
        options_.dashboard_queries_per_second > 0 &&
        schedule_random.draw_bool(options_.dashboard_queries_per_second / rate);
    query.kind =
        draw_query_kind(is_additional ? QueryMix::kDashboard : options_.query_mix, schedule_random);
    query.due_time = time_range.start + make_duration(index / rate);
    Clock::time_point& next_sample_time = next_sample_times[std::to_underlying(query.kind)];
    query.keeps_answer = query.due_time >= next_sample_time;
    if (query.keeps_answer) next_sample_time += sample_interval;
  }

  std::vector<QueryRecord> records(schedule.size());
  const uint64_t parameter_seed = schedule_random.draw_uint64();
  context_.run_threads(connections_.size(), [&](size_t connection_index) -> Result<void> {
    Random random(Random(parameter_seed + connection_index).draw_uint64());
    for (size_t index = connection_index; index < schedule.size(); index += connections_.size()) {
      if (!context_.sleep_until(schedule[index].due_time)) break;
      QueryRecord& record = records[index] =
          start_record(schedule[index].kind, schedule[index].due_time, random);
      auto result =
          execute_query(connections_[connection_index], schedule[index].keeps_answer, record);
      if (!result) record.error = std::move(result).error();
    }
    return {};
  });
  return records;
}

Result<void> QueryLoad::execute_long_scan(Clock::time_point end_time, QueryRecord& record) {
  ASSIGN_OR_RETURN(SqlConnection connection, open_connection());
  if (options_.long_scans.row_count)
    record.query.first_recent_id = context_.next_shipment_id - *options_.long_scans.row_count;
  const std::string literal =
      fmt::format("'{}'", get_query_parameters(record.query, context_.dataset)[0]);
  RETURN_IF_ERROR(connection.execute_statement(
      "BEGIN; DECLARE long_scan NO SCROLL CURSOR FOR " +
      absl::StrReplaceAll(get_query_sql(QueryKind::kLongScan), {{"$1", literal}})));
  const double expected_row_count = context_.next_shipment_id - record.query.first_recent_id;
  int64_t row_count = 0;
  uint64_t checksum = 0;
  for (size_t fetched_count = kFetchRowCount; fetched_count == kFetchRowCount;) {
    const Duration offset =
        make_duration(options_.long_scans.duration_seconds * row_count / expected_row_count);
    if (!context_.sleep_until(std::min(end_time, record.sample.due_time + offset)))
      return context_.get_status();
    ASSIGN_OR_RETURN(const SqlResult result, connection.execute_statement(fmt::format(
                                                 "FETCH {} FROM long_scan", kFetchRowCount)));
    if (row_count == 0) {
      ASSIGN_OR_RETURN(record.snapshot_timestamp,
                       connection.read_last_timestamp(TimestampKind::kSnapshot));
    }
    for (const Row& row : result.parse_rows()) checksum += hash_row(row);
    fetched_count = result.get_row_count();
    row_count += fetched_count;
  }
  record.sample.latency = Clock::now() - record.sample.due_time;
  record.answer = {{row_count, static_cast<int64_t>(checksum)}};
  return {};
}

std::vector<QueryRecord> QueryLoad::run_long_scans(TimeRange time_range) {
  constexpr Duration kRetryDelay = std::chrono::seconds(1);
  const LongScanOptions& scans = options_.long_scans;
  std::vector<std::vector<QueryRecord>> records(scans.count);
  context_.run_threads(records.size(), [&](size_t index) -> Result<void> {
    Random random(index);
    // Overlapping scans start a tenth of their duration apart in all, so their snapshots differ.
    Clock::time_point start_time =
        time_range.start + make_duration(scans.start_seconds.value_or(0) +
                                         scans.duration_seconds / 10 * index / records.size());
    while (start_time < time_range.end && context_.sleep_until(start_time)) {
      QueryRecord& record =
          records[index].emplace_back(start_record(QueryKind::kLongScan, Clock::now(), random));
      if (auto result = execute_long_scan(time_range.end, record); !result)
        record.error = result.error();
      if (scans.start_seconds) break;
      start_time = Clock::now() + (record.error ? kRetryDelay : Duration());
    }
    return {};
  });
  return std::ranges::to<std::vector>(records | std::views::join);
}

}  // namespace nyala::workload
