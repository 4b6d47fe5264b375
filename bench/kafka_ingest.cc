// Writes the benchmark's events to one table with native writers, and to another through mock
// brokers and `nyala ingest kafka`, while status_board runs. The two tables must end up equal.
#include <absl/strings/str_replace.h>
#include <librdkafka/rdkafka.h>
#include <librdkafka/rdkafka_mock.h>
#include <spawn.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <thread>

#include "client/blocking_client.h"
#include "common/check.h"
#include "common/data/type_categories.h"
#include "interchange/text/datetime_text.h"
#include "workload/operations.h"
#include "workload/sql_connection.h"

namespace nyala::workload {
namespace {

using namespace std::chrono_literals;
using Clock = std::chrono::steady_clock;
using Milliseconds = std::chrono::duration<double, std::milli>;

/// Each writer has its own keys, and its own partition.
constexpr size_t kWriterCount = 16;
constexpr size_t kBatchEventCount = 1000;
/// A mock partition keeps 5 MB.
constexpr size_t kMaxUncommittedBatchCount = 30;

struct Options {
  std::string directory;
  std::string program = "build/release/bin/nyala";
  uint64_t row_count = 3'000'000;
  size_t tablet_count = 12;
  size_t event_count = 5'000'000;
  double events_per_second = 500'000;
  std::vector<std::string> ingest_flags;
};

void append_json(std::string& output, Type type, const ValueView& value) {
  const auto end = std::back_inserter(output);
  if (is_null(value)) {
    output += "null";
  } else if (is_text(type)) {
    fmt::format_to(end, "\"{}\"", std::get<std::string_view>(value));
  } else if (is_float(type)) {
    fmt::format_to(end, "{}", std::get<double>(value));
  } else if (const int64_t number = std::get<int64_t>(value); is_timestamp(type)) {
    fmt::format_to(end, "\"{}\"", format_datetime(number, type));
  } else if (is_decimal(type)) {
    fmt::format_to(end, "{:.{}f}", static_cast<double>(number) / std::pow(10, type.scale),
                   type.scale);
  } else {
    fmt::format_to(end, "{}", number);
  }
}

std::string format_percentiles(std::vector<Milliseconds> times) {
  NYALA_CHECK(!times.empty());
  std::ranges::sort(times);
  return fmt::format("p50={:.1f} p99={:.1f} ms", times[times.size() / 2].count(),
                     times[times.size() * 99 / 100].count());
}

void run_writers(const std::function<void(size_t)>& run_writer) {
  std::vector<std::jthread> threads(kWriterCount);
  for (size_t writer = 0; writer < kWriterCount; ++writer)
    threads[writer] = std::jthread(run_writer, writer);
}

class Run {
 public:
  Run(const Options& options, std::string table_name)
      : options_(options), table_name_(std::move(table_name)) {
    connection_.execute_statement("DROP TABLE IF EXISTS " + table_name_).value();
    run_sql(absl::StrReplaceAll(get_setup_statements(options.tablet_count)[0],
                                {{"event_seq bigint", "event_seq bigint NOT NULL DEFAULT 0"},
                                 {"WITH (", "WITH (version_column = event_seq, "}}));
    write_natively([&](size_t writer, const Sender& send_events) {
      std::vector<Event> events;
      for (uint32_t id = writer; id < options.row_count; id += kWriterCount) {
        events.push_back({id});
        if (events.size() == 10 * kBatchEventCount) send_events(std::exchange(events, {}));
      }
      if (!events.empty()) send_events(events);
    });
  }
  ~Run() { run_sql("DROP TABLE shipments"); }

  void measure_native_writers() {
    measure_queries([&] { write_natively(std::bind_front(&Run::generate_events, this)); });
  }

  void measure_ingest() {
    rd_kafka_conf_t* configuration = rd_kafka_conf_new();
    rd_kafka_conf_set(configuration, "test.mock.num.brokers", "3", nullptr, 0);
    rd_kafka_conf_set(configuration, "compression.type", "lz4", nullptr, 0);
    rd_kafka_conf_set(configuration, "log_level", "3", nullptr, 0);
    rd_kafka_t* producer = rd_kafka_new(RD_KAFKA_PRODUCER, configuration, nullptr, 0);
    rd_kafka_mock_cluster_t* brokers = rd_kafka_handle_mock_cluster(producer);
    rd_kafka_mock_topic_create(brokers, "events", kWriterCount, 1);
    rd_kafka_topic_t* topic = rd_kafka_topic_new(producer, "events", nullptr);
    const pid_t process_id = start_ingest(rd_kafka_mock_cluster_bootstraps(brokers));
    while (read_offsets().size() < kWriterCount) std::this_thread::sleep_for(100ms);
    // A claim precedes the first fetch.
    std::this_thread::sleep_for(2s);
    measure_queries([&] {
      const std::jthread observer([&] { observe_offsets(); });
      run_writers([&](size_t writer) { produce_messages(topic, writer); });
    });
    kill(process_id, SIGTERM);
    rusage usage{};
    wait4(process_id, nullptr, 0, &usage);
    timeradd(&usage.ru_utime, &usage.ru_stime, &usage.ru_utime);
    fmt::println(
        "ingest process: {} ns of CPU per event",
        (usage.ru_utime.tv_sec * 1'000'000 + usage.ru_utime.tv_usec) * 1000 / get_event_count());
    rd_kafka_topic_destroy(topic);
    rd_kafka_destroy(producer);
  }

