#include "cli/gateway_process.h"

#include <arpa/inet.h>
#include <fcntl.h>
#include <sys/shm.h>
#include <sys/stat.h>
#include <unistd.h>

#include <absl/strings/escaping.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>
#include <openssl/rand.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <csignal>
#include <sstream>

#include "cli/directory_lock.h"
#include "cli/polling.h"
#include "cli/postgres_runtime.h"
#include "common/bytes.h"
#include "gateway/data_directory.h"
#include "io/security/credentials.h"
#include "io/security/local_users.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;
using namespace std::chrono_literals;

constexpr char kDataDirectoryName[] = "data";
/// The name of the data directory while it is being created or removed.
constexpr char kIncompleteDirectoryName[] = "incomplete-gateway-data";
constexpr char kLogFileName[] = "gateway.log";
constexpr char kCertificateDirectoryName[] = "tls";
constexpr char kCustomSettingsFileName[] = "custom.conf";
constexpr std::array kCredentialFileNames = {"ca.pem", "certificate.pem", "key.pem"};
constexpr auto kStartTimeout = 300s;
constexpr auto kStopTimeout = 10s;

/// The data directory is rebuilt at every start, so nothing in it needs to be durable. Error
/// messages can quote row values, so the log has only levels LOG and above.
constexpr char kFixedSettings[] = R"(
autovacuum_max_workers = 1
client_connection_check_interval = 2s
dynamic_shared_memory_type = mmap
fsync = off
full_page_writes = off
io_method = sync
jit = off
log_checkpoints = off
log_error_verbosity = terse
log_min_error_statement = panic
log_min_messages = log
log_timezone = 'UTC'
max_connections = 2000
max_locks_per_transaction = 128
max_parallel_maintenance_workers = 0
max_parallel_workers_per_gather = 0
max_wal_senders = 0
max_wal_size = 64MB
min_wal_size = 4MB
shared_buffers = 64MB
timezone = 'UTC'
unix_socket_directories = ''
update_process_title = off
wal_level = minimal
work_mem = 64MB
)";

/// The accounts that replace root. initdb requires a passwd entry and handles no secret. The server
/// gets an ID without one, so that it shares its files with no other service.
struct GatewayAccounts {
  std::optional<uid_t> initdb_user_id;
  std::optional<uid_t> server_user_id;
};

GatewayAccounts choose_accounts() {
  if (geteuid() != 0) return {};
  constexpr uid_t kNobodyUserId = 65534;
  return {.initdb_user_id = kNobodyUserId, .server_user_id = choose_gateway_user_id()};
}

/// PostgreSQL puts this name in the command line of every process of the gateway, which identifies
/// them even after the postmaster was killed or the directory was deleted.
std::string get_cluster_name(const fs::path& directory) {
  const fs::path path = fs::weakly_canonical(fs::absolute(directory)) / kDataDirectoryName;
  return fmt::format("nyala-{:016x}", hash_bytes(path.string()));
}

struct GatewayProcesses {
  std::optional<pid_t> postmaster;
  std::vector<pid_t> all;
};

/// Returns nothing if the process has exited.
std::optional<pid_t> get_parent_pid(pid_t pid) {
  const std::string status = read_whole_file(fmt::format("/proc/{}/status", pid));
  const size_t offset = status.find("\nPPid:");
  if (offset == std::string::npos) return std::nullopt;
  return std::atoi(status.c_str() + status.find(':', offset) + 1);
}

bool has_gateway_data(const fs::path& directory) {
  std::error_code error;
  return fs::exists(directory / kDataDirectoryName / gateway_files::kExtension, error) &&
         fs::exists(directory / kDataDirectoryName / "PG_VERSION", error);
}

/// The owner of the data directory, or else the user that the caller would start a gateway as.
uid_t get_gateway_user_id(const fs::path& directory) {
  struct stat status{};
  if (stat((directory / kDataDirectoryName).c_str(), &status) == 0) return status.st_uid;
  return choose_accounts().server_user_id.value_or(geteuid());
}

