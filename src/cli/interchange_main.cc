// The program behind `nyala import`, `export`, `backup` and `restore`.
#include <absl/cleanup/cleanup.h>
#include <arrow/compute/initialize.h>
#include <fmt/ranges.h>
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <atomic>
#include <csignal>
#include <ranges>

#include "cli/choice_option.h"
#include "cli/commands.h"
#include "cli/connection_options.h"
#include "cli/postgres_runtime.h"
#include "cli/progress_bar.h"
#include "common/lease_limits.h"
#include "interchange/backup/backup_maintenance.h"
#include "interchange/backup/continuous_backup.h"
#include "interchange/backup/point_time.h"
#include "interchange/export/change_export.h"
#include "interchange/export/table_export.h"
#include "interchange/files/file_access.h"
#include "interchange/import/table_import.h"
#include "interchange/table_names.h"
#include "server/process/http_endpoint.h"
#include "server/process/path_option.h"

namespace nyala {
namespace {

constexpr char kIgnoreRulesFlag[] = "--ignore-sql-rules";

std::atomic<bool> has_pending_signal = false;

/// A signal cancels one operation, so that the cleanup after it can run.
bool consume_signal() { return has_pending_signal.exchange(false); }

struct CommandContext {
  std::function<Result<std::unique_ptr<BlockingClient>>()> create_client;
  FileSystem& file_system;
  const ProgressObserver& observer;
  const ProgressBar& bar;
};

/// Returns the text to print on success.
using Action = std::function<Result<std::string>(const CommandContext&)>;

Result<void> run_action(const ConnectionOptions& connection, bool ignores_sql_rules,
                        const Action& action) {
  const absl::Cleanup close_storage = close_object_storage;
  RETURN_IF_ERROR(convert_result(arrow::compute::Initialize()));
  ASSIGN_OR_RETURN(const auto environment, create_real_environment({}));
  const auto create_client = [&] -> Result<std::unique_ptr<BlockingClient>> {
    ASSIGN_OR_RETURN(const ClusterEndpoint endpoint, resolve_endpoint(connection));
    return BlockingClient::create_client({.client = {.master_addresses = endpoint.master_addresses,
                                                     .ignores_sql_rules = ignores_sql_rules},
                                          .credentials_directory = endpoint.credentials_directory,
                                          .is_interrupted = consume_signal});
  };
  for (const int signal_number : {SIGINT, SIGTERM})
    std::signal(signal_number, [](int) { has_pending_signal = true; });
  ProgressBar bar;
  const ProgressObserver observer{
      .report_progress = [&](std::string_view stage, double fraction) -> Result<void> {
        if (consume_signal()) return make_error(ErrorCode::kCancelled, "interrupted by a signal");
        bar.draw_bar(stage, fraction);
        return {};
      },
      .report_notice =
          [&](std::string_view notice) {
            bar.erase_bar();
            fmt::println(stderr, "nyala: note: {}", notice);
          }};
  ASSIGN_OR_RETURN(const std::string summary,
                   action({create_client, environment->get_file_system(), observer, bar}));
  bar.erase_bar();
  fmt::println("{}", summary);
  return {};
}

CLI::App& add_command(CLI::App& app, const std::string& name, Action action) {
  CLI::App& command = *app.add_subcommand(name, kInterchangeCommands.at(name));
  const auto connection = std::make_shared<ConnectionOptions>();
  add_connection_options(command, *connection);
  set_command_action(command, [&command, connection, action = std::move(action)] {
    const CLI::Option* flag = command.get_option_no_throw(kIgnoreRulesFlag);
    // A backup also scans the materialized views that are not populated.
    const bool is_backup = command.get_name() == "backup";
    return run_action(*connection, is_backup || (flag != nullptr && flag->as<bool>()), action);
  });
  return command;
}

/// As add_path_option, but it also accepts the URI of an object.
CLI::Option* add_file_option(CLI::App& command, const std::string& name, auto& target,
                             const std::string& description) {
  return command.add_option(name, target, description)
      ->type_name("PATH")
      ->check(
          [](const std::string& path) { return check_file_path(path).error_or(Error()).message; });
}

void add_parsing_options(CLI::App& command, ImportOptions& options) {
  add_choice_option(command, "--format", options.format,
                    {{"csv", FileFormat::kCsv},
                     {"jsonl", FileFormat::kJsonLines},
                     {"parquet", FileFormat::kParquet}},
                    "The format of the files (default: by extension)");
  command.add_option_function<std::string>(
      "--delimiter",
      [&](const std::string& value) {
        if (value == "tab" || value == "\\t") {
          options.csv.delimiter = '\t';
        } else if (value.size() == 1 && !std::string_view("\"\r\n").contains(value[0])) {
          options.csv.delimiter = value[0];
        } else {
          throw CLI::ValidationError("--delimiter", "expected one character, or tab");
        }
      },
      "The CSV delimiter (default: detected among , ; | and tab)");
  add_choice_option(command, "--quoting", options.csv.has_quoting, {{"csv", true}, {"none", false}},
                    "Whether quotes enclose values (default: csv, unless that may merge rows)");
  add_choice_option(command, "--repeated-header", options.csv.is_repeated_header_data,
                    {{"error", false}, {"data", true}},
                    "For a CSV row that has the header's text (default: error)");
  command
      .add_option("--header-line", options.csv.header_line_number,
                  "The line of the CSV header (default: detected)")
      ->check(CLI::PositiveNumber);
  add_choice_option(command, "--empty-rows", options.csv.is_empty_row_null,
                    {{"skip", false}, {"null", true}},
                    "For a CSV row of empty fields (default: skip if the table cannot hold it)");
  command.add_option("--encoding", options.encoding,
                     "The encoding of text files, such as windows-1252 or utf-16 (default: UTF-8)");
  command.add_option("--null", options.csv.null_values, "An unquoted CSV value that means NULL")
      ->allow_extra_args(false);
  add_choice_option(command, "--decimal-separator", options.conversion.number_style,
                    {{"point", NumberStyle::kDecimalPoint}, {"comma", NumberStyle::kDecimalComma}},
                    "Whether CSV numbers are 1,234.5 or 1.234,5 (default: detected)");
  add_choice_option(command, "--date-order", options.conversion.date_order,
                    {{"dmy", DateOrder::kDayFirst}, {"mdy", DateOrder::kMonthFirst}},
                    "The order in dates such as 01/02/2024 (default: detected)");
  command.add_option_function<std::string>(
      "--time-zone",
      [&](const std::string& name) {
        if (!absl::LoadTimeZone(name, &options.conversion.time_zone.emplace()))
          throw CLI::ValidationError("--time-zone", "expected a name such as Europe/Berlin");
      },
      "The zone of times without an offset (default: UTC)");
}

void add_import_command(CLI::App& app) {
  const auto options = std::make_shared<ImportOptions>();
  CLI::App& command =
      add_command(app, "import", [options](const CommandContext& context) -> Result<std::string> {
        ASSIGN_OR_RETURN(const auto client, context.create_client());
        options->conversion.ignores_sql_rules = client->get_options().client.ignores_sql_rules;
        ASSIGN_OR_RETURN(const ImportSummary summary,
                         import_files(*client, *options, context.observer));
        std::string text =
            fmt::format("Imported {} rows into {}", summary.row_count, summary.table_name);
        if (summary.duplicate_row_count != 0) {
          text += fmt::format(", with {} distinct keys",
                              summary.row_count - summary.duplicate_row_count);
        }
        if (!summary.created_schema) return text;
        const auto definitions =
            std::views::transform(summary.created_schema->columns, [](const ColumnSchema& column) {
              return fmt::format("{} {}", column.name, column.type);
            });
        return fmt::format("Created {} ({})\n{}", summary.table_name, fmt::join(definitions, ", "),
                           text);
      });
  command.add_option("table", options->table_name, "The table, as NAME or SCHEMA.NAME")->required();
  add_file_option(command, "files", options->paths,
                  "The files or directories, which apply in order")
      ->required();
  CLI::Option* key = command.add_option("--key", options->key_names, "Its primary key, as A,B,...")
                         ->delimiter(',')
                         ->allow_extra_args(false);
  key->needs(command.add_flag("--create", options->creates_table,
                              "Create the table if it does not exist"));
  add_choice_option(
      command, "--duplicate-keys", options->duplicate_key_action,
      {{"error", DuplicateKeyAction::kError}, {"keep-last", DuplicateKeyAction::kKeepLast}},
      "For rows of the input with equal keys (default: error with --create, else keep-last and a "
      "note)");
  command.add_flag_function(
      "--atomic,!--no-atomic", [options](int64_t count) { options->is_atomic = count > 0; },
      "Commit all rows at once, or none (default for a table without a primary key)");
  command.add_flag("--append", options->is_appending,
                   "Without a primary key, do not replace the rows of an unfinished import");
  command.add_flag("--ignore-path-partitions", options->ignores_path_partitions,
                   "Take no column from directories that are named COLUMN=VALUE");
  command.add_flag("--ignore-unknown-columns", options->conversion.ignores_unknown_columns,
                   "Skip the columns that the table lacks");
  command.add_flag(kIgnoreRulesFlag,
                   "Import without evaluating the table's CHECK constraints and SQL defaults");
  add_parsing_options(command, *options);
}

void add_export_command(CLI::App& app) {
  const auto table_name = std::make_shared<std::string>();
  const auto options = std::make_shared<ExportOptions>();
  const auto bounds = std::make_shared<ChangeBounds>();
  CLI::App& command =
      add_command(app, "export", [=](const CommandContext& context) -> Result<std::string> {
        ASSIGN_OR_RETURN(const auto client, context.create_client());
        ASSIGN_OR_RETURN(const auto summaries, client->list_tables());
        const auto summary = std::ranges::find(
            summaries,
            resolve_table_name(*table_name, std::views::transform(summaries, &TableSummary::name)),
            &TableSummary::name);
        if (summary == summaries.end()) {
          return make_error(ErrorCode::kNotFound, "table \"{}\" does not exist: see `nyala tables`",
                            *table_name);
        }
        options->estimated_row_count = summary->row_count;
        ASSIGN_OR_RETURN(const TableHandle table, client->open_table(summary->name));
        if (bounds->since || bounds->consumer_name) {
          ASSIGN_OR_RETURN(const ExportedChanges changes,
                           export_changes(*client, context.file_system, table, *options, *bounds,
                                          context.observer));
          return fmt::format("Exported {} changes to {}, since {} until {}", changes.row_count,
                             options->path, changes.batch.since.value, changes.batch.until.value);
        }
        RETURN_IF_ERROR(check_view_is_populated(*client, *table));
        ASSIGN_OR_RETURN(const uint64_t row_count, export_table(*client, context.file_system, table,
                                                                *options, context.observer));
        return fmt::format("Exported {} rows to {}", row_count, options->path);
      });
  command.add_option("table", *table_name, "The table, as NAME or SCHEMA.NAME")->required();
  add_file_option(command, "file", options->path, "The file to create or replace")->required();
  add_choice_option(command, "--format", options->format,
                    {{"csv", FileFormat::kCsv}, {"parquet", FileFormat::kParquet}},
                    "The format of the file (default: by extension)");
  CLI::Option* since = command.add_option(
      "--since", bounds->since, "Export the changes after this timestamp; 0 is an empty table");
  command.add_option("--until", bounds->until, "The end of those changes (default: the latest)")
      ->needs(since);
  command
      .add_option("--consumer", bounds->consumer_name,
                  "Export this consumer's next changes to a new file, and acknowledge them")
      ->excludes(since);
}

std::string describe_point(std::string_view verb, const BackupSummary& summary) {
  return fmt::format("{} {} tables with {} rows at snapshot {} ({})", verb, summary.table_count,
                     summary.row_count, summary.snapshot_timestamp.value,
                     format_point_time(summary.snapshot_timestamp));
}

std::string describe_added_point(const BackupSummary& summary) {
  return fmt::format("{}: {} bytes, {} tables in full", describe_point("Backed up", summary),
                     summary.added_bytes, summary.base_count);
}

void add_selection_options(CLI::App& command, BackupSelection& selection) {
  add_file_option(command, "path", selection.directory, "The directory of the backup")->required();
  command.add_option("tables", selection.table_names, "The tables (default: all)");
  command.add_flag("--tables-only", selection.is_tables_only,
                   "Leave out views, functions, roles and grants");
  command.add_option("--jobs", selection.job_count, "The objects that are transferred at once")
      ->check(CLI::Range(1, 256))
      ->capture_default_str();
}

CLI::Option* add_time_option(CLI::App& command, const std::string& name, auto& target,
                             const std::string& description) {
  const auto store_time = [&target, name](const std::string& text) {
    const Result<Timestamp> time = parse_point_time(text);
    if (!time) throw CLI::ValidationError(name, time.error().message);
    target = *time;
  };
  return command.add_option_function<std::string>(name, store_time, description)->type_name("TIME");
}

CLI::Option* add_duration_option(CLI::App& command, const std::string& name, auto& target,
                                 std::chrono::milliseconds min_duration,
                                 std::chrono::days max_duration, const std::string& description) {
  const std::map<std::string, uint64_t> units = {
      {"ms", 1}, {"s", 1000}, {"min", 60'000}, {"h", 3'600'000}, {"d", 86'400'000}};
  const auto store_duration = [=, &target](uint64_t count) {
    if (count != 0 && std::cmp_less(count, min_duration.count()))
      throw CLI::ValidationError(name,
                                 fmt::format("expected 0 or at least {}ms", min_duration.count()));
    if (std::cmp_greater(count, max_duration / std::chrono::milliseconds(1)))
      throw CLI::ValidationError(name, fmt::format("expected at most {}d", max_duration.count()));
    target = std::chrono::milliseconds(count);
  };
  return command.add_option_function<uint64_t>(name, store_duration, description)
      ->transform(
          CLI::AsNumberWithUnit(units, CLI::AsNumberWithUnit::UNIT_REQUIRED).description(""))
      ->type_name("N{ms,s,min,h,d}");
}

struct BackupCommand {
  BackupOptions options;
  ContinuousOptions schedule;
  HttpEndpointOptions http;
  bool is_continuous = false;
  bool is_listing = false;
  bool is_verification = false;
  std::optional<Timestamp> expiry_time;
};

Result<std::string> maintain_backup(const BackupCommand& command, const BackupStore& store,
                                    const ProgressObserver& observer) {
  if (command.expiry_time) {
    ASSIGN_OR_RETURN(const size_t count, expire_points(store, *command.expiry_time, observer));
    return fmt::format("Removed {} points", count);
  }
  if (command.is_verification) {
    ASSIGN_OR_RETURN(const auto summary, verify_points(store, command.options.job_count, observer));
    return fmt::format("Verified {} points with {} objects", summary.point_count,
                       summary.object_count);
  }
  ASSIGN_OR_RETURN(const auto points, list_points(store, observer));
  constexpr std::string_view kLine = "{:<29}  {:<19}  {:>6}  {:>7}  {:>13}  {:>14}";
  std::string text =
      fmt::format(kLine, "TIME", "SNAPSHOT", "TABLES", "IN FULL", "ROWS", "ADDED BYTES");
  for (const BackupSummary& point : points) {
    text += '\n' + fmt::format(kLine, format_point_time(point.snapshot_timestamp),
                               point.snapshot_timestamp.value, point.table_count, point.base_count,
                               point.row_count, point.added_bytes);
  }
  return text;
}

Result<std::string> run_backup(BackupCommand command, const CommandContext& context) {
  umask(S_IRWXG | S_IRWXO);
  const BackupStore store(context.file_system, command.options.directory);
  if (command.is_listing || command.is_verification || command.expiry_time)
    return maintain_backup(command, store, context.observer);
  ASSIGN_OR_RETURN(const auto client, context.create_client());
  command.options.spreads_bases = command.is_continuous;
  ASSIGN_OR_RETURN(
      const auto writer,
      BackupWriter::create_writer(*client, context.file_system, command.options, context.observer));
  if (!command.is_continuous) {
    ASSIGN_OR_RETURN(const BackupSummary summary, writer->add_point());
    if (const auto duration = command.schedule.kept_duration) {
      RETURN_IF_ERROR(expire_points(store, add_duration(summary.snapshot_timestamp, -*duration),
                                    context.observer));
    }
    return describe_added_point(summary);
  }
  MetricRegistry metrics;
  std::unique_ptr<HttpEndpoint> endpoint;
  if (!command.http.address.empty()) {
    command.http.credentials_directory = client->get_options().credentials_directory;
    const auto serve_page = [](const std::string&) {
      return HttpResponse{.status = 404, .body = "The only page is /metrics.\n"};
    };
    ASSIGN_OR_RETURN(endpoint, HttpEndpoint::start_endpoint(command.http, metrics, serve_page));
  }
  command.schedule.report_point = [&](const BackupSummary& summary) {
    context.bar.erase_bar();
    fmt::println("{}", describe_added_point(summary));
    std::fflush(stdout);
  };
  RETURN_IF_ERROR(
      run_continuous_backup(*writer, store, command.schedule, metrics, context.observer));
  return "Stopped by a signal";
}

void add_backup_command(CLI::App& app) {
  using namespace std::chrono_literals;
  const auto backup = std::make_shared<BackupCommand>();
  CLI::App& command = add_command(app, "backup", [backup](const CommandContext& context) {
    return run_backup(*backup, context);
  });
  add_selection_options(command, backup->options);
  CLI::Option* continuous =
      command.add_flag("--continuous", backup->is_continuous, "Add points until a signal arrives");
  const std::array writing_options = {
      continuous,
      command.get_option("tables"),
      command.get_option("--tables-only"),
      command.add_flag("--full", backup->options.is_full, "Save all rows, not only the changes"),
      add_duration_option(command, "--hold-history", backup->options.history_duration, 1s,
                          kMaxConsumerRetention,
                          "How long the cluster holds the point for the next run (default: 2d)"),
      add_duration_option(command, "--keep", backup->schedule.kept_duration, 0s,
                          std::chrono::days(36'500),
                          "Expire the points that are older than this (default: none)")};
  add_duration_option(command, "--interval", backup->schedule.interval, 100ms,
                      std::chrono::days(30), "The time between points (default: 10s)")
      ->needs(continuous);
  command.add_option("--http", backup->http.address, "HOST:PORT for /metrics")->needs(continuous);
  add_path_option(command, "--http-password-file", backup->http.password_file,
                  "Holds the password for /metrics");
  command.add_flag("--insecure", backup->http.is_insecure,
                   "Serve /metrics to other users and machines without a password");
  const std::array modes = {
      command.add_flag("--list", backup->is_listing, "Only list the points"),
      command.add_flag("--verify", backup->is_verification, "Only check every object"),
      add_time_option(command, "--expire-before", backup->expiry_time,
                      "Only remove the points that no restore to this time or later needs")};
  for (const auto& [index, mode] : std::views::enumerate(modes)) {
    for (CLI::Option* option : writing_options) mode->excludes(option);
    for (CLI::Option* other : std::span(modes).first(index)) mode->excludes(other);
  }
}

void add_restore_command(CLI::App& app, std::vector<char*> arguments) {
  static char cleanup_flag[] = "--only-drop-staging-tables";
  // The flag follows the name of the subcommand.
  arguments.insert(arguments.begin() + std::min<ptrdiff_t>(2, std::ssize(arguments)), cleanup_flag);
  const auto options = std::make_shared<RestoreOptions>();
  CLI::App& command =
      add_command(app, "restore", [=](const CommandContext& context) -> Result<std::string> {
        ASSIGN_OR_RETURN(const auto client, context.create_client());
        if (!options->is_cleanup) set_cleanup_command(arguments);
        return restore_tables(*client, context.file_system, *options, context.observer)
            .transform(std::bind_front(describe_point, "Restored"));
      });
  add_selection_options(command, *options);
  add_time_option(command, "--at", options->time,
                  "Restore the last point at or before this time or snapshot (default: the last)");
  command.add_option("--as", options->new_name, "The new name of the only table")
      ->check([](const std::string& name) { return name.empty() ? "expected a name" : ""; });
  command.add_option("--replication-factor", options->replication_factor,
                     "The replicas of each tablet (default: the cluster's)");
  command.add_flag("--assume-no-row-security", options->assumes_no_row_security,
                   "Leave row security disabled if an old backup does not record it");
  command
      .add_option("--sql-name", options->sql_names,
                  "SCHEMA.TABLE or SCHEMA.* in SQL notation, for a name that is ambiguous in an "
                  "old backup; repeatable")
      ->allow_extra_args(false);
  command
      .add_option(
          "--sequence", options->sequence_definitions,
          "NAME=OPTIONS, for a sequence whose options an old backup does not record; repeatable")
      ->allow_extra_args(false);
  command.add_flag(cleanup_flag, options->is_cleanup)->group("");
}

}  // namespace
}  // namespace nyala

int main(int argc, char** argv) {
  // Abseil must read the time zone data that the gateways use.
  setenv("TZDIR", (nyala::find_postgres_prefix() / "share/zoneinfo").c_str(), 1);
  // Only a user who sets it to false has the AWS SDK ask a metadata service for credentials.
  setenv("AWS_EC2_METADATA_DISABLED", "true", /*replace=*/0);
  CLI::App app("Moves data into and out of a Nyala cluster", "nyala");
  app.require_subcommand(1);
  nyala::add_import_command(app);
  nyala::add_export_command(app);
  nyala::add_backup_command(app);
  nyala::add_restore_command(app, {argv, argv + argc});
  CLI11_PARSE(app, argc, argv);
  return 0;
}
