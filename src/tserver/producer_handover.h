// Keeps the producers' records of closed tablets answerable after their deletion.
#pragma once

#include <map>

#include "protocol/master_client.h"
#include "tserver/tablet_registry.h"

namespace nyala {

/// Each replica makes a ProducerArchive, and tells the masters where it is.
/// Thread ownership: the event loop.
class ProducerHandover {
 public:
  /// Registers its handler with `rpc_server`. The archives are below `directory`.
  ProducerHandover(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
                   TabletRegistry& registry, MasterClient& master, ServerId server_id,
                   std::string directory);

  /// Requires that the tablet's transactions have resolved. `on_saved` does not run after a
  /// failure, since the master repeats its command.
  void save_producers(TabletId tablet_id, Task on_saved);

 private:
  std::string get_archive_path(TabletId tablet_id, Timestamp close_time) const;
  void create_archive(TabletId tablet_id);
  /// Repeats `request` until the masters know `required_count` archives, or until `deadline`.
  void register_archive(pb::SaveRemovedProducersRequest request, size_t required_count,
                        MonotonicTime deadline);
  void finish_saving(TabletId tablet_id);
  void handle_lookup(const SharedBytes& bytes, RpcResponder responder);
  void remove_expired_archives();

  Environment& environment_;
  ReplicaHost& host_;
  TabletRegistry& registry_;
  MasterClient& master_;
  const ServerId server_id_;
  const std::string directory_;
  const MonotonicTime start_time_;
  /// The callbacks of the tablets that are being saved.
  std::map<TabletId, std::vector<Task>> pending_saves_;
};

}  // namespace nyala