GatewayProcesses find_gateway_processes(const fs::path& directory) {
  const std::string cluster_name = get_cluster_name(directory);
  const std::string child_title = fmt::format("postgres: {}: ", cluster_name);
  const std::string postmaster_argument =
      fmt::format("{0}--cluster_name={1}{0}", '\0', cluster_name);
  const uid_t expected_user_id = get_gateway_user_id(directory);
  GatewayProcesses processes;
  std::vector<pid_t> candidates;
  for (const auto& entry : fs::directory_iterator("/proc")) {
    pid_t pid = 0;
    struct stat status{};
    if (!absl::SimpleAtoi(entry.path().filename().string(), &pid) ||
        stat(entry.path().c_str(), &status) != 0 || status.st_uid != expected_user_id) {
      continue;
    }
    const std::string command_line = read_whole_file(entry.path() / "cmdline");
    if (command_line.starts_with(child_title)) {
      processes.all.push_back(pid);
    } else if (command_line.contains(postmaster_argument)) {
      processes.all.push_back(pid);
      candidates.push_back(pid);
    }
  }
  // A child has the postmaster's command line until it sets its title.
  for (const pid_t pid : candidates) {
    const std::optional<pid_t> parent_pid = get_parent_pid(pid);
    if (parent_pid && !std::ranges::contains(candidates, *parent_pid)) processes.postmaster = pid;
  }
  return processes;
}

/// Removes the System V segment that a killed postmaster leaves behind.
void remove_shared_memory(const fs::path& data_directory) {
  constexpr size_t kSharedMemoryLine = 6;
  const std::vector<std::string> lines =
      absl::StrSplit(read_whole_file(data_directory / "postmaster.pid"), '\n');
  int64_t key = 0;
  int segment_id = -1;
  if (lines.size() > kSharedMemoryLine) {
    std::istringstream(lines[kSharedMemoryLine]) >> key >> segment_id;
  }
  shmid_ds segment{};
  if (shmctl(segment_id, IPC_STAT, &segment) == 0 && segment.shm_nattch == 0 &&
      segment.shm_perm.__key == static_cast<key_t>(key)) {
    shmctl(segment_id, IPC_RMID, nullptr);
  }
}

/// Rejects a data directory that no gateway has created, or that one still uses.
Result<void> remove_data_directory(const fs::path& directory) {
  const fs::path data_directory = directory / kDataDirectoryName;
  const fs::path incomplete_directory = directory / kIncompleteDirectoryName;
  fs::remove_all(incomplete_directory);
  if (!fs::exists(data_directory) || fs::is_empty(data_directory)) return {};
  if (!has_gateway_data(directory)) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is not the data directory of a gateway; move it, or pass another "
                      "--data-directory",
                      data_directory.string());
  }
  if (!poll_until(kStopTimeout, [&] { return !DirectoryLock::is_locked(data_directory); })) {
    return make_error(ErrorCode::kUnavailable,
                      "{} is in use by a gateway that was started under another path or in another "
                      "container; stop the process in its postmaster.pid",
                      data_directory.string());
  }
  remove_shared_memory(data_directory);
  fs::rename(data_directory, incomplete_directory);
  fs::remove_all(incomplete_directory);
  return {};
}

void throw_if_failed(bool has_succeeded, const char* operation, const fs::path& path) {
  if (!has_succeeded) throw fs::filesystem_error(operation, path, {errno, std::system_category()});
}

void write_private_file(const fs::path& path, std::string_view contents, int extra_flags = 0) {
  const int descriptor =
      open(path.c_str(), O_WRONLY | O_CREAT | O_TRUNC | O_NOFOLLOW | O_CLOEXEC | extra_flags, 0600);
  const bool has_succeeded =
      write(descriptor, contents.data(), contents.size()) == static_cast<ssize_t>(contents.size());
  if (descriptor >= 0) close(descriptor);
  throw_if_failed(has_succeeded, "cannot write", path);
}

void change_owner(const fs::path& directory, std::optional<uid_t> user_id) {
  if (!user_id) return;
  const auto change_entry = [&](const fs::path& path) {
    throw_if_failed(lchown(path.c_str(), *user_id, *user_id) == 0, "cannot change the owner", path);
  };
  change_entry(directory);
  for (const auto& entry : fs::recursive_directory_iterator(directory)) change_entry(entry.path());
}

void generate_password_if_absent(const fs::path& password_file) {
  if (fs::exists(password_file)) return;
  std::string bytes(16, '\0');
  throw_if_failed(RAND_bytes(reinterpret_cast<unsigned char*>(bytes.data()), bytes.size()) == 1,
                  "cannot generate", password_file);
  const std::string password = absl::BytesToHexString(bytes);
  fs::create_directories(fs::absolute(password_file).parent_path());
  // Of several gateways that start at once, the first to link its file supplies the password.
  const fs::path temporary = fmt::format("{}.{:x}", password_file.string(), hash_bytes(password));
  write_private_file(temporary, password + '\n', O_SYNC);
  std::error_code error;
  fs::create_hard_link(temporary, password_file, error);
  fs::remove(temporary);
}

