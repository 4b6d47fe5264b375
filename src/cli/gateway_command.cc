// `nyala gateway start|stop`: one gateway of a cluster that runs elsewhere.
#include <CLI/CLI.hpp>

#include <memory>

#include "cli/commands.h"
#include "cli/gateway_process.h"
#include "server/process/path_option.h"

namespace nyala {
namespace {

Result<void> start_and_report(const GatewayOptions& options) {
  RETURN_IF_ERROR(check_gateway_options(options));
  ASSIGN_OR_RETURN(const pid_t pid, start_gateway(options));
  fmt::print("The gateway (PID {}) listens on {}:{}. The password of role postgres is in {}.\n",
             pid, options.listen_host, options.port, options.password_file.string());
  return {};
}

CLI::App& add_action(CLI::App& command, const char* name, const char* description,
                     GatewayOptions& options) {
  CLI::App& action = *command.add_subcommand(name, description);
  add_path_option(action, "--data-directory", options.directory,
                  "Directory for the gateway's log and disposable data")
      ->required();
  return action;
}

}  // namespace

void add_gateway_command(CLI::App& app) {
  CLI::App& command = *app.add_subcommand("gateway", "Run a SQL gateway for any cluster");
  command.require_subcommand(1);
  const auto options = std::make_shared<GatewayOptions>();

  CLI::App& start =
      add_action(command, "start", "Start the gateway and wait until it is ready", *options);
  start
      .add_option("--masters", options->master_addresses,
                  "Addresses of the masters, as HOST:PORT,...")
      ->delimiter(',')
      ->required();
  add_path_option(start, "--password-file", options->password_file,
                  "The superuser's password; generated if the file is absent")
      ->required();
  add_path_option(start, "--credentials", options->credentials_directory,
                  "Directory with admin credentials")
      ->check(CLI::ExistingDirectory);
  start.add_option("--host", options->listen_host, "Address to listen on")->capture_default_str();
  start.add_option("--port", options->port, "Port to listen on")->capture_default_str();
  start.add_flag("--insecure", options->is_insecure,
                 "Allow connections without TLS from other machines");
  start.add_flag("--primary", options->is_primary,
                 "Serve advisory locks and LISTEN/NOTIFY; pass it to one gateway of a cluster");
  set_command_action(start, [options] { return start_and_report(*options); });

  set_command_action(add_action(command, "stop", "Stop the gateway", *options),
                     [options] { return stop_gateway(options->directory); });
}

}  // namespace nyala
