#include "cli/statement_command.h"

#include <CLI/CLI.hpp>

#include "cli/master_connection.h"
#include "cli/polling.h"
#include "protocol/console_methods.h"
#include "protocol/message_json.h"

namespace nyala {
namespace {

constexpr auto kCancelTimeout = std::chrono::seconds(60);

struct StatementArguments {
  ConnectionOptions connection;
  bool prints_json = false;
  std::string statement_id;
};

Result<void> list_statements(const StatementArguments& arguments) {
  ASSIGN_OR_RETURN(const auto endpoint, resolve_endpoint(arguments.connection));
  ASSIGN_OR_RETURN(auto masters, MasterConnection::create_connection(endpoint));
  ASSIGN_OR_RETURN(const auto response, masters.run_call(kListStatementsMethod));
  if (arguments.prints_json) {
    ASSIGN_OR_RETURN(const std::string json, encode_json(response));
    fmt::println("{}", json);
    return {};
  }
  fmt::println("{:16}  {:>9}  {:21}  {:16}  QUERY", "ID", "AGE", "GATEWAY", "USER");
  // The debug format escapes the control characters of users' text.
  for (const pb::RunningStatement& statement : response.statements()) {
    fmt::println("{}  {:7.1f} s  {:21}  {:16?}  {:?}", statement.id(),
                 static_cast<double>(statement.age_ms()) / 1000, statement.gateway(),
                 statement.user_name(), statement.query());
  }
  return {};
}

/// A new leading master does not know the request, so it is repeated until the statement has ended.
Result<void> cancel_statement(const StatementArguments& arguments) {
  ASSIGN_OR_RETURN(const auto endpoint, resolve_endpoint(arguments.connection));
  ASSIGN_OR_RETURN(auto masters, MasterConnection::create_connection(endpoint));
  pb::CancelStatementRequest request;
  request.set_id(arguments.statement_id);
  Result<pb::CancelStatementResponse> response = masters.run_call(kCancelStatementMethod, request);
  RETURN_IF_ERROR(response);
  if (!response->is_running())
    return make_error(ErrorCode::kNotFound, "no live gateway runs statement {:?}", request.id());
  if (!poll_until(kCancelTimeout, [&] {
        response = masters.run_call(kCancelStatementMethod, request);
        return !response || !response->is_running();
      })) {
    return make_error(ErrorCode::kTimedOut, "statement {} still runs after {} s", request.id(),
                      kCancelTimeout.count());
  }
  RETURN_IF_ERROR(response);
  fmt::println("No live gateway runs statement {} any longer.", request.id());
  return {};
}

}  // namespace

void add_statement_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("statement", "List or cancel running SQL statements");
  command.require_subcommand(1);
  const auto arguments = std::make_shared<StatementArguments>();

  CLI::App& list = *command.add_subcommand("list", "List those of all gateways, oldest first");
  add_connection_options(list, arguments->connection);
  list.add_flag("--json", arguments->prints_json, "Print JSON");
  set_command_action(list, [arguments] { return list_statements(*arguments); });

  CLI::App& cancel = *command.add_subcommand("cancel", "Cancel one, and wait until it has ended");
  add_connection_options(cancel, arguments->connection);
  cancel.add_option("id", arguments->statement_id, "As in 'nyala statement list'")->required();
  set_command_action(cancel, [arguments] { return cancel_statement(*arguments); });
}

}  // namespace nyala
