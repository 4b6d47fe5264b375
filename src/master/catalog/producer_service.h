// The masters' methods for removed_producers.h.
#pragma once

#include "master/membership/leader_gate.h"
#include "master/placement/archive_repair.h"

namespace nyala {

/// Thread ownership: the event loop.
class ProducerService {
 public:
  /// Registers the handlers. The references must outlive this object.
  ProducerService(LeaderGate& gate, CatalogReplica& replica, Coordinator& coordinator);

 private:
  void save_producers(const pb::SaveRemovedProducersRequest& request,
                      Reply<pb::SaveRemovedProducersResponse> reply);
  void get_producer(const pb::GetRemovedProducerRequest& request,
                    Reply<pb::GetRemovedProducerResponse> reply);

  CatalogReplica& replica_;
  Coordinator& coordinator_;
  ArchiveRepair archive_repair_;
};

}  // namespace nyala
