#include "cli/cluster_layout.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>

#include "cli/port_allocator.h"
#include "common/process/machine_resources.h"
#include "io/environment.h"
#include "io/security/credentials.h"

namespace nyala {

NLOHMANN_JSON_SERIALIZE_ENUM(NodeRole, {{NodeRole::kMaster, "master"},
                                        {NodeRole::kTabletServer, "tserver"},
                                        {NodeRole::kGateway, "gateway"}})
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(NodeLayout, name, role, port, http_port)

namespace {

namespace fs = std::filesystem;

constexpr int kLayoutFormatVersion = 1;
constexpr char kLayoutFileName[] = "cluster.json";
constexpr size_t kDefaultReplicationFactor = 3;
/// The rest is left to the gateways, the clients and the page cache.
constexpr double kTabletServerMemoryShare = 0.6;

struct RoleLimits {
  NodeRole role;
  std::string_view flag;
  std::optional<size_t> LocalClusterOptions::* count;
  size_t default_count;
  size_t min_count;
  size_t max_count;
};

constexpr RoleLimits kRoleLimits[] = {
    {NodeRole::kMaster, "--masters", &LocalClusterOptions::master_count, 3, 1, 7},
    {NodeRole::kTabletServer, "--tservers", &LocalClusterOptions::tablet_server_count, 3, 1, 1000},
    {NodeRole::kGateway, "--gateways", &LocalClusterOptions::gateway_count, 1, 0, 64}};

fs::path make_absolute_path(const std::string& directory) {
  std::error_code error;
  return fs::weakly_canonical(fs::absolute(directory, error), error);
}

fs::path get_own_program_path() {
  std::error_code error;
  return fs::read_symlink("/proc/self/exe", error).replace_filename("nyala");
}

/// Appends a flag unless `overrides` has it: the servers reject a repeated flag.
void add_default_flag(std::vector<std::string>& arguments,
                      const std::vector<std::string>& overrides, const std::string& flag,
                      const auto& value) {
  if (std::ranges::none_of(overrides, [&](const auto& given) { return given.starts_with(flag); })) {
    arguments.insert(arguments.end(), {flag, fmt::to_string(value)});
  }
}

}  // namespace

std::string_view format_as(NodeRole role) {
  constexpr std::string_view kNames[] = {"master", "tserver", "gateway"};
  return kNames[std::to_underlying(role)];
}

std::string NodeLayout::get_address() const {
  return fmt::format("127.0.0.1:{}", proxy_port != 0 ? proxy_port : port);
}

std::string NodeLayout::get_http_address() const {
  return http_port == 0 ? "" : fmt::format("127.0.0.1:{}", http_port);
}

Result<ClusterLayout> ClusterLayout::load_layout(const std::string& directory) {
  ClusterLayout layout;
  layout.directory_ = make_absolute_path(directory);
  const fs::path path = layout.directory_ / kLayoutFileName;
  std::ifstream file(path);
  if (!file && errno != ENOENT) {
    return make_error(ErrorCode::kIoError, "cannot read {}: {}", path.string(),
                      std::strerror(errno));
  }
  if (!file) {
    return make_error(ErrorCode::kNotFound,
                      "{} holds no cluster: create one with `nyala cluster start --dir {}`",
                      directory, directory);
  }
  try {
    const nlohmann::json json = nlohmann::json::parse(file);
    if (const int version = json.at("format_version"); version > kLayoutFormatVersion) {
      return make_error(ErrorCode::kUnsupported,
                        "{} has format_version={} and this program reads up to {}: upgrade Nyala",
                        path.string(), version, kLayoutFormatVersion);
    }
    json.at("nodes").get_to(layout.nodes_);
    json.at("base_port").get_to(layout.base_port_);
    json.at("memory_limit_bytes").get_to(layout.memory_limit_bytes_);
    json.at("master_flags").get_to(layout.master_flags_);
    json.at("tserver_flags").get_to(layout.tablet_server_flags_);
    layout.rack_count_ = json.value("rack_count", size_t{0});
    layout.program_directory_ = json.value("program_directory", "");
    if (json.contains("proxy")) {
      layout.round_trip_ms_ = json["proxy"].at("round_trip_ms").get<double>();
      for (NodeLayout& node : layout.nodes_)
        node.proxy_port = json["proxy"].at("ports").value(node.name, uint16_t{0});
    }
  } catch (const nlohmann::json::exception& exception) {
    return make_error(ErrorCode::kCorruption, "cannot parse {}: {}", path.string(),
                      exception.what());
  }
  if (layout.list_nodes(NodeRole::kMaster).empty()) {
    return make_error(ErrorCode::kCorruption, "{} lists no master", path.string());
  }
  return layout;
}

Result<ClusterLayout> ClusterLayout::prepare_layout(const LocalClusterOptions& options) {
  Result<ClusterLayout> layout = load_layout(options.directory);
  if (!layout) {
    if (layout.error().code != ErrorCode::kNotFound) return layout;
    layout = ClusterLayout();
    layout->directory_ = make_absolute_path(options.directory);
    layout->base_port_ = options.base_port.value_or(0);
    // An existing one could be a user's, and the servers delete files in theirs.
    for (const char* name : {"credentials", "master-0", "tserver-0", "gateway-0"}) {
      if (std::error_code error; !fs::exists(layout->directory_ / name, error)) continue;
      return make_error(ErrorCode::kAlreadyExists,
                        "{} contains {} but no {}: choose another directory", options.directory,
                        name, kLayoutFileName);
    }
  }
  RETURN_IF_ERROR(layout->apply_options(options));
  RETURN_IF_ERROR(layout->assign_ports());
  RETURN_IF_ERROR(layout->save_layout());
  RETURN_IF_ERROR(layout->create_files());
  return layout;
}

Result<void> ClusterLayout::apply_options(const LocalClusterOptions& options) {
  if (options.base_port.value_or(base_port_) != base_port_) {
    return make_error(ErrorCode::kInvalidArgument,
                      "the ports of an existing cluster cannot change: omit --base-port");
  }
  memory_limit_bytes_ = options.memory_limit_bytes.value_or(memory_limit_bytes_);
  if ((options.memory_limit_bytes || memory_limit_bytes_ != 0) &&
      memory_limit_bytes_ < kMinServerMemoryBytes) {
    return make_error(ErrorCode::kInvalidArgument, "--memory-limit must be at least {} MiB",
                      kMinServerMemoryBytes >> 20);
  }
  master_flags_ = options.master_flags.value_or(master_flags_);
  tablet_server_flags_ = options.tablet_server_flags.value_or(tablet_server_flags_);
  rack_count_ = options.rack_count.value_or(rack_count_);
  if (options.program_directory)
    program_directory_ = make_absolute_path(*options.program_directory);
  const bool is_new = nodes_.empty();
  if (options.round_trip_ms) {
    if (!is_new && !round_trip_ms_) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the cluster was created without a network delay: omit --round-trip-ms");
    }
    round_trip_ms_ = options.round_trip_ms;
  }
  for (const RoleLimits& limits : kRoleLimits) {
    const size_t old_count = list_nodes(limits.role).size();
    const size_t count =
        (options.*limits.count).value_or(is_new ? limits.default_count : old_count);
    if (count < limits.min_count || count > limits.max_count) {
      return make_error(ErrorCode::kInvalidArgument, "{} must be between {} and {}, not {}",
                        limits.flag, limits.min_count, limits.max_count, count);
    }
    if (count < old_count) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the cluster has {} {} nodes and cannot shrink to {}: omit {}", old_count,
                        limits.role, count, limits.flag);
    }
    for (size_t index = old_count; index < count; ++index) {
      nodes_.push_back({fmt::format("{}-{}", limits.role, index), limits.role});
    }
  }
  std::ranges::stable_sort(nodes_, {}, &NodeLayout::role);
  return {};
}

