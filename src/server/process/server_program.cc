#include "server/process/server_program.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <csignal>
#include <thread>

#include "io/resource_errors.h"
#include "server/process/memory_holder.h"
#include "server/process/out_of_memory.h"
#include "server/process/path_option.h"
#include "server/process/server_pages.h"
#include "server/process/volume_monitor.h"
#include "server/upgrade/upgrade_barrier.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

/// Lets the responses and leader hints that are queued at shutdown reach the network.
constexpr Duration kDrainTime = 20ms;
constexpr Duration kSignalPollInterval = 250ms;
/// A start that fails with a resource error is repeated for about a minute. kIoError gets 10 s,
/// because it also stands for mistakes such as a wrong permission.
constexpr int kMaxStartAttemptCount = 120;
constexpr int kMaxStartIoErrorCount = 20;
constexpr timespec kStartRetryDelay{.tv_nsec = 500'000'000};

struct ProcessOptions {
  ServerOptions server{.reports_metrics = true};
  RealEnvironmentOptions environment;
  std::string runtime_directory = get_default_runtime_directory();
  std::string http_password_file;
  std::string log_level = "info";
  char** arguments = nullptr;
};

void add_shared_flags(CLI::App& app, ProcessOptions& options) {
  ServerOptions& server = options.server;
  app.set_config("--config", "", "A file with one 'flag = value' line per flag")
      ->check(validate_path_option);
  app.allow_config_extras(CLI::config_extras_mode::error);
  add_path_option(app, "--data-directory", server.data_directory, "Created if absent")->required();
  app.add_option("--runtime-directory", options.runtime_directory,
                 "On a tmpfs that lasts until the machine reboots")
      ->envname("NYALA_RUNTIME_DIRECTORY")
      ->capture_default_str();
  app.add_flag("--trust-disk-after-reboot", server.trusts_disk_after_reboot,
               "Declare that the directories are never restored from an image or copied");
  // CLI11 would ignore an environment variable that a validator rejects.
  app.final_callback([&options] {
    if (const Result<void> result = check_local_path(options.runtime_directory); !result)
      throw CLI::ValidationError("--runtime-directory", result.error().message);
  });
  app.add_option("--listen", server.listen_address, "HOST:PORT to listen on")->required();
  app.add_option("--advertise", server.advertised_address,
                 "HOST:PORT at which others reach this server (default: --listen)");
  app.add_option("--masters", server.master_addresses, "Advertised addresses of all masters")
      ->delimiter(',')
      ->required();
  app.add_option("--rack", server.rack, "Servers with the same label can fail together");
  app.add_option("--http", server.http_address, "HOST:PORT for /health, /metrics and the console");
  add_path_option(app, "--http-password-file", options.http_password_file,
                  "Holds the password for every HTTP page but /health");
  add_path_option(app, "--credentials", options.environment.credentials_directory,
                  "Directory with server credentials from 'nyala credentials'");
  app.add_flag("--insecure", options.environment.is_insecure,
               "Serve other users and machines without TLS and authentication");
  app.add_option("--threads", options.environment.executor_thread_count,
                 "Worker threads (default: the number of CPUs)");
  app.add_option("--log-level", options.log_level)
      ->check(CLI::IsMember({"debug", "info", "warning", "error"}))
      ->capture_default_str();
}

void configure_process(const ProcessOptions& options, const std::string& program_name) {
  spdlog::set_default_logger(spdlog::stderr_logger_mt(program_name));
  spdlog::set_pattern("%Y-%m-%d %H:%M:%S.%e %l %v");
  spdlog::set_level(spdlog::level::from_str(options.log_level));
  umask(S_IRWXG | S_IRWXO);
  std::signal(SIGPIPE, SIG_IGN);
  std::signal(SIGXFSZ, SIG_IGN);  // A write past RLIMIT_FSIZE then fails as on a full disk.
  if (rlimit limit{}; getrlimit(RLIMIT_NOFILE, &limit) == 0) {
    limit.rlim_cur = limit.rlim_max;
    setrlimit(RLIMIT_NOFILE, &limit);
  }
}

/// Must be called before any other thread starts, so that every thread inherits the signal mask.
sigset_t block_termination_signals() {
  sigset_t signals;
  sigemptyset(&signals);
  sigaddset(&signals, SIGTERM);
  sigaddset(&signals, SIGINT);
  pthread_sigmask(SIG_BLOCK, &signals, nullptr);
  return signals;
}

void run_until_signal(EventLoop& loop, Server& server, const sigset_t& signals) {
  bool is_finished = false;
  const std::jthread signal_thread([&] {
    int signal_number = 0;
    sigwait(&signals, &signal_number);
    spdlog::info("shutting down: signal={}", signal_number);
    loop.post_task([&] {
      server.prepare_shutdown([&] { loop.start_timer(kDrainTime, [&] { is_finished = true; }); });
    });
  });
  while (!is_finished) loop.run_until([&] { return is_finished; }, 1h);
}

