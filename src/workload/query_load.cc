#include "workload/query_load.h"

#include <future>
#include <ranges>

#include "workload/panels.h"

namespace nyala::workload {
namespace {

/// One answer per query kind is kept for checking at this interval, up to a maximum count.
constexpr double kMinSampleIntervalSeconds = 1;
/// The panels are sampled as this many kinds, so that the samples are not all of the hottest.
constexpr size_t kPanelSampleClassCount = 4;
static_assert(std::to_underlying(QueryKind::kPanel) == kMixedQueryKindCount - 1);
/// With drops_late_queries, no query is sent later than this after the end of the run.
constexpr Duration kMaxFinalDelay = std::chrono::milliseconds(100);
constexpr size_t kMaxWarmUpThreadCount = 128;
constexpr Duration kProgressInterval = std::chrono::seconds(5);
constexpr size_t kFetchRowCount = 2000;

QueryMix draw_mix(const QueryMixOptions& options, Random& random) {
  double position = random.draw_fraction() * options.get_total_rate();
  for (const QueryMix mix : {QueryMix::kDashboard, QueryMix::kPortal}) {
    position -= options.get_rate(mix);
    if (position < 0) return mix;
  }
  return QueryMix::kPanels;
}

}  // namespace

uint64_t hash_row(const Row& row) {
  std::string bytes;
  ByteWriter writer(bytes);
  for (const Value& value : row) write_value(writer, view_value(value));
  return hash_bytes(bytes);
}

QueryRecord start_record(const RunContext& context, QueryKind kind, Clock::time_point due_time,
                         Random& random) {
  return {.query = draw_query(kind, context.dataset, context.next_shipment_id, random),
          .sample = {.due_time = due_time},
          .queue_time = Clock::now() - due_time,
          .acknowledged_batch_count = context.acknowledged_batch_count,
          .max_commit_timestamp = {context.max_commit_timestamp}};
}

Result<SqlConnection> QueryLoad::open_connection(size_t connection_index) const {
  ASSIGN_OR_RETURN(
      SqlConnection connection,
      SqlConnection::open_connection(context_.dsn, connection_index + options_.queries.part_index));
  if (options_.queries.reads_followers)
    RETURN_IF_ERROR(connection.execute_statement("SET nyala.prefer_followers = on"));
  if (!options_.queries.uses_scan_cache)
    RETURN_IF_ERROR(connection.execute_statement("SET nyala.scan_cache = off"));
  return connection;
}

Result<void> QueryLoad::execute_query(size_t connection_index, bool keeps_answer,
                                      QueryRecord& record) {
  std::optional<SqlConnection>& connection = connections_[connection_index];
  if (!connection) {
    ASSIGN_OR_RETURN(connection, open_connection(connection_index));
  }
  const auto response = connection->execute_prepared(
      get_query_sql(record.query), get_query_parameters(record.query, context_.dataset),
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

QueryRecord QueryLoad::run_query(size_t connection_index, const ScheduledQuery& query,
                                 Random& random) {
  QueryRecord record = start_record(context_, query.kind, query.due_time, random);
  record.query.panel_index = query.panel_index;
  if (auto result = execute_query(connection_index, query.keeps_answer, record); !result)
    record.error = std::move(result).error();
  return record;
}

// Every connection prepares every panel, but only one runs it.
Result<void> QueryLoad::warm_up_connection(size_t connection_index) {
  const QueryMixOptions& options = options_.queries;
  std::optional<SqlConnection>& connection = connections_[connection_index];
  ASSIGN_OR_RETURN(connection, open_connection(connection_index));
  std::vector<ScheduledQuery> queries;
  for (uint8_t index = 0; index < kMixedQueryKindCount; ++index) {
    const auto is_run = [&](QueryMix mix) {
      return options.get_rate(mix) > 0 && is_in_mix(QueryKind{index}, mix);
    };
    if (is_run(QueryMix::kDashboard) || is_run(QueryMix::kPortal))
      queries.push_back({.kind = QueryKind{index}});
  }
  const size_t panel_count = options.get_rate(QueryMix::kPanels) > 0 ? options.panel_count : 0;
  for (uint16_t index = 0; index < panel_count; ++index) {
    RETURN_IF_ERROR(connection->prepare_statement(get_panel(index).sql));
    if (index % connections_.size() == connection_index)
      queries.push_back({.kind = QueryKind::kPanel, .panel_index = index});
  }
  Random random(connection_index);
  for (const ScheduledQuery& query : queries) {
    RETURN_IF_ERROR(context_.get_status());
    const QueryRecord record = run_query(connection_index, query, random);
    if (record.error && !record.has_error(ErrorCode::kResourceExhausted))
      return add_context(*record.error, "warm-up");
  }
  return {};
}

Result<void> QueryLoad::open_connections() {
  if (options_.queries.get_total_rate() == 0) return {};
  std::atomic<size_t> next_index = 0;
  std::atomic<size_t> ready_count = 0;
  const auto warm_up_connections = [&](size_t thread_index) -> Result<void> {
    // The first connections fill the caches, which the others would all miss at once.
    while (ready_count < thread_index) {
      if (!context_.sleep_until(Clock::now() + std::chrono::milliseconds(10))) return {};
    }
    for (size_t index; (index = next_index++) < connections_.size(); ++ready_count)
      RETURN_IF_ERROR(warm_up_connection(index));
    return {};
  };
  const auto warm_up = std::async(std::launch::async, [&] {
    context_.run_threads(std::min(connections_.size(), kMaxWarmUpThreadCount), warm_up_connections);
  });
  while (warm_up.wait_for(kProgressInterval) == std::future_status::timeout)
    fmt::println(stderr, "warmed up {} of {} connections", ready_count.load(), connections_.size());
  return context_.get_status();
}

std::vector<QueryLoad::ScheduledQuery> QueryLoad::make_schedule(TimeRange time_range,
                                                                Random& random) const {
  const QueryMixOptions& options = options_.queries;
  const double seconds = get_seconds(time_range.end - time_range.start);
  const double rate = options.get_total_rate();
  // Each sample class has one kept answer per interval, from the parts in turn.
  const double sample_seconds =
      std::max(kMinSampleIntervalSeconds, seconds / options_.max_checked_answer_count);
  std::array<double, kMixedQueryKindCount + kPanelSampleClassCount - 1> next_sample_seconds{};
  for (size_t index = 0; index < next_sample_seconds.size(); ++index) {
    next_sample_seconds[index] =
        (sample_seconds - kMinSampleIntervalSeconds) / 2 +
        sample_seconds * ((index + options.part_index) % options.part_count);
  }
  const ZipfDistribution panel_distribution(options.panel_count);
  std::vector<ScheduledQuery> schedule;
  for (size_t index = options.part_index; index < static_cast<size_t>(seconds * rate);
       index += options.part_count) {
    ScheduledQuery& query =
        schedule.emplace_back(time_range.start + make_duration(index / rate),
                              draw_query_kind(draw_mix(options, random), random));
    if (query.kind == QueryKind::kPanel)
      query.panel_index = panel_distribution.get_rank(random.draw_fraction());
    double& sample_time = next_sample_seconds[std::to_underlying(query.kind) +
                                              query.panel_index % kPanelSampleClassCount];
    query.keeps_answer = index / rate >= sample_time;
    if (query.keeps_answer) sample_time += sample_seconds * options.part_count;
  }
  return schedule;
}

std::vector<QueryRecord> QueryLoad::run_queries(TimeRange time_range) {
  Random schedule_random(options_.seed + ++run_count_ * 1'000'003 +
                         (options_.queries.part_index << 32) + (context_.next_shipment_id << 40));
  const std::vector<ScheduledQuery> schedule = make_schedule(time_range, schedule_random);
  const uint64_t parameter_seed = schedule_random.draw_uint64();
  std::vector<QueryRecord> records(schedule.size());
  std::atomic<size_t> next_index = 0;
  context_.run_threads(connections_.size(), [&](size_t connection_index) -> Result<void> {
    for (size_t index; (index = next_index++) < schedule.size();) {
      const ScheduledQuery& query = schedule[index];
      if (!context_.sleep_until(query.due_time)) break;
      if (options_.queries.drops_late_queries && Clock::now() > time_range.end + kMaxFinalDelay) {
        records[index] = {.query = {query.kind},
                          .sample = {query.due_time},
                          .error = Error{ErrorCode::kCancelled, "unsent"}};
        continue;
      }
      Random random(Random(parameter_seed + index).draw_uint64());
      records[index] = run_query(connection_index, query, random);
    }
    return {};
  });
  return records;
}

Result<void> QueryLoad::execute_long_scan(Clock::time_point end_time, QueryRecord& record) {
  ASSIGN_OR_RETURN(SqlConnection connection, open_connection(0));
  if (options_.long_scans.row_count)
    record.query.first_recent_id = context_.next_shipment_id - *options_.long_scans.row_count;
  RETURN_IF_ERROR(connection.execute_statement("BEGIN; DECLARE long_scan NO SCROLL CURSOR FOR " +
                                               format_query(record.query, context_.dataset)));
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
      QueryRecord& record = records[index].emplace_back(
          start_record(context_, QueryKind::kLongScan, Clock::now(), random));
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
