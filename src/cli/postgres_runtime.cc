#include "cli/postgres_runtime.h"

#include <fcntl.h>
#include <grp.h>
#include <sys/file.h>
#include <sys/resource.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/wait.h>
#include <unistd.h>

#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>

#include <array>
#include <csignal>
#include <cstdio>
#include <fstream>
#include <mutex>
#include <set>
#include <sstream>

#include "common/bytes.h"
#include "gateway/data_directory.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;

constexpr std::array kPrograms = {"bin/postgres", "bin/initdb"};
constexpr std::array kSupportFiles = {"lib/dict_snowball.so",
                                      "lib/plpgsql.so",
                                      "share/extension/plpgsql--1.0.sql",
                                      "share/extension/plpgsql.control",
                                      "share/information_schema.sql",
                                      "share/pg_hba.conf.sample",
                                      "share/pg_ident.conf.sample",
                                      "share/postgres.bki",
                                      "share/postgresql.conf.sample",
                                      "share/snowball_create.sql",
                                      "share/sql_features.txt",
                                      "share/system_constraints.sql",
                                      "share/system_functions.sql",
                                      "share/system_views.sql"};
constexpr std::array kSupportDirectories = {"share/timezonesets", "share/tsearch_data",
                                            "share/zoneinfo"};
constexpr char kSourceLinkName[] = "source";
constexpr auto kPublicPermissions = static_cast<fs::perms>(0755);

/// Returns the installation prefix that is compiled into a PostgreSQL program.
std::string find_embedded_prefix(std::string_view program) {
  using namespace std::string_view_literals;
  const size_t end = program.find("/share/zoneinfo\0"sv);
  if (end == std::string_view::npos) return {};
  const size_t begin = program.rfind('\0', end) + 1;
  return std::string(program.substr(begin, end - begin));
}

/// Replaces the prefix as conda does: each path is followed by NUL padding for that purpose.
Result<void> replace_embedded_prefix(std::string& program, const std::string& new_prefix) {
  const std::string old_prefix = find_embedded_prefix(program);
  const std::string pattern = '\0' + old_prefix + '/';
  for (size_t begin = 0; (begin = program.find(pattern, begin)) != std::string::npos;) {
    ++begin;
    const size_t end = program.find('\0', begin);
    const size_t capacity = program.find_first_not_of('\0', end) - begin;
    std::string path = new_prefix + program.substr(begin, end - begin).substr(old_prefix.size());
    if (path.size() >= capacity) {
      return make_error(ErrorCode::kUnsupported,
                        "cannot relocate PostgreSQL: path={} exceeds capacity={}", path, capacity);
    }
    path.resize(capacity, '\0');
    program.replace(begin, capacity, path);
  }
  return {};
}

/// Returns the shared libraries below `prefix` that `binaries` load, as paths relative to it.
std::set<fs::path> find_shared_libraries(const fs::path& prefix,
                                         const std::vector<fs::path>& binaries) {
  std::string command = "ldd";
  for (const fs::path& binary : binaries) command += ' ' + quote_shell_argument(binary);
  std::set<fs::path> libraries;
  const std::unique_ptr<FILE, int (*)(FILE*)> output(popen(command.c_str(), "re"), pclose);
  for (std::array<char, 8192> line; output && fgets(line.data(), line.size(), output.get());) {
    const std::vector<std::string_view> fields = absl::StrSplit(line.data(), " => ");
    if (fields.size() != 2) continue;
    const fs::path name = fs::path(fields[1].substr(0, fields[1].rfind(" ("))).filename();
    if (fs::exists(prefix / "lib" / name)) libraries.insert("lib" / name);
  }
  return libraries;
}

void create_public_directories(const fs::path& directory) {
  if (fs::exists(directory)) return;
  create_public_directories(directory.parent_path());
  fs::create_directory(directory);
  fs::permissions(directory, kPublicPermissions);
}

/// Creates `target` atomically, so that concurrent starts can share it.
void write_public_file(const fs::path& target, std::string_view contents) {
  const fs::path temporary = fmt::format("{}.{}", target.string(), getpid());
  std::ofstream stream(temporary, std::ios::binary);
  if (!stream.write(contents.data(), static_cast<std::streamsize>(contents.size())).flush()) {
    throw fs::filesystem_error("cannot write", temporary, {errno, std::system_category()});
  }
  stream.close();
  fs::permissions(temporary, kPublicPermissions);
  fs::rename(temporary, target);
}

/// The size check also detects a file that a power loss truncated.
bool is_staged(const fs::path& source, const fs::path& target) {
  std::error_code error;
  return fs::file_size(target, error) == fs::file_size(source);
}

void stage_file(const fs::path& source, const fs::path& target) {
  if (is_staged(source, target)) return;
  create_public_directories(target.parent_path());
  if ((fs::status(source).permissions() & fs::perms::others_read) != fs::perms::none) {
    std::error_code error;
    fs::create_hard_link(fs::canonical(source), target, error);
    if (!error) return;
  }
  write_public_file(target, read_whole_file(source));
}

