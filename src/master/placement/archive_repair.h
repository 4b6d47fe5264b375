// Has the archives of removed_producers.h copied away from servers that leave the cluster.
#pragma once

#include "master/coordinator.h"

namespace nyala {

struct ArchiveCopy {
  /// Records the copy in the catalog. Its server_id is the target.
  pb::SaveRemovedProducersRequest registration;
  std::vector<Address> source_addresses;
};

/// True if nobody should wait for the archives of the server any longer.
bool has_server_left(ServerId server_id, const pb::ServerRecord& server, const ClusterView& view,
                     const MasterOptions& options);

/// Returns a copy for each archive that too few staying servers have, unless it lacks a live source
/// or target.
std::vector<ArchiveCopy> plan_archive_copies(const Catalog& catalog, const ClusterView& view,
                                             const MasterOptions& options);

/// Runs those copies while this master leads.
/// Thread ownership: the event loop. The references must outlive this object.
class ArchiveRepair {
 public:
  ArchiveRepair(Environment& environment, CatalogReplica& replica, Coordinator& coordinator);

 private:
  void handle_tick();
  void start_copies();

  EventLoop& loop_;
  CatalogReplica& replica_;
  Coordinator& coordinator_;
  RpcClient rpc_client_;
  std::vector<ArchiveCopy> planned_copies_;
  size_t running_count_ = 0;
};

}  // namespace nyala