bool is_loopback_host(const std::string& host) {
  in_addr address{};
  return host == "localhost" || host == "::1" ||
         (inet_pton(AF_INET, host.c_str(), &address) == 1 && ntohl(address.s_addr) >> 24 == 127);
}

/// Returns the directory with the certificate for SQL clients, or an empty path if TLS is off.
fs::path find_certificate_directory(const GatewayOptions& options) {
  if (fs::exists(options.directory / kCertificateDirectoryName))
    return options.directory / kCertificateDirectoryName;
  return is_loopback_host(options.listen_host) ? fs::path() : options.credentials_directory;
}

bool has_tls(const GatewayOptions& options) { return !find_certificate_directory(options).empty(); }

void copy_private_file(const fs::path& source, const fs::path& target) {
  fs::copy_file(source, target);
  fs::permissions(target, fs::perms::owner_read);
}

std::string make_option_settings(const GatewayOptions& options) {
  std::string settings;
  const auto add_setting = [&](std::string_view name, const std::string& value) {
    settings += fmt::format("{} = '{}'\n", name, absl::StrReplaceAll(value, {{"'", "''"}}));
  };
  add_setting("listen_addresses", options.listen_host);
  add_setting("port", std::to_string(options.port));
  add_setting("shared_preload_libraries",
              fs::path(kDataDirectoryAlias) / gateway_files::kExtension);
  add_setting("nyala.master_addresses", fmt::to_string(fmt::join(options.master_addresses, ",")));
  add_setting("nyala.is_primary_gateway", options.is_primary ? "on" : "off");
  add_setting("nyala.http_address", options.http_address);
  add_setting("nyala.is_http_insecure",
              options.is_insecure && !options.http_address.empty() ? "on" : "off");
  return settings;
}

std::string make_settings(const GatewayOptions& options) {
  return fmt::format("{}{}ssl = {}\n{}", kFixedSettings, make_option_settings(options),
                     has_tls(options),
                     read_whole_file(options.directory / kCustomSettingsFileName));
}

std::string make_host_rules(const GatewayOptions& options) {
  std::string rules =
      "host all all 127.0.0.0/8 scram-sha-256\nhost all all ::1/128 scram-sha-256\n";
  if (is_loopback_host(options.listen_host)) return rules;
  return rules + (options.is_insecure ? "host" : "hostssl") + " all all all scram-sha-256\n";
}

Result<void> create_data_directory(const GatewayOptions& options, const PostgresRuntime& runtime,
                                   const GatewayAccounts& accounts) {
  const fs::path data_directory = options.directory / kIncompleteDirectoryName;
  fs::create_directory(data_directory);
  change_owner(data_directory, accounts.initdb_user_id);
  RETURN_IF_ERROR(run_postgres_command(
      runtime,
      {.arguments = {"initdb", "--pgdata", kDataDirectoryAlias, "--username", kGatewaySuperuserName,
                     "--auth=reject", "--encoding=UTF8", "--locale=C", "--locale-provider=builtin",
                     "--builtin-locale=C.UTF-8", "--no-sync", "--no-instructions",
                     "--no-data-checksums", "--wal-segsize=1",
                     "--set=dynamic_shared_memory_type=mmap", "--set=io_method=sync"},
       .working_directory = data_directory,
       .log_file = options.directory / kLogFileName,
       .user_id = accounts.initdb_user_id}));
  // Secrets are written only after initdb's account has lost access.
  change_owner(data_directory, accounts.server_user_id);

  ASSIGN_OR_RETURN(const std::string password, read_password_file(options.password_file));
  write_private_file(data_directory / gateway_files::kPassword, password);
  if (!options.http_password_file.empty())
    copy_private_file(options.http_password_file, data_directory / gateway_files::kHttpPassword);
  write_private_file(data_directory / "postgresql.conf", make_settings(options));
  write_private_file(data_directory / "pg_hba.conf", make_host_rules(options));
  fs::copy_file(runtime.extension, data_directory / gateway_files::kExtension);
  if (!options.credentials_directory.empty()) {
    const fs::path target = data_directory / gateway_files::kCredentialsDirectory;
    fs::create_directory(target);
    for (const char* name : kCredentialFileNames) {
      copy_private_file(options.credentials_directory / name, target / name);
    }
    if (const fs::path source = options.credentials_directory / kRevocationFileName;
        fs::exists(source))
      copy_private_file(source, target / kRevocationFileName);
  }
  if (const fs::path source = find_certificate_directory(options); !source.empty()) {
    copy_private_file(source / "certificate.pem", data_directory / "server.crt");
    copy_private_file(source / "key.pem", data_directory / "server.key");
  }
  change_owner(data_directory, accounts.server_user_id);
  fs::rename(data_directory, options.directory / kDataDirectoryName);
  return {};
}

