// `nyala gateway start|run|stop`: one gateway of a cluster that runs elsewhere.
#include <CLI/CLI.hpp>

#include <csignal>
#include <future>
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

/// Returns after a signal, or with an error if the gateway ends by itself.
Result<void> run_in_foreground(const GatewayOptions& options, std::chrono::seconds drain_timeout) {
  sigset_t signals;
  sigemptyset(&signals);
  for (const int number : {SIGTERM, SIGINT, SIGHUP}) sigaddset(&signals, number);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  const auto wait_for_signal = [&] {
    constexpr timespec kTimeout{.tv_nsec = 500'000'000};
    return sigtimedwait(&signals, nullptr, &kTimeout) > 0;
  };

  auto start = std::async(std::launch::async, start_and_report, options);
  bool is_signalled = false;
  while (start.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    is_signalled |= wait_for_signal();
    // A start that waits for the masters ends once its postmaster has.
    if (is_signalled && find_gateway_pid(options.directory))
      std::ignore = drain_gateway(options.directory, drain_timeout);
  }
  Result<void> result = start.get();
  if (!result && result.error().code == ErrorCode::kAlreadyExists) return result;
  std::fflush(stdout);
  while (result && !is_signalled) {
    is_signalled = wait_for_signal();
    if (!find_gateway_pid(options.directory)) {
      result = make_error(ErrorCode::kUnavailable, "the gateway has exited; see gateway.log in {}",
                          options.directory.string());
    }
  }
  const Result<void> stopped = drain_gateway(options.directory, drain_timeout);
  return is_signalled ? stopped : result;
}

void add_start_options(CLI::App& action, GatewayOptions& options) {
  action
      .add_option("--masters", options.master_addresses,
                  "Addresses of the masters, as HOST:PORT,...")
      ->delimiter(',')
      ->required();
  add_path_option(action, "--password-file", options.password_file,
                  "The superuser's password; generated if the file is absent")
      ->required();
  add_path_option(action, "--credentials", options.credentials_directory,
                  "Directory with admin credentials")
      ->check(CLI::ExistingDirectory);
  action.add_option("--host", options.listen_host, "Address to listen on")->capture_default_str();
  action.add_option("--port", options.port, "Port to listen on")->capture_default_str();
  action.add_flag("--insecure", options.is_insecure,
                  "Allow connections without TLS from other machines");
  action.add_flag("--primary", options.is_primary,
                  "Serve advisory locks and LISTEN/NOTIFY; pass it to one gateway of a cluster");
  action.add_option("--http", options.http_address, "HOST:PORT for /health and /metrics");
  add_path_option(action, "--http-password-file", options.http_password_file,
                  "Holds the password for /metrics")
      ->check(CLI::ExistingFile);
}

std::shared_ptr<uint32_t> add_drain_option(CLI::App& action, uint32_t default_seconds) {
  auto seconds = std::make_shared<uint32_t>(default_seconds);
  action
      .add_option("--drain-seconds", *seconds,
                  "How long open statements and transactions may continue")
      ->capture_default_str();
  return seconds;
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
  add_start_options(start, *options);
  set_command_action(start, [options] { return start_and_report(*options); });

  CLI::App& run = add_action(
      command, "run", "Run the gateway in the foreground, and drain it on SIGTERM", *options);
  add_start_options(run, *options);
  set_command_action(run, [options, seconds = add_drain_option(run, 30)] {
    return run_in_foreground(*options, std::chrono::seconds(*seconds));
  });

  CLI::App& stop = add_action(command, "stop", "Stop the gateway", *options);
  set_command_action(stop, [options, seconds = add_drain_option(stop, 0)] {
    return drain_gateway(options->directory, std::chrono::seconds(*seconds));
  });
}

}  // namespace nyala