Result<void> ClusterLayout::assign_ports() {
  std::vector<uint16_t*> unassigned;
  size_t next_port = base_port_;
  // Gateways come first, so that the SQL port is the base port.
  for (const NodeRole role : {NodeRole::kGateway, NodeRole::kMaster, NodeRole::kTabletServer}) {
    for (NodeLayout& node : nodes_) {
      next_port =
          std::max<size_t>({next_port, node.port + 1U, node.http_port + 1U, node.proxy_port + 1U});
      if (node.role != role || node.port != 0) continue;
      unassigned.push_back(&node.port);
      if (role != NodeRole::kGateway) unassigned.push_back(&node.http_port);
      if (role == NodeRole::kTabletServer && round_trip_ms_) unassigned.push_back(&node.proxy_port);
    }
  }
  if (unassigned.empty()) return {};
  if (base_port_ == 0) {
    ASSIGN_OR_RETURN(const auto ports, reserve_free_ports(directory_, unassigned.size()));
    for (const auto& [target, port] : std::views::zip(unassigned, ports)) *target = port;
    return {};
  }
  const size_t last_port = next_port + unassigned.size() - 1;
  for (size_t port = next_port; port <= last_port; ++port) {
    if (port > UINT16_MAX || !is_port_free(port)) {
      return make_error(ErrorCode::kInvalidArgument,
                        "the cluster needs ports {} to {}, and {} is not available: choose another "
                        "--base-port, or omit it",
                        next_port, last_port, port);
    }
    *unassigned[port - next_port] = port;
  }
  return {};
}

