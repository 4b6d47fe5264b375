#include "workload/write_load.h"

#include "workload/sql_writes.h"

namespace nyala::workload {
namespace {

/// The unacknowledged rows per writer when no rate is set, or late writes are dropped.
constexpr uint64_t kClosedLoopWindowRows = 64'000;
constexpr uint64_t kRowsPerSecondPerWriter = 500'000;
/// A batch costs its writer for each tablet that it touches, and for each server.
constexpr uint64_t kTabletWritesPerSecondPerWriter = 80'000;
constexpr size_t kSqlWriterCount = 16;

/// One writer's share of the schedule, and its record.
class Writer {
 public:
  Writer(RunContext& context, const WriteMixOptions& options, TimeRange time_range, size_t index,
         size_t count, const BatchObserver& observe_batch, WriterRecord& record)
      : context_(context),
        options_(options),
        time_range_(time_range),
        generator_(context.dataset, options, index, count),
        batch_index_(index),
        writer_count_(count),
        observe_batch_(observe_batch),
        record_(record) {}

  Result<void> write_natively() {
    const ConnectOptions& connect_options = context_.get_connect_options();
    ASSIGN_OR_RETURN(const auto connection, context_.connect_client());
    ASSIGN_OR_RETURN(
        const auto environment,
        create_real_environment({.credentials_directory = connect_options.credentials_directory}));
    EventLoop& loop = environment->get_loop();
    Client client(*environment, connect_options.client);
    const auto session = client.create_session();
    const auto wait_until = [&](const auto& is_ready) {
      while (!loop.run_until(is_ready, std::chrono::milliseconds(100)) && !context_.is_stopped()) {
      }
    };
    const auto has_capacity = [&] {
      return client.has_write_capacity() &&
             ((options_.rows_per_second != 0 && !options_.drops_late_writes) ||
              session->get_unfinished_count() * options_.batch_row_count < kClosedLoopWindowRows);
    };
    while (!context_.is_stopped() && has_next_batch()) {
      RETURN_IF_ERROR(observe_batch_(get_end_operation_index()));
      std::vector<Event>& events = generate_batch();
      const auto batches = make_write_batches(context_.dataset, connection.table->schema, events);
      loop.run_until([] { return false; }, get_due_time() - Clock::now());
      wait_until(has_capacity);
      auto on_result = [this, &events, due_time = get_due_time()](const WriteResult& result) {
        if (result.error) return context_.stop_run(add_context(*result.error, "write").error());
        for (size_t row = 0; row < events.size(); ++row) {
          events[row].outcome = result.outcomes[row];
          events[row].commit_timestamp = result.commit_timestamps[row];
        }
        record_acknowledgement(events, result.max_commit_timestamp, due_time);
      };
      RETURN_IF_ERROR(session->submit_write(connection.table, batches, {}, on_result));
      for (const WriteBatch& batch : batches)
        context_.submitted_bytes += get_size_bytes(batch.rows);
      // Sends the batch before the next one is generated.
      loop.run_until([] { return true; }, {});
      batch_index_ += writer_count_;
    }
    wait_until([&] { return session->get_unfinished_count() == 0; });
    return {};
  }

  Result<void> write_through_sql() {
    ASSIGN_OR_RETURN(const auto native_connection, context_.connect_client());
    ASSIGN_OR_RETURN(SqlConnection connection, SqlConnection::open_connection(context_.dsn));
    RETURN_IF_ERROR(connection.execute_statement(
        fmt::format("SET nyala.atomic_commit = {}", options_.commits_atomically)));
    for (; has_next_batch(); batch_index_ += writer_count_) {
      RETURN_IF_ERROR(observe_batch_(get_end_operation_index()));
      std::vector<Event>& events = generate_batch();
      const auto statements =
          make_sql_writes(context_.dataset, native_connection.table->schema, events);
      if (!context_.sleep_until(get_due_time())) break;
      const Clock::time_point due_time = get_due_time();
      ASSIGN_OR_RETURN(
          const Timestamp commit_timestamp,
          execute_sql_writes(connection, statements, options_.has_one_commit_per_batch()));
      for (Event& event : events) event.commit_timestamp = commit_timestamp;
      record_acknowledgement(events, commit_timestamp, due_time);
    }
    ASSIGN_OR_RETURN(record_.aborted_commit_count, read_conflict_count(connection));
    return {};
  }

 private:
  Clock::time_point get_due_time() const {
    if (options_.rows_per_second == 0) return std::max(time_range_.start, Clock::now());
    return time_range_.start +
           make_duration(static_cast<double>(batch_index_ * options_.batch_row_count) /
                         options_.rows_per_second);
  }

  bool has_next_batch() const {
    return get_due_time() < time_range_.end &&
           (!options_.drops_late_writes || Clock::now() < time_range_.end);
  }

  uint64_t get_end_operation_index() const {
    return options_.first_operation_index + (batch_index_ + 1) * options_.batch_row_count;
  }

  std::vector<Event>& generate_batch() {
    const uint64_t end_index = get_end_operation_index();
    if (end_index > kMaxOperationCount) {
      context_.stop_run({ErrorCode::kLimitExceeded,
                         fmt::format("the table has received {} operations: load a new one",
                                     kMaxOperationCount)});
    }
    record_.end_operation_index = end_index;
    raise_atomic(context_.next_shipment_id, generator_.get_next_shipment_id(end_index));
    return record_.batches.emplace_back(generator_.generate_batch(batch_index_));
  }

  void record_acknowledgement(std::vector<Event>& events, Timestamp commit_timestamp,
                              Clock::time_point due_time) {
    record_.latencies.push_back({due_time, Clock::now() - due_time});
    raise_atomic(context_.max_commit_timestamp, commit_timestamp.value);
    const uint32_t acknowledgement_index = context_.acknowledged_batch_count++;
    for (Event& event : events) event.acknowledgement_index = acknowledgement_index;
    context_.acknowledged_row_count += events.size();
  }

  RunContext& context_;
  const WriteMixOptions& options_;
  const TimeRange time_range_;
  EventGenerator generator_;
  uint64_t batch_index_;
  const size_t writer_count_;
  const BatchObserver& observe_batch_;
  WriterRecord& record_;
};

}  // namespace

size_t choose_writer_count(const WriteMixOptions& options, size_t tablet_count) {
  if (options.writer_count != 0) return options.writer_count;
  if (options.uses_sql) return kSqlWriterCount;
  if (options.rows_per_second == 0) return get_generator_thread_count();
  const uint64_t tablet_writes_per_second = options.rows_per_second *
                                            std::min(options.batch_row_count, tablet_count) /
                                            options.batch_row_count;
  return 1 + std::max(options.rows_per_second / kRowsPerSecondPerWriter,
                      tablet_writes_per_second / kTabletWritesPerSecondPerWriter);
}

std::vector<WriterRecord> run_writers(RunContext& context, const WriteMixOptions& options,
                                      size_t tablet_count, TimeRange time_range,
                                      const BatchObserver& observe_batch) {
  std::vector<WriterRecord> records(choose_writer_count(options, tablet_count));
  context.run_threads(records.size(), [&](size_t index) {
    Writer writer(context, options, time_range, index * options.part_count + options.part_index,
                  records.size() * options.part_count, observe_batch, records[index]);
    return options.uses_sql ? writer.write_through_sql() : writer.write_natively();
  });
  return records;
}

}  // namespace nyala::workload
