// nyala credentials create|issue|revoke
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <filesystem>

#include "cli/commands.h"
#include "cli/directory_lock.h"
#include "io/security/credentials.h"
#include "server/process/path_option.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;

constexpr PeerRole kRoles[] = {PeerRole::kServer, PeerRole::kAdmin, PeerRole::kReadWrite,
                               PeerRole::kReadOnly};

struct CredentialsArguments {
  std::string directory;
  std::string output_directory;
  std::string certificate_path;
  std::string resource_group;
  std::string role_name;
  std::vector<std::string> host_names;
};

Result<void> create_all_credentials(const CredentialsArguments& arguments) {
  umask(S_IRWXG | S_IRWXO);
  const fs::path directory = arguments.directory;
  std::error_code error;
  fs::create_directories(directory, error);  // If this fails, so does the lock.
  ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::acquire_lock(arguments.directory));
  // The manual has the authority kept elsewhere, so its absence does not show an unused directory.
  std::vector<fs::path> secret_paths{directory / "authority/ca-key.pem",
                                     directory / "http_password"};
  for (const PeerRole role : kRoles)
    secret_paths.push_back(directory / format_as(role) / "key.pem");
  for (const fs::path& path : secret_paths) {
    if (!fs::exists(path, error)) continue;
    return make_error(ErrorCode::kAlreadyExists,
                      "{} already holds credentials, such as {}: choose another directory",
                      directory.string(), path.string());
  }
  RETURN_IF_ERROR(create_certificate_authority(directory / "authority"));
  for (const PeerRole role : kRoles) {
    RETURN_IF_ERROR(
        issue_credentials(directory / "authority", role, directory / format_as(role),
                          may_serve(role) ? arguments.host_names : std::vector<std::string>()));
  }
  RETURN_IF_ERROR(write_password_file(directory / "http_password"));
  fmt::println(
      "Created in {}:\n"
      "  authority/     issues credentials; keep it off the servers\n"
      "  server/        for --credentials of nyala-master and nyala-tserver\n"
      "  admin/         for gateways, and for clients that change tables or administer\n"
      "  read-write/    for clients that write\n"
      "  read-only/     for clients that only read\n"
      "  http_password  for --http-password-file",
      directory.string());
  return {};
}

Result<void> issue_more_credentials(const CredentialsArguments& arguments) {
  ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::acquire_lock(arguments.directory));
  if (std::error_code error; fs::exists(fs::path(arguments.output_directory) / "key.pem", error)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} already holds credentials: choose another --output",
                      arguments.output_directory);
  }
  const PeerRole role = *std::ranges::find(kRoles, arguments.role_name,
                                           [](PeerRole known) { return format_as(known); });
  return issue_credentials(fs::path(arguments.directory) / "authority", role,
                           arguments.output_directory, arguments.host_names,
                           arguments.resource_group);
}

Result<void> revoke_credentials(const CredentialsArguments& arguments) {
  const fs::path directory = arguments.directory;
  ASSIGN_OR_RETURN(const DirectoryLock lock, DirectoryLock::acquire_lock(arguments.directory));
  RETURN_IF_ERROR(revoke_certificate(directory / "authority", arguments.certificate_path));
  for (const PeerRole role : kRoles) {
    if (std::error_code error; fs::exists(directory / format_as(role), error))
      RETURN_IF_ERROR(copy_revocation_file(directory / "authority", directory / format_as(role)));
  }
  fmt::println(
      "Updated {}.\nIt takes effect once every server has a copy in its --credentials directory "
      "and has restarted.",
      (directory / "authority" / kRevocationFileName).string());
  return {};
}

}  // namespace

void add_credentials_command(CLI::App& app) {
  CLI::App& credentials = *app.add_subcommand("credentials", "Create and revoke TLS credentials");
  credentials.require_subcommand(1);
  const auto arguments = std::make_shared<CredentialsArguments>();

  CLI::App& create = *credentials.add_subcommand(
      "create", "Create a certificate authority, and credentials for each role");
  add_path_option(create, "directory", arguments->directory, "Created if absent")->required();
  set_command_action(create, [=] { return create_all_credentials(*arguments); });

  CLI::App& issue = *credentials.add_subcommand("issue", "Issue further credentials");
  CLI::App& revoke = *credentials.add_subcommand("revoke", "Make servers refuse a certificate");
  for (CLI::App* command : {&issue, &revoke}) {
    add_path_option(*command, "directory", arguments->directory,
                    "A result of 'nyala credentials create'")
        ->check(CLI::ExistingDirectory)
        ->required();
  }
  add_path_option(revoke, "certificate", arguments->certificate_path,
                  "Its certificate.pem, or the copy in DIRECTORY/authority/issued")
      ->check(CLI::ExistingFile)
      ->required();
  set_command_action(revoke, [=] { return revoke_credentials(*arguments); });

  std::vector<std::string> role_names;
  for (const PeerRole role : kRoles) role_names.emplace_back(format_as(role));
  issue.add_option("--role", arguments->role_name)->check(CLI::IsMember(role_names))->required();
  issue.add_option("--resource-group", arguments->resource_group,
                   "The group whose limits apply to the holder's reads");
  add_path_option(issue, "--output", arguments->output_directory, "Created if absent")->required();
  set_command_action(issue, [=] { return issue_more_credentials(*arguments); });

  for (CLI::App* command : {&create, &issue}) {
    command
        ->add_option("--hosts", arguments->host_names,
                     "Names or IP addresses of the servers and gateways, for browsers and SQL "
                     "drivers to verify, as A,B,...")
        ->delimiter(',')
        ->allow_extra_args(false);
  }
}

}  // namespace nyala
