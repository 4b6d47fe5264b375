#include "master/placement/archive_repair.h"

#include <algorithm>

#include "protocol/archive_protocol.h"

namespace nyala {
namespace {

constexpr Duration kTickInterval = std::chrono::seconds(1);
/// A longer copy continues, and a later call finds it complete.
constexpr Duration kCopyTimeout = std::chrono::seconds(20);
constexpr size_t kMaxRunningCount = 8;

}  // namespace

bool has_server_left(ServerId server_id, const pb::ServerRecord& server, const ClusterView& view,
                     const MasterOptions& options) {
  const Duration max_idle_duration = server.mode() == pb::SERVER_MODE_DECOMMISSIONING
                                         ? options.liveness_timeout
                                         : options.repair_grace_period;
  return server.is_replaced() || (!view.is_server_live(server_id) &&
                                  view.get_idle_duration(server_id) >= max_idle_duration);
}

std::vector<ArchiveCopy> plan_archive_copies(const Catalog& catalog, const ClusterView& view,
                                             const MasterOptions& options) {
  std::set<uint64_t> staying_ids;
  std::vector<uint64_t> target_ids;
  for (const auto& [server_id, server] : catalog.get_servers()) {
    if (server.mode() == pb::SERVER_MODE_DECOMMISSIONING ||
        has_server_left(server_id, server, view, options)) {
      continue;
    }
    staying_ids.insert(server_id.value);
    if (view.is_server_live(server_id) && !view.get_server(server_id).rejects_replicas) {
      target_ids.push_back(server_id.value);
    }
  }
  std::vector<ArchiveCopy> copies;
  if (staying_ids.size() == catalog.get_servers().size()) return copies;
  for (const auto& [table_id, table] : catalog.get_tables()) {
    const int majority = static_cast<int>(table.definition().replication_factor() / 2 + 1);
    for (const pb::RemovedTablet& tablet : table.removed_producers().tablets()) {
      const auto& holder_ids = tablet.server_ids();
      if (std::ranges::count_if(holder_ids, [&](uint64_t id) {
            return staying_ids.contains(id);
          }) >= std::min(majority, holder_ids.size())) {
        continue;
      }
      ArchiveCopy copy;
      for (const uint64_t id : holder_ids) {
        const auto server = catalog.get_servers().find({id});
        if (server != catalog.get_servers().end() && view.is_server_live({id})) {
          copy.source_addresses.push_back(server->second.address());
        }
      }
      if (copy.source_addresses.empty()) continue;
      std::vector<uint64_t> free_ids = target_ids;
      std::erase_if(free_ids, [&](uint64_t id) { return std::ranges::contains(holder_ids, id); });
      if (free_ids.empty()) continue;
      copy.registration.set_server_id(free_ids[tablet.tablet_id() % free_ids.size()]);
      copy.registration.set_table_id(table_id.value);
      copy.registration.set_tablet_id(tablet.tablet_id());
      copy.registration.set_bucket(tablet.bucket());
      copy.registration.set_subbucket(tablet.subbucket());
      *copy.registration.mutable_range() = tablet.range();
      copy.registration.set_timestamp(tablet.timestamp());
      copies.push_back(std::move(copy));
    }
  }
  return copies;
}

ArchiveRepair::ArchiveRepair(Environment& environment, CatalogReplica& replica,
                             Coordinator& coordinator)
    : loop_(environment.get_loop()),
      replica_(replica),
      coordinator_(coordinator),
      rpc_client_(environment) {
  rpc_client_.enable_relays(std::bind_front(&Coordinator::list_peer_addresses, &coordinator));
  loop_.start_timer(kTickInterval, [this] { handle_tick(); });
}

void ArchiveRepair::handle_tick() {
  loop_.start_timer(kTickInterval, [this] { handle_tick(); });
  if (!replica_.is_leader() || running_count_ > 0) return;
  planned_copies_ = plan_archive_copies(replica_.get_catalog(), coordinator_.get_view(),
                                        coordinator_.get_options());
  start_copies();
}

void ArchiveRepair::start_copies() {
  if (!replica_.is_leader()) return;
  const auto finish_copy = [this](const Result<void>&) {
    --running_count_;
    start_copies();
  };
  for (; running_count_ < kMaxRunningCount && !planned_copies_.empty();
       planned_copies_.pop_back()) {
    const ArchiveCopy& copy = planned_copies_.back();
    const ServerId target_id{copy.registration.server_id()};
    if (!coordinator_.get_view().is_server_live(target_id)) continue;
    pb::CopyArchiveRequest request;
    request.set_server_id(target_id.value);
    request.set_tablet_id(copy.registration.tablet_id());
    request.set_close_timestamp(copy.registration.timestamp());
    request.mutable_source_addresses()->Add(copy.source_addresses.begin(),
                                            copy.source_addresses.end());
    pb::CatalogEntry entry;
    *entry.mutable_save_removed_producers() = copy.registration;
    ++running_count_;
    rpc_client_.send_call(replica_.get_catalog().get_servers().at(target_id).address(),
                          kCopyArchiveMethod, request.SerializeAsString(), kCopyTimeout,
                          [this, entry, finish_copy](const Result<SharedBytes>& response) {
                            if (!response || !replica_.is_leader()) return finish_copy({});
                            replica_.propose_entry(entry, finish_copy);
                          });
  }
}

}  // namespace nyala
