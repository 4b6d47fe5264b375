// `nyala split`: raises the tablet count of a table.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <map>
#include <random>

#include "cli/commands.h"
#include "cli/master_connection.h"
#include "cli/polling.h"
#include "common/limits.h"
#include "protocol/catalog_change_methods.h"
#include "protocol/catalog_read_methods.h"

namespace nyala {
namespace {

struct SplitArguments {
  ConnectionOptions connection;
  std::string table_name;
  uint32_t tablet_count = 0;
  bool skips_wait = false;
};

/// Returns the number of splits after which each range has `tablet_count` tablets.
size_t count_remaining_splits(const pb::GetTableResponse& table, uint32_t tablet_count) {
  std::map<std::string, size_t> counts_by_range;
  for (const pb::TabletLocation& tablet : table.tablets())
    ++counts_by_range[tablet.partition().range().lower()];
  size_t split_count = 0;
  for (const auto& [lower_bound, count] : counts_by_range)
    split_count += std::max<size_t>(count, tablet_count) - count;
  return split_count;
}

Result<void> split_table(const SplitArguments& arguments) {
  ASSIGN_OR_RETURN(const auto endpoint, resolve_endpoint(arguments.connection));
  ASSIGN_OR_RETURN(auto masters, MasterConnection::create_connection(endpoint));
  pb::ChangeCatalogRequest request;
  std::random_device random;
  request.set_request_id(std::uniform_int_distribution<uint64_t>(1)(random));
  pb::TableChange& change = *request.add_changes();
  change.set_table_name(arguments.table_name);
  change.set_set_tablet_count(arguments.tablet_count);
  ASSIGN_OR_RETURN(const auto response, masters.run_call(kChangeCatalogMethod, request));
  if (arguments.skips_wait) return {};

  pb::GetTableRequest lookup;
  lookup.set_table_id(response.entry().changes(0).table().table_id());
  Result<pb::GetTableResponse> table;
  auto print_time = std::chrono::steady_clock::now();
  poll_until(std::chrono::nanoseconds::max(), [&] {
    table = masters.run_call(kGetTableMethod, lookup);
    const size_t split_count = table ? count_remaining_splits(*table, arguments.tablet_count) : 0;
    const auto now = std::chrono::steady_clock::now();
    if (split_count != 0 && now - print_time > std::chrono::seconds(2)) {
      fmt::println(stderr, "Waiting for {} splits", split_count);
      print_time = now;
    }
    return split_count == 0;
  });
  RETURN_IF_ERROR(table);
  fmt::println("Table {} has {} tablets.", arguments.table_name, table->tablets_size());
  return {};
}

}  // namespace

void add_split_command(CLI::App& app) {
  const auto arguments = std::make_shared<SplitArguments>();
  CLI::App& command = *app.add_subcommand("split", "Split a table's tablets while it is in use");
  add_connection_options(command, arguments->connection);
  command.add_option("table", arguments->table_name, "As in 'nyala tables'")->required();
  command
      .add_option("tablets", arguments->tablet_count,
                  "The number of tablets, in each range if it has ranges")
      ->required()
      ->check(CLI::Range(size_t{1}, kMaxTabletsPerTable));
  command.add_flag("--no-wait", arguments->skips_wait, "Return before the tablets are split");
  set_command_action(command, [arguments] { return split_table(*arguments); });
}

}  // namespace nyala
