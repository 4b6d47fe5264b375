#include "master/catalog/producer_service.h"

#include "common/version_gate.h"
#include "master/catalog/removed_producers.h"
#include "master/membership/unlisted_tablets.h"
#include "protocol/removed_producer_methods.h"
#include "protocol/tserver_protocol.h"

namespace nyala {

ProducerService::ProducerService(LeaderGate& gate, CatalogReplica& replica,
                                 Coordinator& coordinator)
    : replica_(replica),
      coordinator_(coordinator),
      archive_repair_(coordinator.get_environment(), replica, coordinator) {
  gate.register_handler(kSaveRemovedProducersMethod, Admission::kLeader, *this,
                        &ProducerService::save_producers);
  gate.register_handler(kGetRemovedProducerMethod, Admission::kConfirmedLeader, *this,
                        &ProducerService::get_producer);
}

void ProducerService::save_producers(const pb::SaveRemovedProducersRequest& request,
                                     Reply<pb::SaveRemovedProducersResponse> reply) {
  auto on_saved = [this, table_id = TableId{request.table_id()},
                   tablet_id = TabletId{request.tablet_id()},
                   reply = std::move(reply)](const Result<void>& applied) {
    if (!applied) return reply(std::unexpected(applied.error()));
    if (!replica_.is_leader()) {
      return reply(make_error(ErrorCode::kNotLeader, "this master has stopped leading"));
    }
    pb::SaveRemovedProducersResponse response;
    const auto table = replica_.get_catalog().find_table(table_id, {});
    if (!table) {
      response.set_is_table_dropped(true);
    } else if (const auto* tablet = find_removed_tablet((*table)->removed_producers(), tablet_id)) {
      response.set_archive_count(tablet->server_ids_size());
    }
    reply(response);
  };
  if (request.producers().empty()) return on_saved({});
  pb::CatalogEntry entry;
  *entry.mutable_save_removed_producers() = request;
  replica_.propose_entry(entry, std::move(on_saved));
}

void ProducerService::get_producer(const pb::GetRemovedProducerRequest& request,
                                   Reply<pb::GetRemovedProducerResponse> reply) {
  // Only the adoption of a table's tablets records that its producers' records are lost.
  if (may_adopt_tablets(replica_.get_catalog(), coordinator_.get_view(), {request.table_id()})) {
    return reply(
        make_error(ErrorCode::kUnavailable,
                   "table {} may have tablets that the recovery of the masters has missed: "
                   "run `nyala recover`",
                   request.table_id()));
  }
  const ClusterView& view = coordinator_.get_view();
  pb::GetRemovedProducerResponse response =
      find_removed_producer(replica_.get_catalog(), request, view.get_timestamp());
  const auto& servers = replica_.get_catalog().get_servers();
  for (pb::RemovedTablet& tablet : *response.mutable_tablets()) {
    std::vector<Address> recent_addresses;
    for (const uint64_t server_id : tablet.server_ids()) {
      const auto server = servers.find({server_id});
      if (server == servers.end() || server->second.is_replaced()) continue;
      // A producer would otherwise time out on such a server for ever.
      if (!has_server_left(server->first, server->second, view, coordinator_.get_options())) {
        tablet.add_addresses(server->second.address());
      } else if (view.get_idle_duration(server->first) < kRetryWindow) {
        recent_addresses.push_back(server->second.address());
      }
    }
    // Those may only be restarting, and without an address the outcome is unknown.
    if (tablet.addresses().empty())
      tablet.mutable_addresses()->Add(recent_addresses.begin(), recent_addresses.end());
  }
  reply(response);
}

}  // namespace nyala
