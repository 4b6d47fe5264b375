#include "ingest/postgres/table_copy.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <atomic>
#include <mutex>
#include <thread>

namespace nyala {
namespace {

constexpr size_t kBatchBytes = 1 << 20;
/// 16 MiB of the source's table.
constexpr uint64_t kRangePageCount = 2048;
/// A failed write restarts the whole copy, so it outlasts most outages.
constexpr auto kWriteTimeout = std::chrono::minutes(10);

/// A batch can be empty, so that its consumer can renew the staged changes.
constexpr auto kMaxBatchInterval = std::chrono::seconds(10);

using BatchConsumer = std::function<Result<void>(const ChangeBuffer&)>;

char decode_escape(char code) {
  const size_t index = std::string_view("bfnrtv").find(code);
  return index == std::string_view::npos ? code : "\b\f\n\r\t\v"[index];
}

Result<void> read_rows(PostgresConnection& connection, TargetTable& target, OperationKind kind,
                       std::string_view condition, const BatchConsumer& consume) {
  const SourceTable& table = target.get_source();
  std::string names;
  for (const SourceColumn& column : table.columns)
    names += (names.empty() ? "" : ", ") + quote_identifier(column.name);
  ChangeBuffer changes;
  Tuple tuple;
  MonotonicTime batch_time = std::chrono::steady_clock::now();
  const auto consume_if_due = [&] -> Result<void> {
    const MonotonicTime now = std::chrono::steady_clock::now();
    if (changes.get_size_bytes() < kBatchBytes && now - batch_time < kMaxBatchInterval) return {};
    RETURN_IF_ERROR(consume(changes));
    changes.clear_rows();
    batch_time = now;
    return {};
  };
  // The source reports the start of a COPY only with its first 8 KiB of rows.
  RETURN_IF_ERROR(
      connection.execute_sql(fmt::format("COPY (SELECT {} FROM ONLY {} WHERE {}) TO STDOUT", names,
                                         table.get_sql_name(), condition),
                             consume_if_due));
  while (true) {
    RETURN_IF_ERROR(consume_if_due());
    ASSIGN_OR_RETURN(const auto line, connection.read_copy_message());
    if (!line) return consume(changes);
    if (line->empty()) continue;
    decode_copy_row(*line, tuple);
    if (tuple.size() != table.columns.size()) {
      return make_error(ErrorCode::kCorruption,
                        "a copied row of source table {} has {} values; expected {}",
                        table.get_sql_name(), tuple.size(), table.columns.size());
    }
    RETURN_IF_ERROR(target.add_row(changes, kind, tuple));
  }
}

/// Each thread takes the next range of pages, until all are copied or one has failed.
class ParallelCopy {
 public:
  ParallelCopy(const IngestContext& context, std::string_view staging_prefix)
      : context_(context), staging_prefix_(staging_prefix) {}

  Result<void> add_ranges(PostgresConnection& connection, const CopyTask& task) {
    // No page that is added later has a row of the snapshot.
    ASSIGN_OR_RETURN(const auto row,
                     connection.fetch_row(fmt::format(
                         "SELECT pg_relation_size({}::oid) / current_setting('block_size')::int",
                         task.source.oid)));
    const uint64_t page_count = std::strtoull(row[0].c_str(), nullptr, 10);
    for (uint64_t page = 0; page < page_count; page += kRangePageCount) {
      ranges_.push_back(
          {&task, fmt::format("({}) AND ctid >= '({},0)' AND ctid < '({},0)'", task.condition, page,
                              std::min(page + kRangePageCount, page_count))});
    }
    return {};
  }

  Result<void> run_threads(std::span<PostgresConnection> connections) {
    std::vector<std::jthread> threads;
    for (PostgresConnection& connection :
         connections.first(std::min(connections.size(), ranges_.size())))
      threads.emplace_back([&] { record_result(copy_ranges(connection)); });
    threads.clear();
    return get_result();
  }

 private:
  struct PageRange {
    const CopyTask* task = nullptr;
    std::string condition;
  };

