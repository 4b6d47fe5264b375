// Submits writes without awaiting their results, which the Python package cannot do.
//
// Usage: nyala-pipelined-writer TABLE CREDENTIALS_DIRECTORY MASTER...
//
// It prints "ready" once TABLE is open. Each input line is then one submission of one session:
//
//   OPERATION_KIND AMOUNT TIMEOUT_MILLISECONDS DELAY_MICROSECONDS IS_CANCELLED KEY...
//
// An empty line waits for all of them, and prints a line with the row outcomes of each.

#include <fmt/ranges.h>

#include <chrono>
#include <cstdio>
#include <deque>
#include <iostream>
#include <sstream>
#include <string>
#include <vector>

#include "client/blocking_client.h"

namespace nyala {
namespace {

struct Command {
  WriteBatch batch;
  int64_t timeout_milliseconds = 0;
  /// How long the event loop runs after the submission, and before its cancellation.
  int64_t delay_microseconds = 0;
  bool is_cancelled = false;
};

Command parse_command(const std::string& line, const Schema& schema) {
  Command command;
  std::istringstream fields(line);
  int kind = 0;
  int64_t amount = 0;
  fields >> kind >> amount >> command.timeout_milliseconds >> command.delay_microseconds >>
      command.is_cancelled;
  auto& [spec, rows] = command.batch;
  spec.kind = static_cast<OperationKind>(kind);
  if (spec.kind != OperationKind::kDelete) {
    spec.assignments = {{schema.find_column("total")->id, UpdateAction::kIncrement},
                        {schema.find_column("last_amount")->id, UpdateAction::kSet}};
  }
  for (size_t index = 0; index <= spec.assignments.size(); ++index) {
    rows.columns.emplace_back(schema.find_column("id")->type);
  }
  for (int64_t key = 0; fields >> key; ++rows.row_count) {
    for (size_t index = 0; index < rows.columns.size(); ++index) {
      rows.columns[index].append_int64(index == 0 ? key : amount);
    }
  }
  return command;
}

/// `outcomes` must outlive the submission.
void run_command(BlockingClient& client, WriteSession& session, const TableHandle& table,
                 const Command& command, std::vector<int>& outcomes) {
  outcomes.assign(command.batch.rows.row_count, static_cast<int>(RowOutcome::kNotApplied));
  const WriteOptions options{.timeout = std::chrono::milliseconds(command.timeout_milliseconds)};
  const Result<OperationId> operation = client.submit_write(
      session, table, {&command.batch, 1}, options, [&outcomes](const WriteResult& result) {
        for (size_t row = 0; row < outcomes.size(); ++row) {
          outcomes[row] = static_cast<int>(result.outcomes[row]);
        }
      });
  if (command.delay_microseconds > 0) {
    const auto deadline =
        std::chrono::steady_clock::now() + std::chrono::microseconds(command.delay_microseconds);
    client.wait_until([&] {
      return session.get_unfinished_count() == 0 || std::chrono::steady_clock::now() >= deadline;
    });
  }
  if (operation && command.is_cancelled) client.get_async_client().cancel_operation(*operation);
}

Result<void> run_writer(std::span<char*> arguments) {
  ConnectOptions options{.credentials_directory = arguments[2]};
  options.client.master_addresses.assign(arguments.begin() + 3, arguments.end());
  ASSIGN_OR_RETURN(auto client, BlockingClient::create_client(std::move(options)));
  ASSIGN_OR_RETURN(TableHandle table, client->open_table(std::string(arguments[1])));
  const auto session = client->create_session();
  fmt::println("ready");
  std::deque<std::vector<int>> results;
  for (std::string line; std::fflush(stdout) == 0 && std::getline(std::cin, line);) {
    if (!line.empty()) {
      run_command(*client, *session, table, parse_command(line, table->schema),
                  results.emplace_back());
      continue;
    }
    client->flush_session(*session);
    for (const std::vector<int>& outcomes : results) fmt::println("{}", fmt::join(outcomes, " "));
    results.clear();
  }
  client->flush_session(*session);
  return {};
}

}  // namespace
}  // namespace nyala

int main(int argument_count, char** arguments) {
  if (argument_count < 4) {
    fmt::println(stderr, "usage: nyala-pipelined-writer TABLE CREDENTIALS_DIRECTORY MASTER...");
    return 2;
  }
  const auto result = nyala::run_writer({arguments, static_cast<size_t>(argument_count)});
  if (!result) fmt::println(stderr, "{}", result.error());
  return result ? 0 : 1;
}
