#include "simulation/client_host.h"

#include "common/check.h"

namespace nyala::simulation {

using namespace std::chrono_literals;

ClientHost::ClientHost(Workload& workload, std::string host_name, ClientOptions options,
                       bool is_gateway)
    : workload_(workload),
      host_name_(std::move(host_name)),
      options_(std::move(options)),
      is_gateway_(is_gateway),
      machine_(workload.simulation.get_machine(host_name_)),
      producer_log_{.client_id = {hash_bytes(host_name_)}} {
  if (hash_bytes(host_name_, workload.scenario.simulation.seed) % 3 == 0) {
    options_.shared_client = {
        host_name_ + ":1", host_name_ + ":2", {host_name_ + ":3", host_name_ + ":4"}};
  }
}

void ClientHost::start_process() {
  Environment& environment = machine_.start_process([this] {
    cached_route_reader_.reset();
    query_runner_.reset();
    loader_.reset();
    versioned_writer_.reset();
    change_follower_.reset();
    order_prober_.reset();
    lookup_reader_.reset();
    ledger_clients_.clear();
    dashboard_reader_.reset();
    readers_.clear();
    writers_.clear();
    process_.reset();
    shared_clients_.clear();
  });
  process_.emplace(workload_, environment, options_);
  if (options_.shared_client) {
    start_shared_clients(environment);
    schedule_restart();
  }
  if (workload_.scenario.has_schema_changes || is_gateway_) refresh_table();
  if (is_gateway_) {
    cached_route_reader_.emplace(*process_, options_);
    return;
  }
  writers_.emplace_back(*process_, nullptr);
  writers_.emplace_back(*process_, &producer_log_);
  readers_.emplace_back(*process_);
  readers_.emplace_back(*process_);
  if (hash_bytes(host_name_, workload_.scenario.simulation.seed + 2) % 3 == 0)
    dashboard_reader_.emplace(*process_);
  lookup_reader_.emplace(*process_);
  order_prober_.emplace(*process_, options_);
  if (hash_bytes(host_name_, workload_.scenario.simulation.seed + 1) % 2 == 0)
    change_follower_.emplace(*process_, host_name_, table_copy_);
  if (workload_.versioned_table.table) versioned_writer_.emplace(*process_);
  if (workload_.loaded_table.table) loader_.emplace(*process_, options_);
  if (!workload_.query_tables.empty()) query_runner_.emplace(*process_);
  if (!workload_.ledger.is_enabled) return;
  ledger_clients_.emplace_back(*process_, options_);
  ledger_clients_.emplace_back(*process_, options_);
}

void ClientHost::start_shared_clients(Environment& environment) {
  shared_clients_.clear();
  std::vector<Address> addresses{options_.shared_client->call_address,
                                 options_.shared_client->stream_address};
  addresses.append_range(options_.shared_client->scan_addresses);
  for (const Address& address : addresses) {
    check_ok(shared_clients_.emplace_back(environment, options_).start_listening(address));
  }
}

void ClientHost::schedule_restart() {
  process_->schedule_task(5s * workload_.scenario.time_scale, [this] {
    if (workload_.is_stopped) return;
    if (workload_.has_had_failure) {
      start_shared_clients(process_->environment);
      workload_.record_failure();
      ++workload_.statistics["fault.shared_client_restart"];
    }
    schedule_restart();
  });
}

void ClientHost::refresh_table() {
  process_->schedule_task(1500ms * workload_.scenario.time_scale, [this] {
    if (workload_.is_stopped) return;
    process_->client.open_table(process_->table->id, [this](const Result<TableHandle>& table) {
      if (table) {
        process_->table = *table;
      } else {
        workload_.check_error("open_table", table.error());
      }
      refresh_table();
    });
  });
}

}  // namespace nyala::simulation
