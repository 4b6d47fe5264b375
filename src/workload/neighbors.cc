#include "workload/neighbors.h"

#include <absl/cleanup/cleanup.h>
#include <fmt/ranges.h>
#include <unistd.h>

#include <filesystem>
#include <future>

#include "cli/child_process.h"
#include "workload/initial_load.h"

namespace nyala::workload {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr uint64_t kMaxDefaultRowCount = 10'000'000;
constexpr Duration kRetryDelay = 1s;
constexpr Duration kCancelInterval = 100ms;
constexpr std::array kQueryKinds = {QueryKind::kDistinctCount, QueryKind::kLargeJoin,
                                    QueryKind::kLargeSort, QueryKind::kDeepPage};

class NeighborSession {
 public:
  NeighborSession(RunContext& context, const BenchmarkOptions& options, size_t index,
                  SqlConnection connection, TimeRange time_range)
      : context_(context),
        options_(options),
        kind_(options.neighbors.kinds[index]),
        index_(index),
        row_count_(options.neighbors.row_count.value_or(
            std::min(options.row_count / 3, kMaxDefaultRowCount))),
        time_range_(time_range),
        connection_(std::move(connection)),
        random_(options.seed + index) {}

  void repeat_operation() {
    for (Clock::time_point time = time_range_.start;
         time < time_range_.end && context_.sleep_until(time);) {
      const Result<void> result = run_operation();
      if (has_ended()) break;
      if (result) {
        record_.latencies.push_back({time, Clock::now() - time});
      } else {
        record_.errors.push_back(result.error());
      }
      time = Clock::now() + (result ? Duration() : kRetryDelay);
    }
  }

  /// Thread-safe.
  void cancel_statement() const { connection_.cancel_statement(); }

  void move_record(NeighborRecords& records) {
    NeighborRecord& total = records[kind_];
    ++total.session_count;
    total.row_count += record_.row_count;
    total.latencies.append_range(record_.latencies);
    total.errors.append_range(record_.errors);
    for (QueryRecord& query : record_.queries) {
      if (total.queries.size() >= options_.max_checked_answer_count) query.answer.reset();
      total.queries.push_back(std::move(query));
    }
  }

 private:
  bool has_ended() const { return context_.is_stopped() || Clock::now() >= time_range_.end; }

  Result<void> run_operation() {
    switch (kind_) {
      case NeighborKind::kStalledClient:
        return stall_client();
      case NeighborKind::kLoad:
        return load_table();
      case NeighborKind::kUpdate:
        return update_rows();
      case NeighborKind::kBackup:
        return back_up_table();
      default:
        return run_query(kQueryKinds.at(std::to_underlying(kind_)));
    }
  }

  Result<void> run_query(QueryKind kind) {
    QueryRecord record = start_record(context_, kind, Clock::now(), random_);
    ASSIGN_OR_RETURN(const SqlResult result,
                     connection_.execute_statement(format_query(record.query, context_.dataset)));
    ASSIGN_OR_RETURN(record.snapshot_timestamp,
                     connection_.read_last_timestamp(TimestampKind::kSnapshot));
    record.answer = result.parse_rows();
    record_.queries.push_back(std::move(record));
    return {};
  }

  Result<void> stall_client() {
    ASSIGN_OR_RETURN(SqlConnection connection,
                     SqlConnection::open_connection(context_.dsn, index_));
    RETURN_IF_ERROR(connection.send_statement("SELECT * FROM shipments"));
    context_.sleep_until(time_range_.end);
    return {};
  }