/// Starts a postmaster on a new data directory. The masters hold all that the old one held.
Result<void> launch_postmaster(const GatewayOptions& options) {
  if (!is_loopback_host(options.listen_host) && !has_tls(options) && !options.is_insecure) {
    return make_error(ErrorCode::kInvalidArgument,
                      "listen_host={} is not loopback; supply credentials, or pass --insecure",
                      options.listen_host);
  }
  if (has_tls(options) && !options.is_insecure) {
    RETURN_IF_ERROR(check_authority_separates_roles(find_certificate_directory(options)));
  }
  if (fs::exists(options.directory / "identity")) {
    return make_error(ErrorCode::kInvalidArgument,
                      "{} is the data directory of a master or tablet server",
                      options.directory.string());
  }
  RETURN_IF_ERROR(stop_gateway(options.directory));
  ASSIGN_OR_RETURN(const PostgresRuntime runtime, prepare_postgres_runtime());
  fs::create_directories(options.directory);
  fs::permissions(options.directory, fs::perms::owner_all);
  generate_password_if_absent(options.password_file);
  const GatewayAccounts accounts = choose_accounts();
  RETURN_IF_ERROR(create_data_directory(options, runtime, accounts));
  return run_postgres_command(
      runtime, {.arguments = {"postgres", "-D", kDataDirectoryAlias,
                              "--cluster_name=" + get_cluster_name(options.directory)},
                .working_directory = options.directory / kDataDirectoryName,
                .log_file = options.directory / kLogFileName,
                .user_id = accounts.server_user_id,
                .is_daemon = true});
}

bool has_same_secrets(const GatewayOptions& options, const fs::path& data_directory) {
  const auto is_copied = [&](const fs::path& name) {
    return options.credentials_directory.empty() ||
           read_whole_file(data_directory / gateway_files::kCredentialsDirectory / name) ==
               read_whole_file(options.credentials_directory / name);
  };
  return read_password_file(options.password_file) ==
             read_whole_file(data_directory / gateway_files::kPassword) &&
         read_whole_file(options.http_password_file) ==
             read_whole_file(data_directory / gateway_files::kHttpPassword) &&
         std::ranges::all_of(kCredentialFileNames, is_copied) && is_copied(kRevocationFileName);
}

/// A gateway reads its options only when it starts.
Result<void> check_running_options(const GatewayOptions& options) {
  const fs::path data_directory = options.directory / kDataDirectoryName;
  if (read_whole_file(data_directory / "postgresql.conf").contains(make_option_settings(options)) &&
      read_whole_file(data_directory / "pg_hba.conf") == make_host_rules(options) &&
      has_same_secrets(options, data_directory)) {
    return {};
  }
  return make_error(
      ErrorCode::kAlreadyExists,
      "the gateway in {} is running with another --host, --port, --masters, --primary, "
      "--insecure, --http, password or credentials; stop it first",
      options.directory.string());
}

Result<pid_t> wait_until_ready(const fs::path& directory) {
  // A new daemon has the gateway's command line only after it has called exec.
  const auto exec_deadline = std::chrono::steady_clock::now() + 5s;
  std::optional<pid_t> pid;
  bool is_ready = false;
  poll_until(kStartTimeout, [&] {
    is_ready = fs::exists(directory / kDataDirectoryName / gateway_files::kReadyMarker) &&
               fs::exists(directory / kDataDirectoryName / gateway_files::kHttpMarker);
    pid = find_gateway_pid(directory);
    return pid ? is_ready : std::chrono::steady_clock::now() > exec_deadline;
  });
  if (!pid) return make_error(ErrorCode::kUnavailable, "PostgreSQL exited");
  if (is_ready) return *pid;
  return make_error(ErrorCode::kTimedOut, "the gateway did not apply the DDL log within {} s",
                    kStartTimeout.count());
}

