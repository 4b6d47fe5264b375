// The program behind `nyala import`, `export`, `backup` and `restore`.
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
#include "interchange/backup/backup.h"
#include "interchange/export/change_export.h"
#include "interchange/export/table_export.h"
#include "interchange/import/table_import.h"
#include "interchange/table_names.h"
#include "server/process/path_option.h"

namespace nyala {
namespace {

constexpr char kIgnoreRulesFlag[] = "--ignore-sql-rules";

std::atomic<bool> has_pending_signal = false;

/// A signal cancels one operation, so that the cleanup after it can run.
bool consume_signal() { return has_pending_signal.exchange(false); }

struct CommandContext {
  BlockingClient& client;
  FileSystem& file_system;
  const ProgressObserver& observer;
};

/// Returns the text to print on success.
using Action = std::function<Result<std::string>(const CommandContext&)>;

Result<void> run_action(const ConnectionOptions& connection, bool ignores_sql_rules,
                        const Action& action) {
  ASSIGN_OR_RETURN(const ClusterEndpoint endpoint, resolve_endpoint(connection));
  RETURN_IF_ERROR(convert_result(arrow::compute::Initialize()));
  ASSIGN_OR_RETURN(const auto environment, create_real_environment({}));
  ASSIGN_OR_RETURN(const auto client, BlockingClient::create_client(
                                          {.client = {.master_addresses = endpoint.master_addresses,
                                                      .ignores_sql_rules = ignores_sql_rules},
                                           .credentials_directory = endpoint.credentials_directory,
                                           .is_interrupted = consume_signal}));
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
                   action({*client, environment->get_file_system(), observer}));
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
        options->conversion.ignores_sql_rules =
            context.client.get_options().client.ignores_sql_rules;
        ASSIGN_OR_RETURN(const ImportSummary summary,
                         import_files(context.client, *options, context.observer));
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
  add_path_option(command, "files", options->paths, "The files, which apply in order")->required();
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
        ASSIGN_OR_RETURN(const auto summaries, context.client.list_tables());
        const auto summary = std::ranges::find(
            summaries,
            resolve_table_name(*table_name, std::views::transform(summaries, &TableSummary::name)),
            &TableSummary::name);
        if (summary == summaries.end()) {
          return make_error(ErrorCode::kNotFound, "table \"{}\" does not exist: see `nyala tables`",
                            *table_name);
        }
        options->estimated_row_count = summary->row_count;
        ASSIGN_OR_RETURN(const TableHandle table, context.client.open_table(summary->name));
        if (bounds->since || bounds->consumer_name) {
          ASSIGN_OR_RETURN(const ExportedChanges changes,
                           export_changes(context.client, context.file_system, table, *options,
                                          *bounds, context.observer));
          return fmt::format("Exported {} changes to {}, since {} until {}", changes.row_count,
                             options->path, changes.batch.since.value, changes.batch.until.value);
        }
        RETURN_IF_ERROR(check_view_is_populated(context.client, *table));
        ASSIGN_OR_RETURN(const uint64_t row_count, export_table(context.client, context.file_system,
                                                                table, *options, context.observer));
        return fmt::format("Exported {} rows to {}", row_count, options->path);
      });
  command.add_option("table", *table_name, "The table, as NAME or SCHEMA.NAME")->required();
  add_path_option(command, "file", options->path, "The file to create or replace")->required();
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

std::string describe_backup(std::string_view verb, const BackupSummary& summary) {
  return fmt::format("{} {} tables with {} rows at snapshot {}", verb, summary.table_count,
                     summary.row_count, summary.snapshot_timestamp.value);
}

void add_tables_only_flag(CLI::App& command, BackupOptions& options) {
  command.add_flag("--tables-only", options.is_tables_only,
                   "Leave out views, functions, roles and grants");
}

void add_backup_command(CLI::App& app) {
  const auto options = std::make_shared<BackupOptions>();
  CLI::App& command = add_command(app, "backup", [options](const CommandContext& context) {
    umask(S_IRWXG | S_IRWXO);
    return back_up_tables(context.client, context.file_system, *options, context.observer)
        .transform(std::bind_front(describe_backup, "Backed up"));
  });
  add_path_option(command, "path", options->directory, "A new or empty directory")->required();
  command.add_option("tables", options->table_names, "The tables to back up (default: all)");
  add_tables_only_flag(command, *options);
}

void add_restore_command(CLI::App& app, std::vector<char*> arguments) {
  static char cleanup_flag[] = "--only-drop-staging-tables";
  // The flag follows the name of the subcommand.
  arguments.insert(arguments.begin() + std::min<ptrdiff_t>(2, std::ssize(arguments)), cleanup_flag);
  const auto options = std::make_shared<RestoreOptions>();
  CLI::App& command = add_command(app, "restore", [=](const CommandContext& context) {
    if (!options->is_cleanup) set_cleanup_command(arguments);
    return restore_tables(context.client, context.file_system, *options, context.observer)
        .transform(std::bind_front(describe_backup, "Restored"));
  });
  add_path_option(command, "path", options->directory, "The directory of the backup")->required();
  command.add_option("tables", options->table_names, "The tables to restore (default: all)");
  add_tables_only_flag(command, *options);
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
  CLI::App app("Moves data into and out of a Nyala cluster", "nyala");
  app.require_subcommand(1);
  nyala::add_import_command(app);
  nyala::add_export_command(app);
  nyala::add_backup_command(app);
  nyala::add_restore_command(app, {argv, argv + argc});
  CLI11_PARSE(app, argc, argv);
  return 0;
}
