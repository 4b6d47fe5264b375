// Finds PostgreSQL and the extension, and runs PostgreSQL's programs.
//
// PostgreSQL refuses to run as root, and an unprivileged user cannot reach files below a directory
// such as /root. So the programs, which are not secret, are staged in a public directory, and the
// data directory is entered before privileges are dropped and is then named kDataDirectoryAlias.
// No existing permission changes. See journal/design/gateway-process.md.
#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "common/result.h"

namespace nyala {

inline constexpr char kDataDirectoryAlias[] = "/proc/self/cwd";

struct PostgresRuntime {
  /// Contains bin/postgres, bin/initdb, lib and share.
  std::filesystem::path prefix;
  /// nyala.so. An unprivileged user may be unable to read it.
  std::filesystem::path extension;
};

/// Returns the directory that holds PostgreSQL's bin: the installation, or else the toolchain.
std::filesystem::path find_postgres_prefix();

/// Locates the files relative to the running executable, and stages PostgreSQL if the caller is
/// root or the installation has moved. Throws std::filesystem::filesystem_error.
Result<PostgresRuntime> prepare_postgres_runtime();

struct PostgresCommand {
  /// The first is the name of a program in bin.
  std::vector<std::string> arguments;
  std::filesystem::path working_directory;
  /// Standard output and standard error are appended to it.
  std::filesystem::path log_file;
  /// The user ID and group ID to switch to.
  std::optional<uid_t> user_id;
  /// Detaches the program and returns once it has been forked.
  bool is_daemon = false;
};

/// Runs the program in a clean environment. Fails if it exits with a status other than 0.
Result<void> run_postgres_command(const PostgresRuntime& runtime, const PostgresCommand& command);

std::string quote_shell_argument(const std::string& text);

/// Returns the contents, or an empty string if `path` cannot be read.
std::string read_whole_file(const std::filesystem::path& path);

}  // namespace nyala
