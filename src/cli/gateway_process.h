// Starts and stops a gateway: a PostgreSQL server that has loaded the nyala extension.
#pragma once

#include <sys/types.h>

#include <chrono>
#include <cstdint>
#include <filesystem>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "common/result.h"

namespace nyala {

struct GatewayOptions {
  /// Created if absent. Holds gateway.log and nothing that the masters cannot restore, apart from
  /// the operator's optional custom.conf and tls/{certificate,key}.pem.
  std::filesystem::path directory;
  /// Any address other than loopback requires `credentials_directory` or `is_insecure`.
  std::string listen_host = "127.0.0.1";
  uint16_t port = 5432;
  /// Each is host:port.
  std::vector<std::string> master_addresses;
  /// Administrator credentials (ca.pem, certificate.pem, key.pem), or empty.
  std::filesystem::path credentials_directory;
  /// Holds the superuser's password. Generated with mode 0600 if absent. The gateways of one
  /// cluster share it, so it must lie outside `directory`.
  std::filesystem::path password_file;
  bool is_insecure = false;
  /// Serves advisory locks and notifications. At most one gateway of a cluster may be primary.
  bool is_primary = false;
  /// The host:port of /health and /metrics, or empty. See HttpEndpointOptions.
  std::string http_address;
  std::filesystem::path http_password_file;
};

/// Starts the gateway as a daemon unless it is running, and returns its process ID once it accepts
/// connections and has applied the masters' DDL log. The masters may start concurrently. When
/// called as root, the gateway runs as an unprivileged user. Safe to call from several threads.
Result<pid_t> start_gateway(const GatewayOptions& options);

/// Fails if the gateway is running with other options, which start_gateway would not apply.
Result<void> check_gateway_options(const GatewayOptions& options);

/// Returns the process ID of the gateway in `directory`, or nothing if it is not running.
std::optional<pid_t> find_gateway_pid(const std::filesystem::path& directory);

/// Stops the gateway in `directory`, and any backend that outlived it. Does nothing if none runs.
Result<void> stop_gateway(const std::filesystem::path& directory);
/// The same, but first lets its statements and transactions end, for up to `timeout`.
Result<void> drain_gateway(const std::filesystem::path& directory, std::chrono::seconds timeout);

/// Returns the superuser's connection URI, which lists every gateway. Requires at least one.
Result<std::string> get_gateway_dsn(std::span<const GatewayOptions> gateways);
/// Returns a shell command that runs psql as the superuser. Requires at least one gateway.
std::string make_psql_command(std::span<const GatewayOptions> gateways);

/// Percent-encodes every byte but letters and digits.
std::string encode_uri_component(std::string_view text);

}  // namespace nyala