/// Runs `function`, and converts a file system exception to an error.
template <class Function>
auto catch_file_errors(Function function) -> decltype(function()) {
  try {
    return function();
  } catch (const fs::filesystem_error& error) {
    return make_error(ErrorCode::kIoError, "{}", error.what());
  }
}

/// `user_information` is the user name, with or without a password.
std::string make_uri(std::string_view user_information, std::span<const GatewayOptions> gateways) {
  std::vector<std::string> addresses;
  for (const GatewayOptions& gateway : gateways) {
    const std::string& host = gateway.listen_host;
    const bool is_wildcard = host == "0.0.0.0" || host == "::" || host == "*";
    addresses.push_back(fmt::format("{}:{}",
                                    is_wildcard          ? "127.0.0.1"
                                    : host.contains(':') ? '[' + host + ']'
                                                         : host,
                                    gateway.port));
  }
  return fmt::format("postgresql://{}@{}/{}", user_information, fmt::join(addresses, ","),
                     kGatewayDatabaseName);
}

}  // namespace

Result<void> check_gateway_options(const GatewayOptions& options) {
  const bool is_running =
      has_gateway_data(options.directory) && find_gateway_pid(options.directory);
  return is_running ? check_running_options(options) : Result<void>{};
}

Result<pid_t> start_gateway(const GatewayOptions& options) {
  Result<pid_t> pid = catch_file_errors([&]() -> Result<pid_t> {
    const bool is_running =
        find_gateway_pid(options.directory) && fs::exists(options.directory / kDataDirectoryName);
    if (!is_running) RETURN_IF_ERROR(launch_postmaster(options));
    return wait_until_ready(options.directory);
  });
  if (pid) return pid;
  constexpr size_t kLogTailBytes = 2000;
  const fs::path log_file = options.directory / kLogFileName;
  const std::string log = read_whole_file(log_file);
  return make_error(pid.error().code, "cannot start the gateway: {}\nEnd of {}:\n{}",
                    pid.error().message, log_file.string(),
                    log.substr(log.size() - std::min(log.size(), kLogTailBytes)));
}

std::optional<pid_t> find_gateway_pid(const fs::path& directory) {
  return find_gateway_processes(directory).postmaster;
}

Result<void> stop_gateway(const fs::path& directory) {
  return catch_file_errors([&]() -> Result<void> {
    if (const std::optional<pid_t> postmaster = find_gateway_pid(directory)) {
      kill(*postmaster, SIGINT);
      kill(*postmaster, SIGCONT);
      poll_until(kStopTimeout, [&] { return !find_gateway_pid(directory); });
    }
    const bool has_stopped = poll_until(kStopTimeout, [&] {
      const std::vector<pid_t> pids = find_gateway_processes(directory).all;
      for (const pid_t pid : pids) kill(pid, SIGKILL);
      return pids.empty();
    });
    if (!has_stopped) {
      return make_error(ErrorCode::kTimedOut, "the gateway in directory={} survived SIGKILL",
                        directory.string());
    }
    return remove_data_directory(directory);
  });
}

Result<void> drain_gateway(const fs::path& directory, std::chrono::seconds timeout) {
  if (const std::optional<pid_t> postmaster = find_gateway_pid(directory);
      postmaster && timeout > 0s) {
    kill(*postmaster, SIGTERM);
    poll_until(timeout, [&] { return !find_gateway_pid(directory); });
  }
  return stop_gateway(directory);
}

std::string encode_uri_component(std::string_view text) {
  std::string encoded;
  for (const unsigned char character : text) {
    encoded += std::isalnum(character) ? std::string(1, static_cast<char>(character))
                                       : fmt::format("%{:02X}", character);
  }
  return encoded;
}

Result<std::string> get_gateway_dsn(std::span<const GatewayOptions> gateways) {
  ASSIGN_OR_RETURN(const std::string password, read_password_file(gateways.front().password_file));
  return make_uri(fmt::format("{}:{}", kGatewaySuperuserName, encode_uri_component(password)),
                  gateways);
}

std::string make_psql_command(std::span<const GatewayOptions> gateways) {
  return fmt::format("PGPASSWORD=$(cat {}) {} {}",
                     quote_shell_argument(gateways.front().password_file),
                     quote_shell_argument(find_postgres_prefix() / "bin" / "psql"),
                     quote_shell_argument(make_uri(kGatewaySuperuserName, gateways)));
}

}  // namespace nyala