  /// Its own connection runs the DDL, which must not be cancelled.
  Result<void> load_table() {
    const ConnectOptions& connect_options = context_.get_connect_options();
    RunContext load_context(
        context_.dataset,
        {connect_options.client.master_addresses, connect_options.credentials_directory},
        context_.dsn, fmt::format("neighbor_shipments_{}", index_));
    const std::string drop_statement = "DROP TABLE IF EXISTS " + load_context.table_name;
    ASSIGN_OR_RETURN(SqlConnection connection,
                     SqlConnection::open_connection(context_.dsn, index_));
    RETURN_IF_ERROR(connection.execute_statement("SET client_min_messages = warning"));
    RETURN_IF_ERROR(connection.execute_statement(drop_statement));
    RETURN_IF_ERROR(connection.execute_statement(
        make_create_statement(load_context.table_name, options_.tablet_count)));
    auto load = std::async(std::launch::async, [&] {
      return load_rows(load_context, {row_count_}, options_.tablet_count);
    });
    while (load.wait_for(kCancelInterval) == std::future_status::timeout) {
      if (has_ended()) load_context.stop_run({ErrorCode::kCancelled, "the run has ended"});
    }
    record_.row_count += load_context.acknowledged_row_count;
    RETURN_IF_ERROR(connection.execute_statement(drop_statement));
    return load.get();
  }

  /// Rewrites the oldest rows with their own values, so that the reference table stays valid.
  Result<void> update_rows() {
    ASSIGN_OR_RETURN(
        const SqlResult result,
        connection_.execute_statement(fmt::format(
            "UPDATE shipments SET weight_kg = weight_kg WHERE shipment_id < {}", row_count_)));
    record_.row_count += std::strtoull(PQcmdTuples(result.get_native_result()), nullptr, 10);
    return {};
  }

  Result<void> back_up_table() {
    const ConnectOptions& connect_options = context_.get_connect_options();
    const fs::path directory = fs::path(options_.local_cluster.directory) /
                               fmt::format("nyala-bench-backup-{}-{}", getpid(), index_);
    std::error_code error;
    const absl::Cleanup remove_backup = [&] { fs::remove_all(directory, error); };
    std::vector<std::string> arguments = {
        fs::read_symlink("/proc/self/exe", error).replace_filename("nyala"), "backup", directory,
        "shipments",
        fmt::format("--masters={}", fmt::join(connect_options.client.master_addresses, ","))};
    if (!connect_options.credentials_directory.empty())
      arguments.push_back("--credentials=" + connect_options.credentials_directory);
    const uint64_t row_count = context_.next_shipment_id;
    RETURN_IF_ERROR(run_child_process(std::move(arguments), [&] { return has_ended(); }));
    record_.row_count += row_count;
    return {};
  }

  RunContext& context_;
  const BenchmarkOptions& options_;
  const NeighborKind kind_;
  const size_t index_;
  const uint64_t row_count_;
  const TimeRange time_range_;
  SqlConnection connection_;
  Random random_;
  NeighborRecord record_;
};

}  // namespace

TimeRange get_neighbor_time_range(const NeighborOptions& options, TimeRange run_range) {
  const double run_seconds = get_seconds(run_range.end - run_range.start);
  return {run_range.start + make_duration(options.start_seconds.value_or(run_seconds / 3)),
          run_range.end};
}

NeighborRecords run_neighbors(RunContext& context, const BenchmarkOptions& options,
                              TimeRange time_range) {
  std::vector<NeighborSession> sessions;
  for (size_t index = 0; index < options.neighbors.kinds.size(); ++index) {
    auto connection = SqlConnection::open_connection(context.dsn, index);
    if (!connection) {
      context.stop_run(connection.error());
      return {};
    }
    sessions.emplace_back(context, options, index, *std::move(connection), time_range);
  }
  auto work = std::async(std::launch::async, [&] {
    context.run_threads(sessions.size(), [&](size_t index) -> Result<void> {
      sessions[index].repeat_operation();
      return {};
    });
  });
  context.sleep_until(time_range.end);
  do {
    for (const NeighborSession& session : sessions) session.cancel_statement();
  } while (work.wait_for(kCancelInterval) == std::future_status::timeout);
  NeighborRecords records;
  for (NeighborSession& session : sessions) session.move_record(records);
  return records;
}

}  // namespace nyala::workload