  uint64_t compute_checksum() const {
    const auto client = create_client();
    const TableHandle table = check_ok(client->open_table(table_name_));
    const auto scanner =
        client->open_scanner(table, check_ok(make_projection_plan(table->schema, {})));
    uint64_t checksum = 0;
    std::string encoded_row;
    while (const auto batch = check_ok(client->read_batch(*scanner))) {
      for (size_t row = 0; row < batch->row_count; ++row) {
        encoded_row.clear();
        ByteWriter writer(encoded_row);
        for (const Column& column : batch->columns) write_value(writer, column.get_value(row));
        checksum += hash_bytes(encoded_row);
      }
    }
    NYALA_CHECK(checksum != 0);
    return checksum;
  }

 private:
  using Sender = std::function<void(std::span<const Event>)>;

  std::unique_ptr<BlockingClient> create_client() const {
    return check_ok(
        read_cluster_directory(options_.directory).and_then(BlockingClient::create_client));
  }

  size_t get_round_count() const { return options_.event_count / kBatchEventCount / kWriterCount; }
  size_t get_event_count() const { return get_round_count() * kBatchEventCount * kWriterCount; }

  Clock::time_point get_due_time(size_t writer, size_t round) const {
    const auto delay = 1s * ((round * kWriterCount + writer) * kBatchEventCount);
    return start_time_ + std::chrono::round<Clock::duration>(delay / options_.events_per_second);
  }

  std::vector<Row> run_sql(const std::string& statement) {
    return check_ok(connection_.execute_statement(
                        absl::StrReplaceAll(statement, {{"shipments", table_name_}})))
        .parse_rows();
  }

  void generate_events(size_t writer, const Sender& send_events) const {
    EventGenerator generator(
        dataset_,
        {.batch_row_count = kBatchEventCount,
         .active_row_count = std::min<uint64_t>(2'000'000, options_.row_count * 2 / 3),
         .part_count = kWriterCount},
        writer, kWriterCount);
    for (size_t round = 0; round < get_round_count(); ++round) {
      const std::vector<Event> events = generator.generate_batch(round * kWriterCount + writer);
      std::this_thread::sleep_until(get_due_time(writer, round));
      send_events(events);
    }
  }

  void write_natively(const std::function<void(size_t, const Sender&)>& generate) const {
    run_writers([&](size_t writer) {
      const auto client = create_client();
      const TableHandle table = check_ok(client->open_table(table_name_));
      const auto session = client->create_session();
      generate(writer, [&](std::span<const Event> events) {
        const auto batches = make_write_batches(dataset_, table->schema, events);
        NYALA_CHECK(!check_ok(client->write_rows(*session, table, batches)).error);
      });
    });
  }

  pid_t start_ingest(const std::string& brokers) const {
    // Unlike Kafka, a mock broker does not end the wait of a fetch when a message arrives.
    std::vector<std::string> arguments = {options_.program,
                                          "ingest",
                                          "kafka",
                                          table_name_,
                                          "--topic=events",
                                          "--dir=" + options_.directory,
                                          "--brokers=" + brokers,
                                          "--group=" + group_,
                                          "-Xfetch.wait.max.ms=5"};
    arguments.append_range(options_.ingest_flags);
    std::vector<char*> pointers(arguments.size() + 1);
    std::ranges::transform(arguments, pointers.begin(), [](auto& text) { return text.data(); });
    pid_t process_id = 0;
    NYALA_CHECK(posix_spawn(&process_id, pointers[0], nullptr, nullptr, pointers.data(), environ) ==
                0);
    return process_id;
  }