Result<void> ClusterLayout::save_layout() const {
  nlohmann::ordered_json json = {{"format_version", kLayoutFormatVersion},
                                 {"master_addresses", get_endpoint().master_addresses},
                                 {"base_port", base_port_},
                                 {"memory_limit_bytes", memory_limit_bytes_},
                                 {"master_flags", master_flags_},
                                 {"tserver_flags", tablet_server_flags_},
                                 {"rack_count", rack_count_},
                                 {"program_directory", program_directory_},
                                 {"nodes", nlohmann::json(nodes_)}};
  if (round_trip_ms_) {
    json["proxy"]["round_trip_ms"] = *round_trip_ms_;
    for (const NodeLayout& node : list_nodes(NodeRole::kTabletServer))
      json["proxy"]["ports"][node.name] = node.proxy_port;
  }
  ASSIGN_OR_RETURN(const auto environment, create_real_environment({}));
  FileSystem& file_system = environment->get_file_system();
  RETURN_IF_ERROR(file_system.create_directories(directory_));  // Syncs the parent.
  const std::string path = directory_ / kLayoutFileName;
  ASSIGN_OR_RETURN(const auto file, file_system.open_file(path + ".new", OpenMode::kCreate));
  RETURN_IF_ERROR(file->write_bytes(0, json.dump(2) + "\n"));
  RETURN_IF_ERROR(file->sync_data());
  RETURN_IF_ERROR(file_system.rename_file(path + ".new", path));
  return file_system.sync_directory(directory_);
}

Result<void> ClusterLayout::create_files() const {
  std::error_code error;
  for (const char* name : {"credentials", "logs", "run"}) {
    if (fs::create_directory(directory_ / name, error)) {
      fs::permissions(directory_ / name, fs::perms::owner_all, error);
    }
    if (error) {
      return make_error(ErrorCode::kIoError, "cannot create {}: {}", (directory_ / name).string(),
                        error.message());
    }
  }
  const fs::path credentials = directory_ / "credentials";
  const std::string authority = credentials / "authority";
  if (!fs::exists(credentials / "authority" / "ca.pem", error)) {
    RETURN_IF_ERROR(create_certificate_authority(authority));
  }
  for (const PeerRole role : {PeerRole::kServer, PeerRole::kAdmin}) {
    const fs::path output_directory = credentials / format_as(role);
    if (fs::exists(output_directory / "certificate.pem", error)) continue;
    std::vector<std::string> host_names;
    if (may_serve(role)) host_names = {"localhost", "127.0.0.1"};
    RETURN_IF_ERROR(issue_credentials(authority, role, output_directory, host_names));
  }
  if (fs::file_size(get_http_password_path(), error) > 0 && !error) return {};
  return write_password_file(get_http_password_path());
}

std::vector<NodeLayout> ClusterLayout::list_nodes(NodeRole role) const {
  return nodes_ | std::views::filter([&](const NodeLayout& node) { return node.role == role; }) |
         std::ranges::to<std::vector>();
}

Result<NodeLayout> ClusterLayout::find_node(const std::string& name) const {
  const auto node = std::ranges::find(nodes_, name, &NodeLayout::name);
  if (node != nodes_.end()) return *node;
  return make_error(ErrorCode::kNotFound, "the cluster has no node named {}; its nodes are {}",
                    name, fmt::join(nodes_ | std::views::transform(&NodeLayout::name), ", "));
}