/// Asio and std::thread report a lack of descriptors or threads by an exception.
Result<std::unique_ptr<Environment>> try_create_environment(const RealEnvironmentOptions& options) {
  try {
    return create_real_environment(options);
  } catch (const std::system_error& error) {
    return make_error(classify_error_number(error.code().value(), ErrorCode::kInvalidArgument),
                      "{}", error.what());
  }
}

/// Uses an environment of its own, whose end releases the directory and the address.
Result<void> wait_at_upgrade_barrier(const ProcessOptions& options, const sigset_t& signals) {
  RealEnvironmentOptions environment_options = options.environment;
  environment_options.starts_threads_early = false;
  ASSIGN_OR_RETURN(const auto environment, try_create_environment(environment_options));
  ASSIGN_OR_RETURN(const auto barrier, UpgradeBarrier::start_barrier(*environment, options.server));
  if (!barrier) return {};
  EventLoop& loop = environment->get_loop();
  Result<void> result;
  std::string logged_wait;
  while (result && !loop.run_until([&] { return barrier->is_open(); }, kSignalPollInterval)) {
    if (const std::string wait = barrier->describe_wait();
        std::exchange(logged_wait, wait) != wait) {
      spdlog::warn("{}", wait);
    }
    if (const timespec no_delay{}; sigtimedwait(&signals, nullptr, &no_delay) > 0) {
      result = make_error(ErrorCode::kCancelled, "stopped without changing the data directory");
    }
  }
  loop.run_until([] { return false; }, kDrainTime);
  environment->stop_tasks();
  return result.and_then([&] { return barrier->convert_directory(); });
}

/// Returns only if the start fails. Its environment ends with it, so it leaves no task or lock.
Result<void> try_run_server(const ProcessOptions& options, const ServerProgram& program,
                            const sigset_t& signals) {
  RETURN_IF_ERROR(wait_at_upgrade_barrier(options, signals));
  ASSIGN_OR_RETURN(const auto environment, try_create_environment(options.environment));
  std::vector<std::string> directories = options.server.replica_directories;
  directories.push_back(options.server.data_directory);
  const std::jthread volume_monitor =
      start_volume_monitor(environment->get_metrics(), std::move(directories));
  ASSIGN_OR_RETURN(const auto server, program.start_server(*environment, options.server));
  Result<std::unique_ptr<HttpEndpoint>> endpoint;
  if (!options.server.http_address.empty()) {
    endpoint = HttpEndpoint::start_endpoint(
        {options.server.http_address, options.http_password_file,
         options.environment.credentials_directory, options.environment.is_insecure},
        environment->get_metrics(), make_server_page_handler(*environment, *server));
  }
  if (!endpoint) {
    environment->stop_tasks();
    return std::unexpected(endpoint.error());
  }
  enable_out_of_memory_restart(options.arguments);
  run_until_signal(environment->get_loop(), *server, signals);
  // Everything acknowledged is durable, so the exit need not wait for a running compaction.
  spdlog::info("stopped");
  _exit(EXIT_SUCCESS);
}

Result<void> run_server(const ProcessOptions& options, const ServerProgram& program) {
  const Address& address = options.server.get_advertised_address();
  if (address.starts_with("0.0.0.0:") || address.starts_with("[::]:")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "other servers cannot connect to {}: pass --advertise HOST:PORT", address);
  }
  const sigset_t signals = block_termination_signals();
  for (int attempt_count = 1, io_error_count = 0;; ++attempt_count) {
    const Error error = try_run_server(options, program, signals).error();
    if (error.code == ErrorCode::kIoError) ++io_error_count;
    if (!is_resource_error(error) || attempt_count == kMaxStartAttemptCount ||
        io_error_count == kMaxStartIoErrorCount) {
      return std::unexpected(error);
    }
    spdlog::warn("repeating the start: attempt_count={}: {}", attempt_count, error);
    if (sigtimedwait(&signals, nullptr, &kStartRetryDelay) > 0) return std::unexpected(error);
  }
}

}  // namespace

int run_server_main(int argc, char** argv, const ServerProgram& program) {
  CLI::App app(program.description, program.name);
  ProcessOptions options{.arguments = argv};
  options.environment.starts_threads_early = true;
  add_shared_flags(app, options);
  if (program.add_flags) program.add_flags(app);
  CLI11_PARSE(app, argc, argv);
  options.server.open_boot_record =
      std::bind_front(map_boot_record, options.runtime_directory, options.server.data_directory);
  // The default is for simulated disks, which are in memory.
  options.server.replication.wal_reserve_bytes = 8 << 20;
  configure_process(options, program.name);
  install_out_of_memory_handlers();
  start_memory_holder();
  if (program.prepare_process) program.prepare_process(options.environment);
  if (const Result<void> result = run_server(options, program); !result) {
    spdlog::critical("cannot start: {}", result.error());
  }
  return EXIT_FAILURE;
}

}  // namespace nyala