std::string get_staging_name_prefix() { return fmt::format("nyala-postgres-{}-", geteuid()); }

bool is_own_directory(const fs::path& path) {
  struct stat status{};
  return lstat(path.c_str(), &status) == 0 && S_ISDIR(status.st_mode) &&
         status.st_uid == geteuid() && (status.st_mode & (S_IWGRP | S_IWOTH)) == 0;
}

/// Returns a directory that everyone can read and only the caller can write.
Result<fs::path> create_staging_directory(uint64_t fingerprint) {
  for (const char* parent : {"/var/tmp", "/tmp", "/dev/shm"}) {
    struct statvfs file_system{};
    if (statvfs(parent, &file_system) != 0 || (file_system.f_flag & ST_NOEXEC) != 0) continue;
    const std::string path =
        fmt::format("{}/{}{:x}", parent, get_staging_name_prefix(), fingerprint);
    mkdir(path.c_str(), 0755);
    if (is_own_directory(path)) {
      fs::permissions(path, kPublicPermissions);
      return path;
    }
  }
  return make_error(ErrorCode::kIoError,
                    "cannot stage PostgreSQL: none of /var/tmp, /tmp and /dev/shm is writable and "
                    "allows executables");
}

/// Removes the caller's other staging directories whose installation has been deleted.
void remove_orphaned_directories(const fs::path& staging_directory) {
  std::error_code error;
  for (const fs::path& entry : fs::directory_iterator(staging_directory.parent_path(), error)) {
    if (entry.filename().string().starts_with(get_staging_name_prefix()) &&
        is_own_directory(entry) && fs::is_symlink(entry / kSourceLinkName, error) &&
        !fs::exists(entry / kSourceLinkName, error) && !error) {
      fs::remove_all(entry, error);
    }
  }
}

/// True for the libraries that pg_conversion refers to.
bool is_conversion_library(const std::string& name) {
  return (name.contains("_and_") && name.ends_with(".so") && !name.starts_with("lib")) ||
         name == "euc2004_sjis2004.so";
}

Result<fs::path> stage_postgres(const fs::path& source, const fs::path& extension) {
  // Installing or upgrading any library changes the modification time of lib.
  const uint64_t fingerprint = hash_bytes(
      source.string(), fs::last_write_time(source / kPrograms[0]).time_since_epoch().count() ^
                           fs::last_write_time(source / "lib").time_since_epoch().count());
  ASSIGN_OR_RETURN(const fs::path target, create_staging_directory(fingerprint));
  std::error_code error;
  fs::create_directory_symlink(source, target / kSourceLinkName, error);
  if (!error) remove_orphaned_directories(target);

  std::set<fs::path> files =
      find_shared_libraries(source, {source / kPrograms[0], source / kPrograms[1], extension});
  files.insert(kSupportFiles.begin(), kSupportFiles.end());
  for (const fs::path& library : fs::directory_iterator(source / "lib")) {
    if (is_conversion_library(library.filename())) files.insert("lib" / library.filename());
  }
  for (const char* directory : kSupportDirectories) {
    for (const auto& entry : fs::recursive_directory_iterator(source / directory)) {
      if (entry.is_regular_file()) files.insert(entry.path().lexically_relative(source));
    }
  }
  for (const fs::path& file : files) stage_file(source / file, target / file);

  create_public_directories(target / "bin");
  for (const char* program : kPrograms) {
    if (is_staged(source / program, target / program)) continue;
    std::string contents = read_whole_file(source / program);
    RETURN_IF_ERROR(replace_embedded_prefix(contents, target));
    write_public_file(target / program, contents);
  }
  return target;
}

