#include "master/placement/command_dispatcher.h"

#include <algorithm>

#include "io/backoff.h"
#include "master/placement/timestamp_placement.h"
#include "protocol/heartbeat_methods.h"
#include "protocol/master_client.h"

namespace nyala {
namespace {

using namespace std::chrono_literals;

constexpr Duration kInitialRetryDelay = 200ms;
constexpr Duration kMaxRetryDelay = 2s;
constexpr Backoff<Duration> kRetryBackoff{kInitialRetryDelay, kMaxRetryDelay};
/// Nothing more is queued for a server that has not accepted this much.
constexpr size_t kMaxQueuedBytes = 8 << 20;

class RequestBuilder {
 public:
  void add_command(const PlannedCommand& planned) {
    pb::TabletCommand& command = *request_.add_commands() = planned.command;
    if (planned.table == nullptr) return;
    const auto [entry, is_new] = table_indexes_.try_emplace(planned.table, request_.tables_size());
    if (is_new) *request_.add_tables() = *planned.table;
    if (command.has_create_replica()) {
      command.mutable_create_replica()->set_table_index(entry->second);
    } else {
      command.mutable_alter_schema()->set_table_index(entry->second);
    }
  }

  std::string encode_request(ServerId server_id, const Catalog& catalog, Timestamp timestamp) {
    request_.set_server_id(server_id.value);
    request_.set_catalog_version(catalog.get_version());
    *request_.mutable_timestamp_route() = make_timestamp_route(catalog);
    request_.set_timestamp(timestamp.value);
    return request_.SerializeAsString();
  }

 private:
  pb::ExecuteCommandsRequest request_;
  absl::flat_hash_map<const pb::TableDefinition*, uint32_t> table_indexes_;
};

}  // namespace

CommandDispatcher::CommandDispatcher(Environment& environment, RelayFinder find_relays)
    : loop_(environment.get_loop()),
      rpc_client_(environment),
      command_counter_(get_counter(environment.get_metrics(), "nyala_master_commands_total",
                                   "Commands sent to tablet servers, including repetitions")) {
  rpc_client_.enable_relays(std::move(find_relays));
  rpc_client_.set_disconnect_callback([this](const Address& address, bool) {
    if (rpc_client_.is_relayed(address)) rerouted_addresses_.insert(address);
  });
}

void CommandDispatcher::reset_rerouted_deliveries(const Catalog& catalog) {
  if (rerouted_addresses_.empty()) return;
  absl::erase_if(deliveries_, [&](const auto& entry) {
    const auto server = catalog.get_servers().find(entry.second.server_id);
    return server != catalog.get_servers().end() &&
           rerouted_addresses_.contains(server->second.address());
  });
  rerouted_addresses_.clear();
}

void CommandDispatcher::dispatch_commands(const Catalog& catalog, Timestamp timestamp,
                                          std::span<const PlannedCommand> commands) {
  reset_rerouted_deliveries(catalog);
  const MonotonicTime now = loop_.get_monotonic_time();
  std::map<ServerId, RequestBuilder> requests;
  for (const PlannedCommand& planned : commands) {
    // The catalog version tells one schema change from the next.
    const uint64_t version = planned.command.has_alter_schema() ? catalog.get_version() : 0;
    const uint64_t key =
        hash_bytes(planned.command.SerializeAsString(), planned.server_id.value + version);
    Delivery& delivery = deliveries_[key];
    delivery.server_id = planned.server_id;
    delivery.is_needed = true;
    if (now < delivery.retry_time) continue;
    delivery.retry_delay = kRetryBackoff.get_next_delay(delivery.retry_delay);
    delivery.retry_time = now + delivery.retry_delay;
    requests[planned.server_id].add_command(planned);
    command_counter_.Increment();
  }
  for (auto& [server_id, request] : requests) {
    const Address& address = catalog.get_servers().at(server_id).address();
    if (rpc_client_.get_queued_bytes(address) > kMaxQueuedBytes) continue;
    rpc_client_.send_message(address, kExecuteCommandsMethod,
                             request.encode_request(server_id, catalog, timestamp));
  }
}

void CommandDispatcher::forget_finished_commands() {
  absl::erase_if(deliveries_,
                 [](auto& entry) { return !std::exchange(entry.second.is_needed, false); });
}

}  // namespace nyala