  Result<void> copy_ranges(PostgresConnection& connection) {
    ConnectOptions options = context_.connection;
    options.client.trusts_sql_values = true;
    options.client.max_buffered_write_bytes = 16 * kBatchBytes;
    options.is_interrupted = [this] { return context_.is_stop_requested() || !get_result(); };
    ASSIGN_OR_RETURN(const auto client, BlockingClient::create_client(options));
    const auto session = client->create_session();
    for (size_t index = next_range_index_++; index < ranges_.size(); index = next_range_index_++) {
      const CopyTask& task = *ranges_[index].task;
      ASSIGN_OR_RETURN(TargetTable target, TargetTable::bind_columns(
                                               task.source, task.table,
                                               options.client.ignores_sql_rules, staging_prefix_));
      const auto submit_changes = [&](const ChangeBuffer& changes) -> Result<void> {
        for (const ChangeGroup& group : changes.get_groups()) {
          RETURN_IF_ERROR(client->submit_write(*session, group.table, {&group.batch, 1},
                                               {.timeout = kWriteTimeout},
                                               [this, &task](const WriteResult& result) {
                                                 record_result(count_rows(task, result));
                                               }));
        }
        return get_result();
      };
      RETURN_IF_ERROR(
          read_rows(connection, target, task.kind, ranges_[index].condition, submit_changes));
    }
    client->flush_session(*session);
    return {};
  }

  Result<void> count_rows(const CopyTask& task, const WriteResult& result) const {
    if (result.error) return std::unexpected(*result.error);
    const auto outcome = std::ranges::find_if_not(result.outcomes, is_applied);
    if (outcome != result.outcomes.end()) {
      return make_error(ErrorCode::kInvalidArgument,
                        "table {} has rejected a copied row: outcome={}",
                        task.source.get_sql_name(), *outcome);
    }
    context_.statistics.record_commit(result.outcomes.size(), 0, std::nullopt);
    return {};
  }

  void record_result(Result<void> result) {
    const std::lock_guard lock(mutex_);
    if (result_) result_ = std::move(result);
  }

  Result<void> get_result() {
    const std::lock_guard lock(mutex_);
    return result_;
  }

  const IngestContext& context_;
  const std::string_view staging_prefix_;
  std::vector<PageRange> ranges_;
  std::atomic<size_t> next_range_index_ = 0;
  std::mutex mutex_;
  /// The first error.
  Result<void> result_;
};

}  // namespace

CopyTask select_new_values(const SourceTable& before, CopyTask task) {
  std::vector<std::string> conditions;
  for (const SourceColumn& column : std::exchange(task.source.columns, {})) {
    const bool is_new = before.find_column(column.number) == nullptr;
    if (is_new || std::ranges::contains(before.key_names, column.name))
      task.source.columns.push_back(column);
    if (!is_new) continue;
    // concat calls the output function, which every type has. A cast to text can differ from it.
    const std::string name = quote_identifier(column.name);
    conditions.push_back(column.initial_value == "NULL"
                             ? name + " IS NOT NULL"
                             : fmt::format(R"({0} IS NULL OR concat({0}) COLLATE "C" <> {1})", name,
                                           column.initial_value));
  }
  task.condition = fmt::format("({}) AND ({})", task.condition, fmt::join(conditions, " OR "));
  task.kind = OperationKind::kUpdate;
  return task;
}

Result<void> copy_tables(const IngestContext& context, std::span<PostgresConnection> connections,
                         std::span<const CopyTask> tasks, std::string_view staging_prefix) {
  ParallelCopy copy(context, staging_prefix);
  for (const CopyTask& task : tasks) RETURN_IF_ERROR(copy.add_ranges(connections.front(), task));
  return copy.run_threads(connections);
}

Result<void> stage_source_rows(ChangeSink& sink, PostgresConnection& connection,
                               TargetTable& target, std::string_view condition) {
  return read_rows(
      connection, target,
      target.get_key_indexes().empty() ? OperationKind::kInsert : OperationKind::kUpsert, condition,
      std::bind_front(&ChangeSink::stage_changes, &sink));
}

void decode_copy_row(std::span<char> line, Tuple& tuple) {
  tuple.clear();
  char* output = line.data();
  const char* value_start = output;
  TupleValue::Kind kind = TupleValue::Kind::kText;
  for (size_t index = 0; index < line.size(); ++index) {
    const char byte = line[index];
    if (byte == '\t' || byte == '\n') {
      tuple.push_back({std::exchange(kind, TupleValue::Kind::kText), {value_start, output}});
      value_start = output;
    } else if (byte != '\\' || index + 1 == line.size()) {
      *output++ = byte;
    } else if (line[++index] == 'N') {
      kind = TupleValue::Kind::kNull;
    } else {
      *output++ = decode_escape(line[index]);
    }
  }
}

}  // namespace nyala
