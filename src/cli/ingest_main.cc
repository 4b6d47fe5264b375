// The program behind `nyala ingest`.
#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <future>

#include "cli/choice_option.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/local_cluster.h"
#include "ingest/kafka/kafka_source.h"
#include "ingest/postgres/postgres_source.h"
#include "server/process/path_option.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;
using Source = std::function<Result<void>(const IngestContext&)>;

/// The time that a commit may take after a stop request.
constexpr auto kStopTimeout = 5s;
constexpr auto kPollInterval = 50ms;

std::atomic<bool> is_stop_requested = false;
std::atomic<bool> is_interrupted = false;

struct CommonOptions {
  ConnectionOptions connection;
  bool ignores_sql_rules = false;
  double report_interval_seconds = 10;
  double timeout_seconds = 30;
};

Duration convert_seconds(double seconds) {
  return std::chrono::duration_cast<Duration>(std::chrono::duration<double>(seconds));
}

/// Ignores a closed or full output, which must not stop the stream.
void print_line(std::FILE* output, const std::string& line) {
  std::fputs((line + '\n').c_str(), output);
  std::fflush(output);
}

Result<void> run_ingest(const CommonOptions& options, const std::string& lag_unit,
                        const Source& run_source) {
  ASSIGN_OR_RETURN(const ClusterEndpoint endpoint,
                   resolve_endpoint(options.connection, /*allows_stopped_cluster=*/true));
  for (const int signal_number : {SIGINT, SIGTERM})
    std::signal(signal_number, [](int) { is_stop_requested = true; });
  std::signal(SIGPIPE, SIG_IGN);
  IngestStatistics statistics(lag_unit);
  const IngestContext context{
      .connection = {.client = {.master_addresses = endpoint.master_addresses,
                                .default_timeout = convert_seconds(options.timeout_seconds),
                                .ignores_sql_rules = options.ignores_sql_rules},
                     .credentials_directory = endpoint.credentials_directory,
                     .is_interrupted = [] { return is_interrupted.load(); }},
      .cluster_directory = options.connection.cluster_directory,
      .is_stop_requested = [] { return is_stop_requested.load(); },
      .report_notice =
          [](std::string_view notice) {
            print_line(stderr, fmt::format("nyala: note: {}", notice));
          },
      .statistics = statistics};
  std::future<Result<void>> source =
      std::async(std::launch::async, [&] noexcept { return run_source(context); });
  auto report_time = std::chrono::steady_clock::now();
  auto running_time = report_time;
  while (source.wait_for(kPollInterval) != std::future_status::ready) {
    const auto now = std::chrono::steady_clock::now();
    if (!is_stop_requested) running_time = now;
    is_interrupted = now - running_time >= kStopTimeout;
    if (now - report_time < convert_seconds(options.report_interval_seconds)) continue;
    report_time = now;
    print_line(stdout, statistics.take_report());
  }
  Result<void> result = source.get();
  if (!result && !(is_stop_requested && result.error().code == ErrorCode::kCancelled))
    return result;
  print_line(stdout, statistics.take_report());
  return {};
}

/// Adds a subcommand with the options that all sources have.
CLI::App& add_source_command(CLI::App& ingest, const std::string& name,
                             const std::string& description, const std::string& lag_unit,
                             const Source& run_source) {
  CLI::App& command = *ingest.add_subcommand(name, description);
  const auto options = std::make_shared<CommonOptions>();
  add_connection_options(command, options->connection);
  command.add_flag("--ignore-sql-rules", options->ignores_sql_rules,
                   "Write without evaluating CHECK constraints and SQL defaults");
  command
      .add_option("--report-interval", options->report_interval_seconds,
                  "The seconds between two reports of the rate and the lag")
      ->capture_default_str()
      ->check(CLI::Range(0.05, 1e6));
  command
      .add_option("--request-timeout", options->timeout_seconds,
                  "The seconds after which a request to the cluster is reported and retried")
      ->capture_default_str()
      ->check(CLI::Range(0.05, 1e6));
  set_command_action(command, [=] { return run_ingest(*options, lag_unit, run_source); });
  return command;
}