  void produce_messages(rd_kafka_topic_t* topic, size_t writer) const {
    std::map<EventKind, std::vector<size_t>> columns_by_kind;
    std::string message;
    TextBuffer buffer;
    size_t round = 0;
    generate_events(writer, [&](std::span<const Event> events) {
      for (++round; round > visible_batch_counts_[writer] + kMaxUncommittedBatchCount;)
        std::this_thread::sleep_for(1ms);
      for (const Event& event : events) {
        std::vector<size_t>& indexes = columns_by_kind[event.kind];
        if (indexes.empty()) indexes = get_written_columns(dataset_, event.kind);
        message = event.kind == EventKind::kDelete ? R"({"__deleted":true,)" : "{";
        for (const size_t index : indexes) {
          const ColumnDefinition& column = get_shipment_columns()[index];
          message.append("\"").append(column.name).append("\":");
          append_json(message, column.type,
                      dataset_.generate_value(index, event.shipment_id, event.version, buffer));
          message += ',';
        }
        message.back() = '}';
        while (rd_kafka_produce(topic, static_cast<int32_t>(writer), RD_KAFKA_MSG_F_COPY,
                                message.data(), message.size(), nullptr, 0, nullptr) != 0) {
          NYALA_CHECK(rd_kafka_last_error() == RD_KAFKA_RESP_ERR__QUEUE_FULL);
          std::this_thread::sleep_for(1ms);
        }
      }
    });
  }

  /// Returns nothing until the position table exists.
  std::vector<Row> read_offsets() {
    return offset_connection_
        .execute_statement(fmt::format(
            "SELECT split_part(source_partition, '/', 2)::int, coalesce(source_offset, 0) "
            "FROM nyala_ingest_positions WHERE stream = '{}'",
            group_))
        .transform(&SqlResult::parse_rows)
        .value_or(std::vector<Row>());
  }

  /// An offset becomes visible in the same snapshot as its rows.
  void observe_offsets() {
    std::vector<Milliseconds> delays;
    while (delays.size() < get_round_count() * kWriterCount) {
      for (const Row& row : read_offsets()) {
        const size_t writer = std::get<int64_t>(row[0]);
        while (visible_batch_counts_[writer] < std::get<int64_t>(row[1]) / kBatchEventCount)
          delays.emplace_back(Clock::now() - get_due_time(writer, visible_batch_counts_[writer]++));
      }
      std::this_thread::sleep_for(10ms);
    }
    fmt::println("visible after {}", format_percentiles(delays));
  }

  void measure_queries(const std::function<void()>& write_events) {
    const std::string query = fmt::format(
        "SELECT status, count(*), sum(weight_kg), max(eta) FROM shipments WHERE created_at >= '{}' "
        "AND region IN ('alpine', 'baltic', 'italy') GROUP BY status",
        format_time(
            dataset_.get_creation_time(options_.row_count - dataset_.get_recent_row_count())));
    run_sql(query);
    std::vector<Milliseconds> times;
    start_time_ = Clock::now();
    {
      const std::jthread reader([&](const std::stop_token& stop) {
        for (; !stop.stop_requested(); std::this_thread::sleep_for(30ms)) {
          const auto query_time = Clock::now();
          run_sql(query);
          times.emplace_back(Clock::now() - query_time);
        }
      });
      write_events();
    }
    fmt::println("{}: {:.0f} events/s, status_board {}", table_name_,
                 get_event_count() * (1.0s / (Clock::now() - start_time_)),
                 format_percentiles(times));
  }

  const Options& options_;
  const std::string table_name_;
  const std::string group_ = fmt::format("benchmark-{}", Clock::now().time_since_epoch().count());
  const Dataset dataset_{1, options_.row_count};
  const std::string dsn_ = check_ok(get_local_cluster_status(options_.directory)).dsn;
  SqlConnection connection_ = check_ok(SqlConnection::open_connection(dsn_));
  SqlConnection offset_connection_ = check_ok(SqlConnection::open_connection(dsn_));
  Clock::time_point start_time_;
  std::array<std::atomic<size_t>, kWriterCount> visible_batch_counts_{};
};

}  // namespace
}  // namespace nyala::workload

int main(int argc, char** argv) {
  using namespace nyala::workload;
  setlinebuf(stdout);
  Options options;
  CLI::App app("Compares nyala ingest kafka with native writers");
  app.option_defaults()->always_capture_default();
  app.add_option("--dir", options.directory, "A running local cluster")->required();
  app.add_option("--program", options.program);
  app.add_option("--rows", options.row_count);
  app.add_option("--tablets", options.tablet_count);
  app.add_option("--events", options.event_count);
  app.add_option("--rate", options.events_per_second);
  app.add_option("--ingest-flag", options.ingest_flags);
  CLI11_PARSE(app, argc, argv);
  const auto measure_run = [&](const char* table_name, void (Run::*measure)()) {
    Run run(options, table_name);
    (run.*measure)();
    return run.compute_checksum();
  };
  const auto expected = measure_run("written", &Run::measure_native_writers);
  const bool is_equal = measure_run("ingested", &Run::measure_ingest) == expected;
  fmt::println("the tables {}", is_equal ? "are equal" : "DIFFER");
  return is_equal ? 0 : 1;
}
