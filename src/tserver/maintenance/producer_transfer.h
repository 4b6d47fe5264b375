// Keeps the producers' records of closed tablets answerable after their deletion.
#pragma once

#include <map>

#include "protocol/master_client.h"
#include "protocol/removed_producer.pb.h"
#include "tablet/deduplication/producer_archive.h"
#include "tserver/maintenance/archive_copier.h"
#include "tserver/tablet_registry.h"

namespace nyala {

/// Each replica makes a ProducerArchive, and tells the masters where it is.
/// Thread ownership: the event loop.
class ProducerTransfer {
 public:
  /// Registers its handler with `rpc_server`. The archives are below `directory`.
  ProducerTransfer(Environment& environment, RpcServer& rpc_server, ReplicaHost& host,
                   TabletRegistry& registry, MasterClient& master, ServerId server_id,
                   std::string directory);

  /// Requires that the tablet's transactions have resolved. `on_saved` does not run after a
  /// failure, since the master repeats its command.
  void save_producers(TabletId tablet_id, Task on_saved);

 private:
  /// It is written again until that succeeds or finds damage, also after the replica's deletion.
  struct UnwrittenArchive {
    ProducerCapture capture;
    std::string path;
    /// Of the last attempt.
    std::optional<Error> error;
    bool is_table_dropped = false;
  };

  struct Registration {
    pb::SaveRemovedProducersRequest request;
    size_t required_count = 0;
    MonotonicTime start_time;
    /// The masters have applied `request`.
    bool is_current = false;
  };

  void create_archive(TabletId tablet_id);
  /// Writes the tablet's UnwrittenArchive. `on_attempt` runs after the first attempt.
  void write_archive(TabletId tablet_id, Task on_attempt);
  /// Calls the masters until they know `required_count` archives, or until may_delete_replica.
  void register_archive(Registration registration);
  bool may_delete_replica(const Registration& registration, size_t archive_count) const;
  void remove_archive(std::string path);
  void finish_saving(TabletId tablet_id);
  void handle_lookup(const SharedBytes& bytes, RpcResponder responder);
  void handle_copy(const SharedBytes& bytes, RpcResponder responder);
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
  std::map<TabletId, UnwrittenArchive> unwritten_archives_;
  ArchiveCopier copier_;
};

}  // namespace nyala
