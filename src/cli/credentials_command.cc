// nyala credentials create|issue
#include <sys/stat.h>

#include <CLI/CLI.hpp>
#include <filesystem>
#include <fstream>

#include "cli/commands.h"
#include "io/credentials.h"

namespace nyala {
namespace {

namespace fs = std::filesystem;

constexpr PeerRole kRoles[] = {PeerRole::kServer, PeerRole::kAdmin, PeerRole::kReadWrite,
                               PeerRole::kReadOnly};

struct CredentialsArguments {
  std::string directory;
  std::string output_directory;
  std::string role_name;
  std::vector<std::string> host_names;
};

Result<void> create_all_credentials(const CredentialsArguments& arguments) {
  umask(S_IRWXG | S_IRWXO);
  const fs::path directory = arguments.directory;
  RETURN_IF_ERROR(create_certificate_authority(directory / "authority"));
  for (const PeerRole role : kRoles) {
    RETURN_IF_ERROR(issue_credentials(directory / "authority", role, directory / format_as(role),
                                      arguments.host_names));
  }
  const fs::path password_path = directory / "http_password";
  if (!(std::ofstream(password_path) << generate_secret() << std::endl)) {
    return make_error(ErrorCode::kIoError, "cannot write {}", password_path.string());
  }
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
  if (std::error_code error; fs::exists(fs::path(arguments.output_directory) / "key.pem", error)) {
    return make_error(ErrorCode::kAlreadyExists,
                      "{} already holds credentials: choose another --output",
                      arguments.output_directory);
  }
  const PeerRole role = *std::ranges::find(kRoles, arguments.role_name,
                                           [](PeerRole known) { return format_as(known); });
  return issue_credentials(fs::path(arguments.directory) / "authority", role,
                           arguments.output_directory, arguments.host_names);
}

}  // namespace

void add_credentials_command(CLI::App& app) {
  CLI::App& credentials = *app.add_subcommand("credentials", "Create TLS credentials");
  credentials.require_subcommand(1);
  const auto arguments = std::make_shared<CredentialsArguments>();

  CLI::App& create = *credentials.add_subcommand(
      "create", "Create a certificate authority, and credentials for each role");
  create.add_option("directory", arguments->directory, "Created if absent")->required();
  set_command_action(create, [=] { return create_all_credentials(*arguments); });

  CLI::App& issue = *credentials.add_subcommand("issue", "Issue further credentials");
  issue.add_option("directory", arguments->directory, "A result of 'nyala credentials create'")
      ->check(CLI::ExistingDirectory)
      ->required();
  std::vector<std::string> role_names;
  for (const PeerRole role : kRoles) role_names.emplace_back(format_as(role));
  issue.add_option("--role", arguments->role_name)->check(CLI::IsMember(role_names))->required();
  issue.add_option("--output", arguments->output_directory, "Created if absent")->required();
  set_command_action(issue, [=] { return issue_more_credentials(*arguments); });

  for (CLI::App* command : {&create, &issue}) {
    command
        ->add_option("--hosts", arguments->host_names,
                     "Names or IP addresses for browsers and SQL drivers to verify, as A,B,...")
        ->delimiter(',')
        ->allow_extra_args(false);
  }
}

}  // namespace nyala