void add_kafka_command(CLI::App& ingest) {
  const auto options = std::make_shared<KafkaOptions>();
  CLI::App& command = add_source_command(
      ingest, "kafka", "Apply the JSON or Debezium messages of Kafka topics to a table", "messages",
      [options](const IngestContext& context) { return ingest_from_kafka(context, *options); });
  command.add_option("table", options->table_name, "The table, as NAME or SCHEMA.NAME")->required();
  command.add_option("--topic", options->topics, "The topics, as A,B,...")
      ->required()
      ->delimiter(',')
      ->allow_extra_args(false);
  command.add_option("--brokers", options->brokers, "The Kafka brokers, as HOST:PORT,...");
  command.add_option("--group", options->group,
                     "The consumer group, which names the stored positions (default: nyala.TABLE)");
  add_path_option(command, "--properties-file", options->properties_path,
                  "A file of librdkafka properties, such as those of TLS and SASL");
  command
      .add_option("-X,--property", options->properties,
                  "A librdkafka property, as NAME=VALUE; repeatable")
      ->allow_extra_args(false);
  DecoderOptions& decoder = options->decoder;
  add_choice_option(command, "--format", decoder.format,
                    {{"json", MessageFormat::kJson}, {"debezium", MessageFormat::kDebezium}},
                    "The format of the messages (default: json)");
  add_choice_option(command, "--time-unit", decoder.default_encoding.time_unit,
                    {{"ms", TimeUnit::kMillisecond},
                     {"us", TimeUnit::kMicrosecond},
                     {"ns", TimeUnit::kNanosecond}},
                    "Of Debezium's times without a schema (default: by the column's precision)");
  add_choice_option(command, "--decimal-encoding", decoder.default_encoding.is_base64_decimal,
                    {{"base64", true}, {"string", false}},
                    "Of Debezium's decimals without a schema (default: detected)");
  add_choice_option(command, "--ambiguous-writes", decoder.may_repeat_deletions,
                    {{"restore", true}, {"skip", false}},
                    "For a write of the version that a deletion without one has removed, if that "
                    "deletion may be a repetition (default: restore)");
  command.add_flag("--ignore-unknown-columns", decoder.ignores_unknown_columns,
                   "Skip the members for which the table has no column");
  command.add_option("--threads", options->thread_count, "The group members of this process")
      ->capture_default_str()
      ->check(CLI::Range(1, 256));
  command
      .add_option_function<double>(
          "--commit-interval",
          [options](double seconds) { options->commit_interval = convert_seconds(seconds); },
          "The seconds between two commits of a thread that is not behind (default: 0.1)")
      ->check(CLI::Range(0.0, 3600.0));
}

Result<void> run_postgres_source(const IngestContext& context, PostgresOptions options) {
  if (options.gateway_dsn.empty() && !context.cluster_directory.empty()) {
    ASSIGN_OR_RETURN(const auto status, get_local_cluster_status(context.cluster_directory));
    options.gateway_dsn = status.dsn;
  }
  if (options.gateway_dsn.empty())
    return make_error(ErrorCode::kInvalidArgument,
                      "pass --dsn, the connection string of a gateway");
  return ingest_from_postgres(context, options);
}

void add_postgres_command(CLI::App& ingest) {
  const auto options = std::make_shared<PostgresOptions>();
  CLI::App& command = add_source_command(
      ingest, "postgres", "Copy the tables of a PostgreSQL publication, and follow their changes",
      "bytes",
      [options](const IngestContext& context) { return run_postgres_source(context, *options); });
  command
      .add_option("--source", options->source_dsn, "The connection string of the source database")
      ->required();
  command.add_option("--publication", options->publication_name, "The publication to follow")
      ->required();
  command.add_option("--name", options->stream_name,
                     "Names the stored position (default: the publication's name)");
  command.add_option(
      "--dsn", options->gateway_dsn,
      "The connection string of a gateway, which runs the DDL (default: that of --dir)");
  command
      .add_option("--copy-connections", options->copy_connection_count,
                  "The source connections that copy in parallel")
      ->capture_default_str()
      ->check(CLI::Range(1, 64));
  command.add_flag("--remove", options->removes_stream,
                   "Drop the replication slot and the position, keep the tables, and exit");
}

}  // namespace
}  // namespace nyala

int main(int argc, char** argv) {
  CLI::App app("Streams changes into a Nyala cluster", "nyala");
  app.require_subcommand(1);
  CLI::App& ingest = *app.add_subcommand("ingest", nyala::kIngestDescription);
  ingest.require_subcommand(1);
  nyala::add_kafka_command(ingest);
  nyala::add_postgres_command(ingest);
  CLI11_PARSE(app, argc, argv);
  return 0;
}
