#include "support/harness/simulated_cluster.h"

#include <algorithm>

#include "common/check.h"
#include "server/identity/trust_disk.h"

namespace nyala {
namespace {

Address make_address(const std::string& host_name) { return host_name + ":7000"; }

}  // namespace

SimulatedNode::SimulatedNode(Simulation& simulation, std::string host_name,
                             StartFunction start_server)
    : machine_(simulation.get_machine(host_name)),
      host_name_(std::move(host_name)),
      start_server_(std::move(start_server)) {}

Address SimulatedNode::get_address() const { return make_address(host_name_); }

Result<void> SimulatedNode::start_server() {
  environment_ = &machine_.start_process([this] { server_.reset(); });
  Result<std::unique_ptr<Server>> server = start_server_(*environment_);
  if (!server) {
    machine_.kill_process();
    return std::unexpected(std::move(server).error());
  }
  server_ = *std::move(server);
  return {};
}

double SimulatedNode::get_metric(std::string_view name) const {
  if (!server_) return 0;
  for (const prometheus::MetricFamily& family : environment_->get_metrics().Collect()) {
    if (family.name != name) continue;
    const prometheus::ClientMetric& metric = family.metric.front();
    return family.type == prometheus::MetricType::Counter ? metric.counter.value
                                                          : metric.gauge.value;
  }
  return 0;
}

SimulatedCluster::SimulatedCluster(SimulatedClusterOptions options)
    : options_(std::move(options)),
      simulation_(Simulation::create_simulation(options_.simulation)) {
  for (size_t index = 0; index < options_.master_count; ++index) {
    const std::string host_name = fmt::format("master{}", index);
    master_addresses_.push_back(make_address(host_name));
    masters_.emplace_back(*simulation_, host_name, [this, host_name](Environment& environment) {
      return start_master_server(environment, make_server_options(host_name), options_.master);
    });
  }
  ProgramVersion master_program = get_build_version();
  master_program.supported_versions.newest = options_.cluster_version;
  for (SimulatedNode& master : masters_) {
    master.get_machine().install_program(master_program);
    check_ok(master.start_server());
  }
  while (tservers_.size() < options_.tserver_count) add_tserver();
}

ServerOptions SimulatedCluster::make_server_options(const std::string& host_name) {
  const auto open_boot_record = [this, host_name](ServerId server_id, const DiskState&) {
    auto& record = boot_records_[{server_id, host_name,
                                  simulation_->get_machine(host_name).get_reboot_count()}];
    if (!record) record = std::make_shared<BootRecord>();
    return record;
  };
  return {.data_directory = "/data",
          .listen_address = make_address(host_name),
          .master_addresses = master_addresses_,
          .trusts_disk_after_reboot = options_.trusts_disk_after_reboot,
          .replication = options_.replication,
          .open_boot_record = open_boot_record};
}

SimulatedNode& SimulatedCluster::add_tserver() {
  const std::string host_name = fmt::format("tserver{}", tservers_.size());
  const std::string rack =
      options_.rack_count == 0 ? "" : fmt::format("rack{}", tservers_.size() % options_.rack_count);
  SimulatedNode& node =
      tservers_.emplace_back(*simulation_, host_name, [=, this](Environment& environment) {
        ServerOptions options = make_server_options(host_name);
        options.rack = rack;
        options.replica_directories = options_.replica_directories;
        // After an error, the server starts without that disk.
        for (const std::string& path : options.replica_directories) {
          std::ignore = environment.get_file_system().create_directories(path);
        }
        return start_tablet_server(environment, std::move(options), options_.tserver);
      });
  check_ok(node.start_server());
  return node;
}

Environment& SimulatedCluster::create_client_environment(const std::string& host_name) {
  return simulation_->get_machine(host_name).start_process([] {});
}

std::vector<Address> SimulatedCluster::list_relay_addresses(const SimulatedNode& node) const {
  if (std::ranges::contains(master_addresses_, node.get_address())) return master_addresses_;
  std::vector<Address> addresses;
  for (const SimulatedNode& tserver : tservers_) addresses.push_back(tserver.get_address());
  return addresses;
}

size_t SimulatedCluster::trust_disk(Environment& environment, const SimulatedNode& node) const {
  const auto response =
      run_trust_request(environment, node.get_address(), list_relay_addresses(node), true);
  return response ? response->tablet_ids_size() : 0;
}

bool SimulatedCluster::awaits_only_down_servers(Environment& environment,
                                                const SimulatedNode& node) const {
  const auto response =
      run_trust_request(environment, node.get_address(), list_relay_addresses(node), false);
  return response && response->awaits_only_down_servers();
}

bool SimulatedCluster::wait_until_ready() {
  const auto is_ready = [](const SimulatedNode& node) {
    return node.get_server() == nullptr || node.get_server()->is_ready();
  };
  return simulation_->run_until(
      [&] {
        return std::ranges::all_of(masters_, is_ready) && std::ranges::all_of(tservers_, is_ready);
      },
      std::chrono::minutes(1));
}

}  // namespace nyala