ClusterEndpoint ClusterLayout::get_endpoint() const {
  ClusterEndpoint endpoint{.credentials_directory = directory_ / "credentials" / "admin"};
  for (const NodeLayout& node : list_nodes(NodeRole::kMaster)) {
    endpoint.master_addresses.push_back(node.get_address());
  }
  return endpoint;
}

size_t ClusterLayout::get_replication_factor() const {
  return std::min(list_nodes(NodeRole::kTabletServer).size(), kDefaultReplicationFactor);
}

fs::path ClusterLayout::get_http_password_path() const {
  return directory_ / "credentials" / "http_password";
}

fs::path ClusterLayout::get_log_path(const NodeLayout& node) const {
  return node.role == NodeRole::kGateway ? directory_ / node.name / "gateway.log"
                                         : directory_ / "logs" / (node.name + ".log");
}

fs::path ClusterLayout::get_pid_path(const NodeLayout& node) const {
  return directory_ / "run" / (node.name + ".pid");
}

std::vector<std::string> ClusterLayout::make_command_line(const NodeLayout& node) const {
  const fs::path program_directory = program_directory_.empty()
                                         ? get_own_program_path().parent_path()
                                         : fs::path(program_directory_);
  std::vector<std::string> arguments = {
      program_directory / fmt::format("nyala-{}", node.role),
      "--data-directory=" + (directory_ / node.name).string(),
      fmt::format("--listen=127.0.0.1:{}", node.port),
      "--http=" + node.get_http_address(),
      fmt::format("--masters={}", fmt::join(get_endpoint().master_addresses, ",")),
      "--credentials=" + (directory_ / "credentials" / "server").string()};
  const bool is_master = node.role == NodeRole::kMaster;
  const std::vector<std::string>& flags = is_master ? master_flags_ : tablet_server_flags_;
  const size_t server_count = list_nodes(NodeRole::kTabletServer).size();
  add_default_flag(arguments, flags, "--http-password-file", get_http_password_path().string());
  if (is_master) {
    add_default_flag(arguments, flags, "--threads", 2);
    add_default_flag(arguments, flags, "--replication-factor", get_replication_factor());
  } else {
    const auto memory_share_bytes =
        static_cast<uint64_t>(kTabletServerMemoryShare *
                              static_cast<double>(get_available_memory_bytes() / server_count));
    add_default_flag(arguments, flags, "--threads",
                     std::max<size_t>(2, (get_available_cpu_count() - 1) / server_count + 1));
    add_default_flag(arguments, flags, "--memory-limit",
                     memory_limit_bytes_ != 0
                         ? memory_limit_bytes_
                         : std::max(kMinServerMemoryBytes, memory_share_bytes));
    if (rack_count_ != 0)
      add_default_flag(arguments, flags, "--rack", fmt::format("rack-{}", get_rack_index(node)));
    if (node.proxy_port != 0) add_default_flag(arguments, flags, "--advertise", node.get_address());
  }
  arguments.append_range(flags);
  return arguments;
}

size_t ClusterLayout::get_rack_index(const NodeLayout& node) const {
  if (rack_count_ == 0 || node.role != NodeRole::kTabletServer) return 0;
  const std::vector<NodeLayout> servers = list_nodes(NodeRole::kTabletServer);
  return (std::ranges::find(servers, node.name, &NodeLayout::name) - servers.begin()) % rack_count_;
}

std::vector<std::string> ClusterLayout::make_proxy_command_line() const {
  if (!round_trip_ms_) return {};
  std::vector<std::string> arguments = {get_own_program_path(), "cluster", "run-proxy",
                                        fmt::format("--round-trip-ms={}", *round_trip_ms_)};
  for (const NodeLayout& node : list_nodes(NodeRole::kTabletServer))
    arguments.push_back(fmt::format("--route={}:{}", node.proxy_port, node.port));
  return arguments;
}

GatewayOptions ClusterLayout::make_gateway_options(const NodeLayout& node) const {
  ClusterEndpoint endpoint = get_endpoint();
  return {.directory = directory_ / node.name,
          .port = node.port,
          .master_addresses = std::move(endpoint.master_addresses),
          .credentials_directory = endpoint.credentials_directory,
          .password_file = directory_ / "credentials" / "gateway_password",
          .is_primary = node.name == list_nodes(NodeRole::kGateway).front().name};
}

}  // namespace nyala