/// Runs between fork and exec, so it calls only async-signal-safe functions.
[[noreturn]] void execute_in_child(const PostgresRuntime& runtime, const PostgresCommand& command,
                                   char* const* arguments, char* const* environment) {
  if (command.is_daemon) {
    setsid();
    if (const pid_t pid = fork(); pid != 0) _exit(pid < 0 ? 1 : 0);
  }
  dup2(open("/dev/null", O_RDONLY), STDIN_FILENO);
  dup2(open(command.log_file.c_str(), O_WRONLY | O_CREAT | O_APPEND, 0600), STDOUT_FILENO);
  dup2(STDOUT_FILENO, STDERR_FILENO);
  rlimit file_limit{};
  getrlimit(RLIMIT_NOFILE, &file_limit);
  for (rlim_t descriptor = 3; descriptor < std::min<rlim_t>(file_limit.rlim_cur, 65536);) {
    close(static_cast<int>(descriptor++));
  }
  // systemd-tmpfiles deletes old files below /var/tmp, except in a locked directory. The program
  // inherits the descriptor, and so the lock.
  flock(open(runtime.prefix.c_str(), O_RDONLY | O_DIRECTORY), LOCK_SH | LOCK_NB);
  // This lock shows in every namespace, and under every path, that the data directory is in use.
  flock(open(command.working_directory.c_str(), O_RDONLY | O_DIRECTORY), LOCK_SH);
  // A backend holds one socket per tablet server in addition to PostgreSQL's own files.
  file_limit.rlim_cur = file_limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &file_limit);
  sigset_t no_signals;
  sigemptyset(&no_signals);
  sigprocmask(SIG_SETMASK, &no_signals, nullptr);

  const std::optional<uid_t> user_id = command.user_id;
  if (chdir(command.working_directory.c_str()) == 0 &&
      (!user_id ||
       (setgroups(0, nullptr) == 0 && setgid(*user_id) == 0 && setuid(*user_id) == 0))) {
    // A program that was just staged is busy while another thread's child holds its descriptor.
    for (int attempt = 0; attempt < 100; ++attempt) {
      execve(arguments[0], arguments, environment);
      if (errno != ETXTBSY) break;
      usleep(10'000);
    }
  }
  constexpr std::string_view kMessage = "cannot switch user or execute the PostgreSQL program\n";
  std::ignore = write(STDERR_FILENO, kMessage.data(), kMessage.size());
  _exit(127);
}

std::vector<char*> make_pointer_array(std::vector<std::string>& strings) {
  std::vector<char*> pointers;
  for (std::string& string : strings) pointers.push_back(string.data());
  pointers.push_back(nullptr);
  return pointers;
}

fs::path find_installation() {
  return fs::read_symlink("/proc/self/exe").parent_path().parent_path();
}

}  // namespace

std::string quote_shell_argument(const std::string& text) {
  return fmt::format("'{}'", absl::StrReplaceAll(text, {{"'", "'\\''"}}));
}

fs::path find_postgres_prefix() {
  const fs::path installation = find_installation();
  return fs::exists(installation / kPrograms[0]) ? installation : NYALA_TOOLCHAIN_PREFIX;
}

std::string read_whole_file(const fs::path& path) {
  std::ostringstream contents;
  contents << std::ifstream(path, std::ios::binary).rdbuf();
  return std::move(contents).str();
}

Result<PostgresRuntime> prepare_postgres_runtime() {
  PostgresRuntime runtime{.prefix = find_postgres_prefix(),
                          .extension = find_installation() / "lib" / gateway_files::kExtension};
  for (const fs::path& file : {runtime.prefix / kPrograms[0], runtime.extension}) {
    if (!fs::exists(file)) {
      return make_error(ErrorCode::kNotFound,
                        "the SQL gateway requires {}; run `make build` or reinstall Nyala",
                        file.string());
    }
  }
  const std::string embedded_prefix =
      find_embedded_prefix(read_whole_file(runtime.prefix / kPrograms[1]));
  std::error_code error;
  if (geteuid() == 0 || !fs::equivalent(embedded_prefix, runtime.prefix, error)) {
    static std::mutex staging_mutex;
    const std::scoped_lock lock(staging_mutex);
    ASSIGN_OR_RETURN(runtime.prefix, stage_postgres(runtime.prefix, runtime.extension));
  }
  return runtime;
}

Result<void> run_postgres_command(const PostgresRuntime& runtime, const PostgresCommand& command) {
  std::vector<std::string> arguments = command.arguments;
  arguments[0] = runtime.prefix / "bin" / arguments[0];
  std::vector<std::string> environment = {"LD_LIBRARY_PATH=" + (runtime.prefix / "lib").string(),
                                          "PATH=/usr/bin:/bin", "TZ=UTC"};
#ifdef __SANITIZE_ADDRESS__
  // The runtime must load first, and must find __cxa_throw when it starts. PostgreSQL frees nothing
  // at exit, and measures its stack depth by the addresses of local variables. The first two
  // options are those of scripts/with-toolchain.
  environment.emplace_back("LD_PRELOAD=libasan.so.8 libstdc++.so.6");
  environment.emplace_back(
      "ASAN_OPTIONS=allow_user_poisoning=0:detect_container_overflow=0:"
      "detect_leaks=0:detect_stack_use_after_return=0");
#endif
  const std::vector<char*> argument_pointers = make_pointer_array(arguments);
  const std::vector<char*> environment_pointers = make_pointer_array(environment);

  const pid_t pid = fork();
  if (pid == 0)
    execute_in_child(runtime, command, argument_pointers.data(), environment_pointers.data());
  int status = -1;
  while (pid > 0 && waitpid(pid, &status, 0) < 0 && errno == EINTR) continue;
  if (status == 0) return {};
  return make_error(ErrorCode::kInternal, "{} failed with wait status {}", arguments[0], status);
}

}  // namespace nyala
